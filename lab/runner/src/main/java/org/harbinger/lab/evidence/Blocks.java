package org.harbinger.lab.evidence;

import com.google.common.geometry.S2CellId;
import com.google.common.geometry.S2LatLng;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.harbinger.api.Attributes;
import org.harbinger.field.scenario.Scenario;
import org.harbinger.field.world.World;

/** Parking bays belong to blocks: the S2 cells of level 17, about 70 m wide, in which they were first registered. Most have two or three. */
public final class Blocks {
    public static final String KIND = "parking-bay";
    public static final String KEY = "block";
    private static final int LEVEL = 17;

    private Blocks() {}

    public static String at(double lat, double lon) {
        return S2CellId.fromLatLng(S2LatLng.fromDegrees(lat, lon)).parent(LEVEL).toToken();
    }

    /** The empty text for a sensor of another kind. */
    public static String of(Sensors sensors, int sensor) {
        return sensors.kind(sensor).equals(KIND) ? at(sensors.lat(sensor), sensors.lon(sensor)) : "";
    }

    /** Some sensors, by block. */
    public static Map<String, IntList> among(Sensors sensors, IntStream some) {
        Map<String, IntList> blocks = new LinkedHashMap<>();
        some.forEach(sensor -> blocks.computeIfAbsent(of(sensors, sensor), _ -> new IntArrayList())
                .add(sensor));
        return blocks;
    }

    /** What a sensor is registered with: its block, and its one of the {@link Levels}. Only a scenario that asks about them pays for them. */
    public static Attributes attributes(World world, int sensor) {
        Attributes attributes = Attributes.NONE;
        for (Scenario.QuerySpec line : world.scenario().traffic().queries()) {
            if (line.mode().equals("groups")) {
                attributes = attributes.with(Map.of(KEY, of(new CitySensors(world.city()), sensor)));
            }
            if (line.hasOwnMin()) {
                attributes = attributes.with(Map.of(Levels.KEY, Levels.textOf(sensor)));
            }
        }
        return attributes;
    }
}
