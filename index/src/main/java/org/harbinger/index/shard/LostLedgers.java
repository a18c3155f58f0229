package org.harbinger.index.shard;

import java.util.HexFormat;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.harbinger.api.Liabilities;
import org.harbinger.api.Sensor;
import org.harbinger.core.arm.Origin;
import org.harbinger.core.ledger.Ledger;
import org.harbinger.core.ledger.SharedBudget;
import org.harbinger.core.table.SensorTable;
import org.harbinger.core.table.TimeInterval;
import org.harbinger.index.shard.wire.ArmOrigin;
import org.harbinger.index.shard.wire.Carried;
import org.harbinger.index.shard.wire.Distrust;
import org.harbinger.index.shard.wire.Registration;
import org.harbinger.index.shard.wire.Reporting;
import org.jspecify.annotations.Nullable;

/**
 * What is assumed of a sensor whose recent past is not known: it has spent its budget, it may hold an arm, and clients
 * have seen later numbers. Its registration may be out of date too, so {@code reports} being off proves nothing.
 */
public final class LostLedgers {
    /** More charges than a sensor could have had in entries that were lost: four years' worth, or six weeks' with arms. */
    public static final long LOST_CHARGES = 1 << 20;

    /** No gateway has it, so an arm that is filed under it is abandoned at its next probe. */
    private static final long UNKNOWN_ENDPOINT = 4;

    /** A floor is a time in microseconds. No sensor's own reads and pushes come near this. */
    static final long LEAST_LEAPT_SEQ = 1L << 48;

    private LostLedgers() {}

    /** A tombstone from before the last recovery or restore may have been followed by a life that was lost. */
    public static Carried asOf(Carried tombstone, long seqFloor) {
        return tombstone.getLastSeq() >= seqFloor
                ? tombstone
                : tombstone.toBuilder()
                        .setLedgerLost(true)
                        .setLastSeq(seqFloor)
                        .clearOpenCharge()
                        .build();
    }

    /** {@code known}, with the whole budget of {@code sensor} spent. */
    public static Carried.Builder spent(Carried known, Registration sensor) {
        int cap = RetiredArms.converted(sensor.toBuilder().setCarried(known).build())
                .getCarried()
                .getReadCap();
        int rate = ReadCaps.readsPerHour(
                sensor.getReadsPerHour(), !sensor.getDevice().isEmpty(), cap);
        return known.toBuilder()
                .clearLedgerLost()
                .clearMissingEpoch()
                .setDebtMs(Math.max(known.getDebtMs(), Ledger.spentMillis(rate)));
    }

    /** Before cluster version 10: {@code known}, with the ledger and arm that {@code sensor} must be assumed to have. */
    public static Carried.Builder assumed(Carried known, Registration sensor) {
        Carried.Builder carried = known.toBuilder()
                .clearLedgerLost()
                .clearMissingEpoch()
                .setDebtMs(Math.max(known.getDebtMs(), debtMillis(sensor.getReadsPerHour(), sensor.getReports())));
        carried.getReportingBuilder().setMayHoldArm(true).clearArm();
        return carried;
    }

    /** What is known of {@code sensor}, and would not be {@link #assumed}. */
    public static Liabilities liabilitiesOf(Registration sensor) {
        Reporting reporting = sensor.getCarried().getReporting();
        ArmOrigin origin = reporting.getOrigin();
        boolean lowered =
                origin.getGateway().equals(sensor.getGateway()) && origin.getBudget() > sensor.getReadsPerHour();
        long debtMillis = sensor.getCarried().getDebtMs();
        // A restore looks for an arm only behind the sensor's own gateway, and only if it reports or has an endpoint.
        boolean stray = !origin.getGateway().isEmpty() && !origin.getGateway().equals(sensor.getGateway());
        boolean outOfReach = ArmRows.showsAnArm(sensor.getCarried())
                && (stray || (origin.getEndpoint() == 0 && !sensor.getReports()));
        boolean assumedAnyway =
                sensor.getReports() && origin.getEndpoint() != 0 && origin.getUnplacedBoot() == Origin.ANY_BOOT;
        long boot = assumedAnyway ? 0 : origin.getUnplacedBoot();
        int cap = sensor.getCarried().getReadCap();
        long assumedMillis = sensor.getReports() || sensor.getCarried().hasReporting()
                ? debtMillis(sensor.getReadsPerHour(), sensor.getReports())
                : spent(Carried.newBuilder().setReadCap(cap).build(), sensor).getDebtMs();
        return new Liabilities(
                lowered ? origin.getBudget() : 0,
                reporting.getAbandonedArms() + (outOfReach ? 1 : 0),
                reporting.getOffender(),
                debtMillis > assumedMillis
                        ? Math.clamp(Math.ceilDiv(debtMillis, 1_000), 0, Liabilities.MAX_DEBT_SECONDS)
                        : 0,
                stray || origin.getEndpoint() == 0 ? null : Long.toHexString(origin.getEndpoint()),
                stray || outOfReach || boot == 0 ? null : Long.toHexString(boot),
                cap == ReadCaps.NONE ? null : cap);
    }

