package org.harbinger.index.shard.old;

import java.util.stream.IntStream;
import org.harbinger.api.Sensor;
import org.harbinger.core.table.SensorTable;
import org.harbinger.index.shard.ShardState;
import org.harbinger.index.shard.wire.Carried;
import org.harbinger.index.shard.wire.Reporting;

/**
 * Allows for one arm that any gateway may have sent in a history which this cluster lacks: the entries that a forced recovery lost,
 * or the life of another cluster. Nothing can find or cancel such an arm, so its last report is kept back from the reads for good.
 */
public final class UnseenArms {
    /** What a registration owes if part of its sensor's history may be lost. */
    public static final Carried OWED = Carried.newBuilder()
            .setReporting(Reporting.newBuilder().setUnseenArm(UnseenArm.POSSIBLE.ordinal()))
            .build();

    private UnseenArms() {}

    /** The older rules recorded no loss of history, but each restore and forced recovery has left a floor of numbers. */
    static void assumeForEarlierLosses(ShardState state) {
        if (state.time.getSeqFloor() > 0) {
            IntStream.range(0, state.table.slots())
                    .filter(state.table::isLive)
                    .forEach(slot -> assumeOnce(state, slot));
        }
    }

    /** For news of a loss that may be repeated, as the steps of a restore are. */
    static void assumeOnce(ShardState state, int slot) {
        if (state.arms.origin(slot).unseen() == UnseenArm.NONE) {
            assume(state, slot);
        }
    }

    /** The sensor's next probe then carries an arm or a cancel, whose outcome {@link ArmBudgets} acts on. */
    static void assume(ShardState state, int slot) {
        if (!state.saferRules() || !state.hasArms()) {
            return;
        }
        SensorTable table = state.table;
        Origin origin = state.arms.origin(slot);
        table.setFlag(slot, SensorTable.REPORTING, true);
        if (table.has(slot, SensorTable.REPORTS) || origin.showsAnArm()) {
            Origin sent = origin.isKnown() || !origin.showsAnArm()
                    ? origin
                    : origin.sentBy(table.gatewayId(slot), Sensor.MAX_READS_PER_HOUR)
                            .at(origin.endpoint());
            // An origin that is not known is doubted when the leader presumes it.
            state.arms.setOrigin(slot, sent.isKnown() ? sent.doubted() : sent.with(UnseenArm.COUNTED));
        } else if (origin.unseen() == UnseenArm.NONE) {
            state.arms.setOrigin(slot, origin.with(UnseenArm.POSSIBLE));
        }
    }

    /**
     * The reads an hour that a sensor gives up for an unseen arm that is not counted as abandoned. Any sensor of a shared device
     * may hold it, so each gives up its part, even if it cannot be armed itself or its own shard was not forced.
     */
    static int reserve(ShardState state, int slot) {
        UnseenArm unseen = state.arms.origin(slot).unseen();
        int budget = state.table.readsPerHour(slot);
        if (state.table.device(slot).isEmpty()) {
            return unseen == UnseenArm.RESERVED
                    ? Math.max(0, budget + SharedBudget.ABANDONED_ARM_CONTACTS - Sensor.MAX_READS_PER_HOUR)
                    : 0;
        }
        if (unseen == UnseenArm.POSSIBLE && state.table.has(slot, SensorTable.REPORTING)) {
            return 0; // Half of its share is kept back already, for an arm that it has not been seen to hold.
        }
        boolean historyWasLost = unseen != UnseenArm.NONE || (state.saferRules() && state.time.getVersionFloor() > 0);
        return historyWasLost
                ? Math.ceilDiv(budget * SharedBudget.ABANDONED_ARM_CONTACTS, Sensor.MAX_READS_PER_HOUR)
                : 0;
    }
}
