package org.harbinger.transfer;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.harbinger.api.Area;
import org.harbinger.api.Sensor;
import org.harbinger.api.SensorDraft;
import org.harbinger.core.geo.Shape;

/**
 * The rows that would replace another sensor of the same id. An id is unique only within its publisher's file, and many
 * count from 1.
 *
 * @param registered how many of the rows' ids are registered at all
 */
record Namesakes(Set<String> ids, int registered) {
    static final String CAUSE = "belongs to a sensor over 1 km away or of another kind; give --id-prefix to keep them"
            + " apart, or --allow-replace to move or replace it";

    /** A sensor that is relocated usually stays in its neighbourhood. */
    private static final double FURTHEST_MOVE_METERS = 1_000;

    static Namesakes among(List<SensorDraft> rows, Registry registry) {
        Map<String, Sensor> registered =
                registry.find(rows.stream().map(SensorDraft::id).distinct().toList());
        Set<String> ids = new LinkedHashSet<>();
        for (SensorDraft row : rows) {
            Sensor sensor = registered.get(row.id());
            if (sensor != null && !couldBe(sensor, row)) {
                ids.add(row.id());
            }
        }
        return new Namesakes(ids, registered.size());
    }

    /** Refuses the whole file if most of a sample's registered ids are namesakes: the rest are then no safer. */
    static void requireFew(List<SensorDraft> sample, Registry registry) {
        Namesakes found = among(sample, registry);
        if (2 * found.ids.size() > found.registered) {
            throw new BadFile(found.ids.size() + " of the file's ids are taken. For example, "
                    + found.ids.iterator().next() + " " + CAUSE);
        }
    }

    private static boolean couldBe(Sensor sensor, SensorDraft row) {
        return sensor.kind().equals(row.kind())
                && ((sensor.lat() == row.lat() && sensor.lon() == row.lon())
                        || new Shape(new Area.Circle(sensor.lat(), sensor.lon(), FURTHEST_MOVE_METERS))
                                        .measure(row.lat(), row.lon())
                                >= 0);
    }
}
