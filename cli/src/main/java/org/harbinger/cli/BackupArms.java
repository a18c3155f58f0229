package org.harbinger.cli;

import org.harbinger.api.Liabilities;
import org.harbinger.wire.Json;
import org.harbinger.wire.SensorState;
import tools.jackson.databind.node.ObjectNode;

/**
 * A cluster of 0.4.0 or before that used arms at all may have armed any sensor after its backup. So each sensor of such a backup gets a
 * read cap. The servers work out a lower one for those that the backup shows with {@code reports} or an arm.
 */
final class BackupArms {
    private boolean used;

    /** Call it for every sensor of the backup first. */
    void note(SensorState state) {
        used |= showsArms(state);
    }

    BackupFile.Lines capped(BackupFile.Lines batch) {
        return used
                ? new BackupFile.Lines(
                        Json.lines(
                                batch.parse().stream().map(BackupArms::capped).toList()),
                        batch.count())
                : batch;
    }

    private static ObjectNode capped(SensorState state) {
        ObjectNode line = Json.MAPPER.valueToTree(state);
        if (!showsArms(state) && !line.path("liabilities").hasNonNull("read_cap")) {
            line.withObjectProperty("liabilities").put("read_cap", Liabilities.MOST_READ_CAP);
        }
        return line;
    }

    private static boolean showsArms(SensorState state) {
        return state.sensor().reports()
                || (state.liabilities() != null && state.liabilities().tellsOfArms());
    }
}
