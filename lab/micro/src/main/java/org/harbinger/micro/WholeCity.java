package org.harbinger.micro;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.harbinger.api.Kind;
import org.harbinger.api.Query;
import org.harbinger.core.forecast.model.Fitter;
import org.harbinger.core.geo.Cells;
import org.harbinger.field.world.City;
import org.harbinger.field.world.Timeline;
import org.harbinger.field.world.World;
import org.harbinger.lab.load.CityModels;

/**
 * Every shard of a scenario's city in one process, on a virtual clock. Fitting two million models would take a quarter of an hour on one
 * core, so each sensor borrows the model and the true values of one of a few hundred others of its kind, its <em>twin</em>.
 */
final class WholeCity {
    private static final int SHARD_SENSORS = 25_000;
    private static final int TWINS = 500;
    private static final long TEND_MILLIS = 200;
    private static final long FIRST_TICK_MILLIS = 1_000_000;

    final World world;

    private final Timeline timeline;
    private final int[][] twins;
    private final byte[][][] twinModels;
    private final Map<String, List<CityShard>> shardsByKind = new HashMap<>();
    private final List<CityShard> shards = new ArrayList<>();
    private long scenarioMillis;
    private long tended;
    private long readings;

    WholeCity(World world) {
        this.world = world;
        timeline = Timeline.virtual(world.scenario());
        world.truth().endHistoryAt(0);
        City city = world.city();
        long[] cells = new long[city.initialSensors()];
        Arrays.setAll(cells, sensor -> Cells.of(city.lat(sensor), city.lon(sensor)));
        CityModels models = CityModels.train(world, timeline, Fitter.Effort.QUICK);
        List<Kind> kinds = CityModels.kindsOf(world);
        twins = new int[kinds.size()][];
        twinModels = new byte[kinds.size()][][];
        for (int number = 0; number < kinds.size(); number++) {
            int kind = number;
            int[] sensors = IntStream.range(0, cells.length)
                    .filter(sensor -> city.kind(sensor) == kind)
                    .toArray();
            twins[kind] = Arrays.copyOf(sensors, Math.min(TWINS, sensors.length));
            twinModels[kind] = IntStream.of(twins[kind])
                    .mapToObj(twin -> models.fit(twin).bytes())
                    .toArray(byte[][]::new);
            IntArrays.quickSort(sensors, (a, b) -> Long.compare(cells[a], cells[b]));
            List<CityShard> ofKind = IntStream.range(0, Math.ceilDiv(sensors.length, SHARD_SENSORS))
                    .parallel()
                    .mapToObj(shard -> {
                        int from = shard * SHARD_SENSORS;
                        int[] own = Arrays.copyOfRange(sensors, from, Math.min(sensors.length, from + SHARD_SENSORS));
                        return new CityShard(
                                this, kinds.get(kind), models.kindModel(kind), own, shard == 0 ? 0 : cells[own[0]]);
                    })
                    .toList();
            shardsByKind.put(kinds.get(kind).name(), ofKind);
            shards.addAll(ofKind);
        }
    }

    byte[] modelOf(int sensor) {
        byte[][] models = twinModels[world.city().kind(sensor)];
        return models[sensor % models.length];
    }

    /** NaN if the sensor would not answer. */
    double valueOf(int sensor) {
        int[] ofKind = twins[world.city().kind(sensor)];
        return world.truth().value(ofKind[sensor % ofKind.length], scenarioMillis);
    }

    long nowMillis() {
        return timeline.unixMillis(scenarioMillis);
    }

    long tickAt(long unixMillis) {
        return FIRST_TICK_MILLIS + timeline.scenarioMillis(unixMillis);
    }

    /** How many contacts have ended so far. */
    long readings() {
        return readings;
    }

    /** Moves the clock on. The shards take turns to be tended, so that each is five times a second. */
    void advanceTo(long millis) {
        scenarioMillis = millis;
        for (; tended * TEND_MILLIS < millis * shards.size(); tended++) {
            readings += shards.get((int) (tended % shards.size())).tend();
        }
    }

    List<CityShard> shardsOf(Query query) {
        List<CityShard> all = Objects.requireNonNull(shardsByKind.get(query.kind()));
        Cells.Footprint footprint = new Cells.Footprint(query.area());
        List<CityShard> touched = new ArrayList<>();
        for (int i = 0; i < all.size(); i++) {
            if (footprint.touches(all.get(i).fromCell, i + 1 < all.size() ? all.get(i + 1).fromCell : Cells.END)) {
                touched.add(all.get(i));
            }
        }
        return touched;
    }
}