    /** An arm for a greater budget may have been probed since the backup, and each such probe can cost a quiet hour. */
    public static void add(Liabilities saved, Carried.Builder carried, Registration sensor) {
        Reporting.Builder reporting = carried.getReportingBuilder();
        reporting
                .setAbandonedArms(Math.max(reporting.getAbandonedArms(), abandonedArms(saved)))
                .setOffender(sensor.getReports() && (reporting.getOffender() || saved.offender()));
        long debtMillis = Math.max(carried.getDebtMs(), 1_000L * saved.debtSeconds());
        long endpoint = fromHex(saved.armEndpoint());
        long boot = fromHex(saved.armBoot());
        if ((endpoint != 0 || boot != 0) && !reporting.hasOrigin()) {
            int budget = sensor.getReports()
                    ? Sensor.MAX_READS_PER_HOUR
                    : Math.max(saved.armBudget(), sensor.getReadsPerHour());
            reporting
                    .getOriginBuilder()
                    .setGateway(sensor.getGateway())
                    .setBudget(budget)
                    .setEndpoint(endpoint)
                    .setUnplacedBoot(boot);
        }
        if (saved.armBudget() > sensor.getReadsPerHour()) {
            debtMillis = Math.max(debtMillis, Ledger.afterQuietHour(0));
            if (!reporting.hasOrigin()) {
                reporting
                        .getOriginBuilder()
                        .setGateway(sensor.getGateway())
                        .setBudget(saved.armBudget())
                        .setEndpoint(UNKNOWN_ENDPOINT);
            }
        }
        carried.setDebtMs(debtMillis);
    }

    /** Whether a backup shows more than this cluster knows of a sensor. */
    public static boolean addsTo(Liabilities saved, Liabilities known, boolean reports, boolean mayLackArm) {
        return abandonedArms(saved) > known.abandonedArms()
                || saved.debtSeconds() > known.debtSeconds()
                || (reports && saved.offender() && !known.offender())
                || (mayLackArm && tellsOfAnArm(saved) && !tellsOfAnArm(known));
    }

    /** The older rules know no cap, so the room that one leaves counts as that of abandoned arms. */
    private static int abandonedArms(Liabilities saved) {
        int room = saved.readCap() == null ? 0 : Sensor.MAX_READS_PER_HOUR - saved.readCap();
        return saved.abandonedArms() + Math.ceilDiv(room, SharedBudget.ABANDONED_ARM_CONTACTS);
    }

    private static boolean tellsOfAnArm(Liabilities owed) {
        return owed.armEndpoint() != null || owed.armBoot() != null || owed.armBudget() != 0;
    }

    /** Adds what a backup shows to a sensor that is registered. An arm that this cluster has on record, or has counted as unseen, stands for the backup's. */
    static void inherit(ShardState state, int slot, Carried owed, long change) {
        if (owed.equals(UnseenArms.OWED)) {
            UnseenArms.assumeOnce(state, slot);
            return;
        }
        SensorTable table = state.table;
        Reporting saved = owed.getReporting();
        Origin known = state.arms.origin(slot);
        Reporting.Builder merged = ArmRows.read(table, state.arms, slot);
        merged.setAbandonedArms(Math.max(known.abandonedArms(), saved.getAbandonedArms()))
                .setOffender(merged.getOffender() || (saved.getOffender() && table.has(slot, SensorTable.REPORTS)));
        boolean takesArm = saved.hasOrigin()
                && !known.showsAnArm()
                && !merged.hasArm()
                && !known.unseen().isCounted();
        if (takesArm) {
            merged.setOrigin(saved.getOrigin()).setMayHoldArm(true);
        }
        ArmRows.write(merged.build(), table, state.arms, slot);
        if (takesArm) {
            UnseenArms.assume(state, slot);
        }
        if (owed.getDebtMs() > state.debtMillis(slot)) {
            state.owe(slot, owed.getDebtMs(), change);
        }
    }

    private static long fromHex(@Nullable String digits) {
        return digits == null ? 0 : HexFormat.fromHexDigitsToLong(digits);
    }

    static void distrust(ShardState state, Distrust command) {
        long floor = command.getSeqFloor();
        if (!command.getCautious()) {
            Accounts.distrust(state, floor, command.getKeepsReadings());
        } else if (floor > state.time.getSeqFloor() && state.writableToCell == state.contents.toCell()) {
            Map<Integer, TimeInterval> outOfService = state.saferRules() && command.getKeepsReadings()
                    ? Map.of()
                    : outOfServiceBounds(state.table, command.getRestoredAtMs());
            distrustAll(state, floor, command.getKeepsReadings(), command.getKeepsMoveDates());
            outOfService.forEach(state.table::setOutOfServiceTime);
            if (command.getFollowsAnotherCluster()) {
                liveSlots(state).forEach(slot -> UnseenArms.assumeOnce(state, slot));
            }
        }
    }

