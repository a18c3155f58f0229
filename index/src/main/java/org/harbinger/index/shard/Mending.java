package org.harbinger.index.shard;

import java.util.List;
import java.util.function.Consumer;
import org.harbinger.core.table.SensorTable;
import org.harbinger.index.shard.wire.Hold;
import org.harbinger.index.shard.wire.Place;
import org.harbinger.index.shard.wire.Recover;
import org.harbinger.index.shard.wire.Registration;
import org.harbinger.index.shard.wire.RowResult;
import org.harbinger.index.shard.wire.ShardTime;

/** Applies one step of a forced recovery. A step of an earlier recovery, or one that comes late, does nothing. */
record Mending(ShardState state, Registrar registrar, Splitting splitting, Consumer<ShardImage> rebuild) {
    /** Gives a result for each row that it mends. */
    List<RowResult> apply(Recover step) {
        ShardTime time = state.time;
        if (step.hasHold()) {
            hold(step.getVersionFloor(), step.getHold());
        } else if (time.getRecovering() && step.getVersionFloor() == time.getVersionFloor()) {
            if (step.hasMend()) {
                return mend(step.getMend());
            } else if (step.hasFitToCell()) {
                fit(step.getFitToCell());
            } else {
                state.time = time.toBuilder().setRecovering(false).build();
            }
        }
        return List.of();
    }

    private void hold(long versionFloor, Hold hold) {
        if (versionFloor > state.time.getVersionFloor()) {
            state.time = state.time.toBuilder()
                    .setVersionFloor(versionFloor)
                    .setRecovering(true)
                    .build();
        }
        if (hold.getSeqFloor() > state.time.getSeqFloor() && versionFloor == state.time.getVersionFloor()) {
            state.table.publish(Math.max(state.table.change(), versionFloor));
            var outOfService = LostLedgers.outOfServiceBounds(state.table, hold.getRecoveredAtMs());
            LostLedgers.distrustAll(state, hold.getSeqFloor(), false, hold.getKeepsMoveDates());
            outOfService.forEach(state.table::setOutOfServiceTime);
            rebuild.accept(ShardImage.capture(state, state.info(), state.table.change())
                    .get());
        }
    }

    private void fit(long toCell) {
        if (state.contents.fromCell() < toCell && toCell <= state.contents.toCell()) {
            splitting.abandon();
            state.awaitsActivation = false;
            state.writableToCell = toCell;
        }
    }

    private List<RowResult> mend(Place command) {
        List<Registration> fresh =
                command.getRowsList().stream().filter(row -> !holds(row)).toList();
        fresh.forEach(row -> dropIfSealed(row.getId()));
        List<RowResult> results = registrar.place(command);
        fresh.stream()
                .filter(this::holds)
                .forEach(row -> LostLedgers.distrust(
                        state, state.table.slotOf(row.getId()), row.getCarried().getLastSeq(), false));
        return results;
    }

    /** An id has one slot, so a copy beyond the shard's range must make way. What it carried is in the command. */
    private void dropIfSealed(String id) {
        int slot = state.table.slotOf(id);
        if (slot != SensorTable.NO_SLOT && !state.isWritable(state.table.cell(slot))) {
            state.retire(slot, state.table.change() + 1);
            state.openCharges.remove(id);
            state.unanchored.remove(id);
        }
    }

    private boolean holds(Registration row) {
        int slot = state.table.slotOf(row.getId());
        return slot != SensorTable.NO_SLOT && state.table.version(slot) == row.getVersion();
    }
}
