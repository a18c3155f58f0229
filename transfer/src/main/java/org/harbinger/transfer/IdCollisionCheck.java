package org.harbinger.transfer;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.harbinger.api.Sensor;
import org.harbinger.api.SensorDraft;
import org.harbinger.wire.BulkReport;

/**
 * Rows that would replace another sensor of the same id. An id is unique only within its publisher's file, and many count
 * from 1. The cluster refuses each such row.
 */
final class IdCollisionCheck {
    private static final String ADVICE =
            "; give --id-prefix to keep them apart, or --allow-replace to move or replace it";

    private static final int FEWEST_DOUBTFUL = 2;
    private static final double SAME_PLACE_METERS = 10;

    private IdCollisionCheck() {}

    /** Refuses the whole file if most of a sample's registered ids are namesakes: the rest are then no safer. */
    static void requireFew(List<SensorDraft> sample, ClusterRegistry registry) {
        Map<String, Sensor> registered =
                registry.find(sample.stream().map(SensorDraft::id).distinct().toList());
        List<String> taken = sample.stream()
                .filter(row -> Stream.ofNullable(registered.get(row.id())).anyMatch(sensor -> !row.couldBe(sensor)))
                .map(SensorDraft::id)
                .distinct()
                .toList();
        if (2 * taken.size() > registered.size()) {
            throw new BadFile(taken.size() + " of the file's ids are taken. For example, " + taken.getFirst()
                    + " is a sensor over 1 km away or of another kind" + ADVICE);
        }
        List<String> doubtful = sample.stream()
                .filter(row -> Stream.ofNullable(registered.get(row.id())).anyMatch(sensor -> seemsOther(row, sensor)))
                .map(SensorDraft::id)
                .distinct()
                .toList();
        // One change is no feed, unless it is all that a file of several rows has in common with the cluster.
        boolean feed = doubtful.size() >= FEWEST_DOUBTFUL
                ? 2 * doubtful.size() >= registered.size()
                : doubtful.size() == 1 && registered.size() == 1 && sample.size() > FEWEST_DOUBTFUL;
        if (feed) {
            throw new BadFile(doubtful.size() + " of the file's ids seem to be other sensors'. For example, "
                    + doubtful.getFirst()
                    + " differs in two of its place, its gateway, and its name or else its capacity" + ADVICE);
        }
    }

    /** Two feeds of one town have places that are near. One such row is a change, but a file of them is another feed. */
    private static boolean seemsOther(SensorDraft row, Sensor sensor) {
        String name = Objects.requireNonNullElse(row.name(), "");
        int capacity = Objects.requireNonNullElse(row.capacity(), 0);
        boolean renamed = (name.isEmpty() || sensor.name().isEmpty())
                ? capacity > 0 && sensor.capacity() > 0 && capacity != sensor.capacity()
                : !name.equalsIgnoreCase(sensor.name());
        boolean moved = row.metersFrom(sensor) > SAME_PLACE_METERS;
        boolean regated = !row.gateway().equals(sensor.gateway());
        return !row.couldBe(sensor) || (moved ? renamed || regated : renamed && regated);
    }

    /** The cluster's verdict, with the command's own options added to its refusals of namesakes. */
    static BulkReport advised(BulkReport verdict) {
        return new BulkReport(
                verdict.created(),
                verdict.updated(),
                verdict.unchanged(),
                verdict.refused().stream()
                        .map(row -> "same_sensor".equals(row.parameter())
                                ? new BulkReport.RefusedLine(row.line(), row.id(), "id", row.detail() + ADVICE)
                                : row)
                        .toList());
    }
}