    /** For each slot that is out of service, what is still known of when it said so after a restore or recovery at that time. */
    static Map<Integer, TimeInterval> outOfServiceBounds(SensorTable table, long restoredMillis) {
        Map<Integer, TimeInterval> bounds = new TreeMap<>();
        for (int slot = 0; restoredMillis != 0 && slot < table.slots(); slot++) {
            if (table.isLive(slot) && table.has(slot, SensorTable.ANSWERED_OUT)) {
                TimeInterval said = table.outOfServiceTime(slot);
                long latestMillis = said.isUnknown() ? restoredMillis : Math.max(restoredMillis, said.latestMillis());
                bounds.put(slot, TimeInterval.noLaterThan(latestMillis));
            }
        }
        return bounds;
    }

    static void distrustAll(ShardState state, long seqFloor, boolean keepsReadings, boolean keepsMoveDates) {
        SensorTable table = state.table;
        begin(state, seqFloor).forEach(slot -> {
            // With no reading, the date is that of a move, or of the restore or recovery before which the id was
            // unknown.
            long movedMillis = keepsMoveDates && table.seq(slot) == 0 ? table.takenAtMillis(slot) : 0;
            distrust(state, slot, seqFloor, keepsReadings);
            if (movedMillis != 0) {
                table.setReading(slot, Double.NaN, 0, movedMillis, 0);
            }
        });
    }

    static void distrust(ShardState state, int slot, long seqFloor, boolean keepsReadings) {
        spend(state, slot, state.table.change());
        renumber(state, slot, seqFloor, keepsReadings);
        // Only a recovery drops the readings, since only it loses entries of this log.
        if (!keepsReadings) {
            UnseenArms.assume(state, slot);
        }
    }

    /** The debt starts once the leader has seen {@code change}. */
    static void spend(ShardState state, int slot, long change) {
        SensorTable table = state.table;
        long knownMillis = state.debtMillis(slot);
        long assumedMillis = state.hasArms()
                ? debtMillis(table.readsPerHour(slot), table.has(slot, SensorTable.REPORTS))
                : Ledger.spentMillis(state.readsPerHour(slot));
        state.owe(slot, Math.max(knownMillis, assumedMillis), change);
        table.setFlag(slot, SensorTable.REPORTING, state.hasArms());
        state.arms.set(slot, null);
        if (state.saferRules()) {
            restDevice(state, slot, change);
        }
    }

    /**
     * Keeps a sensor that has a device from being read for an hour, once the leader has seen {@code change}. An empty bucket is
     * not enough where its share may have been another sensor's, since that one's contacts are in no ledger of this one.
     */
    static void restDevice(ShardState state, int slot, long change) {
        if (!state.table.device(slot).isEmpty()) {
            long knownMillis = state.debtMillis(slot);
            state.owe(slot, Math.max(knownMillis, Ledger.afterQuietHour(0)), change);
        }
    }

    /**
     * A sensor that may hold an arm is read on half its budget, and pays for the arm's savings when its first read cancels
     * that. So an empty bucket of that half is enough, though a ledger owes more just after a cancel. One that is known to
     * report is given that larger debt, as slack.
     */
    private static long debtMillis(int budget, boolean reports) {
        int half = SharedBudget.readsPerHour(budget);
        long emptyMillis = Ledger.spentMillis(half) - Ledger.afterContact(0, 0, half);
        return reports
                ? Math.max(Ledger.spentMillis(half), SharedBudget.afterCancel(emptyMillis, 0, budget))
                : Math.max(Ledger.spentMillis(budget), emptyMillis);
    }

    /** Whether a restore or a recovery has raised a sensor's numbers. */
    static boolean hasLeapt(ShardState state, int slot) {
        return state.table.lastSeq(slot) >= LEAST_LEAPT_SEQ;
    }

    /** Sets the floor, and gives the live slots. */
    static IntStream begin(ShardState state, long seqFloor) {
        state.table.publish();
        state.time = state.time.toBuilder().setSeqFloor(seqFloor).build();
        return liveSlots(state);
    }

    private static IntStream liveSlots(ShardState state) {
        return IntStream.range(0, state.table.slots()).filter(state.table::isLive);
    }

    static void renumber(ShardState state, int slot, long seqFloor, boolean keepsReadings) {
        SensorTable table = state.table;
        state.openCharges.remove(table.id(slot));
        table.setFlag(slot, SensorTable.CHARGED, false);
        state.setChargeSeq(slot, Math.max(state.highestSeq(slot) + LOST_CHARGES, seqFloor));
        if (!state.saferRules() || !keepsReadings) {
            table.setOutOfServiceTime(slot, TimeInterval.UNKNOWN);
        }
        if (keepsReadings && table.seq(slot) != 0) {
            table.setReading(slot, table.value(slot), table.lastSeq(slot), table.takenAtMillis(slot), 0);
        } else {
            table.setReading(slot, Double.NaN, 0, 0, 0);
        }
    }
}
