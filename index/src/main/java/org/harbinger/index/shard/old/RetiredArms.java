package org.harbinger.index.shard.old;

import org.harbinger.core.table.SensorTable;
import org.harbinger.index.shard.LostLedgers;
import org.harbinger.index.shard.ReadCaps;
import org.harbinger.index.shard.SensorRows;
import org.harbinger.index.shard.ShardState;
import org.harbinger.index.shard.wire.Carried;
import org.harbinger.index.shard.wire.Registration;
import org.harbinger.index.shard.wire.Reporting;

/**
 * Turns all that releases up to 0.4.0 recorded of a sensor's arms into its {@linkplain ReadCaps read cap}, which is the rate of
 * reads that 0.4.0 allowed it. A shard does so at its first entry of cluster version 10, and for every older row that arrives later.
 */
public final class RetiredArms {
    private static final int FLAGS =
            SensorTable.REPORTS | SensorTable.REPORTING | SensorTable.UNARMABLE | SensorTable.OFFENDER;

    private RetiredArms() {}

    public static void retire(ShardState state) {
        SensorTable table = state.table;
        SensorRows rows = state.rows();
        for (int slot = 0; slot < table.slots(); slot++) {
            if (table.isLive(slot)
                    && (table.has(slot, SensorTable.REPORTS) || ArmRows.hasAnythingToStore(table, state.arms, slot))) {
                Carried carried =
                        converted(rows.registration(slot, false).build()).getCarried();
                state.readCaps.set(slot, carried.getReadCap());
                state.pushNumbers.setTaken(slot, carried.getPushed().getNumbers());
            }
            // A recovery may have lost the arm of another sensor of the device, in another shard.
            if (state.time.getVersionFloor() > 0
                    && table.isLive(slot)
                    && !table.device(slot).isEmpty()) {
                state.readCaps.set(slot, ReadCaps.lower(state.readCap(slot), ReadCaps.PRESUMED_ARM));
            }
            if (table.has(slot, FLAGS)) {
                table.setFlag(slot, FLAGS, false);
            }
        }
        state.arms = new Arms();
    }

    /** The same row with no word of arms. One that has none is returned as it is. */
    public static Registration converted(Registration row) {
        if (!row.getReports()
                && !row.getCarried().hasReporting()
                && !row.getOwed().hasReporting()) {
            return row;
        }
        Registration.Builder result = row.toBuilder().clearReports();
        if (row.hasCarried()) {
            result.setCarried(converted(row, row.getCarried(), row.getOwed().hasReporting()));
        }
        if (row.getOwed().hasReporting()) {
            result.setOwed(owed(row, row.getOwed(), true));
        }
        return result.build();
    }

    /** The cap and the debt of a sensor, for what an older backup shows of it. That names an origin only where it may hold an arm. */
    static Carried owed(Registration row, Carried saved, boolean historyLost) {
        Carried.Builder old = saved.toBuilder();
        old.getReportingBuilder().setMayHoldArm(saved.getReporting().hasOrigin());
        return Carried.newBuilder()
                .setReadCap(capOf(row, old.build(), historyLost))
                .setDebtMs(saved.getDebtMs())
                .build();
    }

    private static Carried.Builder converted(Registration row, Carried old, boolean historyLost) {
        Carried.Builder carried = old.toBuilder()
                .clearReporting()
                .setReadCap(ReadCaps.lower(old.getReadCap(), capOf(row, old, historyLost)));
        // Reports were numbered on from the last charge, and clients may have seen any of those numbers.
        long lacking = Terms.MOST_REPORTS - old.getPushed().getNumbers();
        if (old.getReporting().getMayHoldArm() && !old.hasOpenCharge() && lacking > 0) {
            carried.setLastSeq(old.getLastSeq() + lacking).getPushedBuilder().setNumbers(Terms.MOST_REPORTS);
        }
        return carried;
    }

    private static int capOf(Registration row, Carried old, boolean historyLost) {
        Reporting known = old.getReporting();
        UnseenArm unseen = ArmRows.unseenArm(known);
        boolean lost = historyLost || unseen != UnseenArm.NONE;
        boolean armed = mayBeArmed(row, old, lost);
        int abandoned = known.getAbandonedArms();
        if (armed || abandoned > 0) {
            // At its next probe 0.4.0 would have counted one more arm as abandoned.
            boolean pending = historyLost
                    || unseen == UnseenArm.DUE
                    || (lost
                            && (abandoned == 0
                                    || unseen.isUncounted()
                                    || !row.getDevice().isEmpty()))
                    || (known.getMayHoldArm() && known.getOrigin().getUnplacedBoot() == Origin.ANY_BOOT);
            int share = armed ? SharedBudget.readsPerHour(row.getReadsPerHour()) : row.getReadsPerHour();
            long kept = SharedBudget.ABANDONED_ARM_CONTACTS * (abandoned + (pending ? 1L : 0L));
            return Math.clamp(share - kept, 1, ReadCaps.PRESUMED_ARM - 1);
        }
        // A gateway has shown that it cannot arm this sensor, or else it would still count as armed.
        boolean cleared = unseen == UnseenArm.POSSIBLE && row.getDevice().isEmpty();
        return known.getMayHoldArm() || historyLost || (lost && !cleared) ? ReadCaps.PRESUMED_ARM : ReadCaps.NONE;
    }

    /** A sensor with {@code reports} counts even if no arm is on record, since a later recovery may find it on an old replica. */
    private static boolean mayBeArmed(Registration row, Carried old, boolean historyLost) {
        Reporting known = old.getReporting();
        if (known.getOrigin().getEndpoint() == Origin.ENDPOINT_WITHOUT_ARMS
                && !known.hasArm()
                && !old.getOpenCharge().hasArm()) {
            return false;
        }
        boolean onlyAssumed = historyLost || old.getLastSeq() >= LostLedgers.LEAST_LEAPT_SEQ;
        return ArmRows.showsAnArm(old)
                || (row.getReports() && (known.getMayHoldArm() || !known.getUnarmable()))
                || (known.getMayHoldArm() && !onlyAssumed);
    }
}
