package org.harbinger.index.shard;

import java.util.Collections;
import org.harbinger.index.shard.wire.Applied;
import org.harbinger.index.shard.wire.Command;
import org.harbinger.index.shard.wire.PushFate;
import org.harbinger.index.shard.wire.RowResult;
import org.harbinger.index.shard.wire.RowStatus;

/** Counts and refuses the sensors of a command, whichever kind of command it is. */
final class CommandRows {
    private CommandRows() {}

    /** Tells the sender that none of the command's sensors belongs to this shard. */
    static void refuseAll(Command command, Applied.Builder result) {
        if (command.hasObserve()) {
            result.addAllPushes(Collections.nCopies(count(command), PushFate.PUSH_FATE_NOT_HERE));
            return;
        }
        result.addAllRows(Collections.nCopies(
                count(command),
                RowResult.newBuilder()
                        .setStatus(RowStatus.ROW_STATUS_WRONG_SHARD)
                        .build()));
    }

    static int count(Command command) {
        return command.getPlace().getRowsCount()
                + command.getFreeze().getRowsCount()
                + command.getDepart().getRowsCount()
                + command.getUploadModels().getRowsCount()
                + command.getObserve().getPushesCount();
    }
}
