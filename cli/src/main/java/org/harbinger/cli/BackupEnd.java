package org.harbinger.cli;

import java.time.Instant;
import org.harbinger.index.shard.SavedOrders;
import org.harbinger.wire.Json;
import org.harbinger.wire.SensorState;
import tools.jackson.databind.node.ObjectNode;

/**
 * Bounds the time of each "out of service" in a backup of 0.3.0 or before. Such a backup holds neither that time nor its own, so only
 * the file's date can show that a reading is later. A date from before the file's own readings is not believed.
 */
final class BackupEnd {
    /** It starts above the fixed dates that archivers give files, and below that of any backup. */
    private Instant newestReading = Instant.parse("2020-01-01T00:00:00Z");

    private boolean needed;

    /** Call it for every sensor of the backup first. */
    void note(SensorState state) {
        needed |= isUndated(state);
        if (state.reading() != null && state.reading().takenAt().isAfter(newestReading)) {
            newestReading = state.reading().takenAt();
        }
    }

    BackupFile.Lines bound(BackupFile.Lines batch, Instant written) {
        if (!needed || written.isBefore(newestReading)) {
            return batch;
        }
        byte[] order = SavedOrders.outOfServiceBy(written.toEpochMilli());
        return new BackupFile.Lines(
                Json.lines(batch.parse().stream()
                        .map(one -> isUndated(one)
                                ? Json.MAPPER.<ObjectNode>valueToTree(one).put("order", order)
                                : one)
                        .toList()),
                batch.count());
    }

    private static boolean isUndated(SensorState state) {
        return state.answeredOutOfService() && state.order() == null;
    }
}
