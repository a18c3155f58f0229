package org.harbinger.index.shard;

import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.harbinger.api.ClusterVersion;
import org.harbinger.core.table.SensorTable;
import org.harbinger.core.table.TimeInterval;
import org.harbinger.index.shard.wire.Hold;
import org.harbinger.index.shard.wire.Leaver;
import org.harbinger.index.shard.wire.Place;
import org.harbinger.index.shard.wire.Recover;
import org.harbinger.index.shard.wire.Registration;
import org.harbinger.index.shard.wire.RowResult;
import org.harbinger.index.shard.wire.ShardTime;

/** Applies one step of a forced recovery. A step of an earlier recovery, or one that comes late, does nothing. */
record RecoveryApplier(ShardState state, Registrar registrar, Splitting splitting, Consumer<ShardImage> rebuild) {
    /** Gives a result for each row that it mends. */
    List<RowResult> apply(Recover step, long rangeVersion) {
        if (state.uses(ClusterVersion.RELEASE_0_5) && rangeVersion > state.time.getRangeVersion()) {
            // No more of any merge that the recovery has called off may happen here.
            state.time = state.time.toBuilder().setRangeVersion(rangeVersion).build();
        }
        ShardTime time = state.time;
        if (step.hasHold()) {
            hold(step.getVersionFloor(), step.getHold());
        } else if (time.getRecovering() && step.getVersionFloor() == time.getVersionFloor()) {
            if (step.hasMend()) {
                return mend(step.getMend(), step.getRecoveredAtMs());
            } else if (step.hasDropStrays()) {
                return dropStrays(step.getDropStrays().getRowsList());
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
            IntStream.range(0, state.table.slots()).filter(state.table::isLive).forEach(this::restDevice);
            outOfService.forEach(state.table::setOutOfServiceTime);
            rebuild.accept(ShardImage.capture(state, state.info(), state.table.change())
                    .get());
        }
    }

    private void fit(long toCell) {
        if (state.contents.fromCell() < toCell && toCell <= state.contents.toCell()) {
            splitting.abandon();
            Absorption.cancel(state);
            state.awaitsActivation = false;
            state.setWritableToCell(toCell);
        }
    }

    private List<RowResult> mend(Place command, long recoveredMillis) {
        List<Registration> fresh =
                command.getRowsList().stream().filter(row -> !holds(row)).toList();
        fresh.forEach(row -> dropIfSealed(row.getId()));
        List<RowResult> results = registrar.place(command);
        var outOfService = LostLedgers.outOfServiceBounds(state.table, recoveredMillis);
        for (Registration row : fresh) {
            if (holds(row)) {
                int slot = state.table.slotOf(row.getId());
                LostLedgers.distrust(state, slot, row.getCarried().getLastSeq(), false);
                restDevice(slot);
                state.table.setOutOfServiceTime(slot, outOfService.getOrDefault(slot, TimeInterval.UNKNOWN));
            }
        }
        return results;
    }

    /** Its registration may be out of date, and its share of a device may have passed to another sensor since. */
    private void restDevice(int slot) {
        LostLedgers.restDevice(state, slot, state.table.change());
    }

    private List<RowResult> dropStrays(List<Leaver> strays) {
        long change = state.table.change() + 1;
        strays.stream()
                .map(Leaver::getId)
                .filter(id -> state.table.slotOf(id) != SensorTable.NO_SLOT)
                .forEach(id -> drop(id, change));
        state.table.publish(change);
        return Collections.nCopies(strays.size(), RowResult.getDefaultInstance());
    }

    /** An id has one slot, so a copy beyond the shard's range must make way. What it carried is in the command. */
    private void dropIfSealed(String id) {
        int slot = state.table.slotOf(id);
        if (slot != SensorTable.NO_SLOT && !state.isWritable(state.table.cell(slot))) {
            drop(id, state.table.change() + 1);
        }
    }

    private void drop(String id, long change) {
        state.retire(state.table.slotOf(id), change);
        state.openCharges.remove(id);
        state.unanchored.remove(id);
    }

    private boolean holds(Registration row) {
        int slot = state.table.slotOf(row.getId());
        return slot != SensorTable.NO_SLOT && state.table.version(slot) == row.getVersion();
    }
}
