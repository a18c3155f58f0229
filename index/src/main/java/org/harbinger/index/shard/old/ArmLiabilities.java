package org.harbinger.index.shard.old;

import java.util.HexFormat;
import org.harbinger.api.Liabilities;
import org.harbinger.api.Sensor;
import org.harbinger.core.ledger.Ledger;
import org.harbinger.core.table.SensorTable;
import org.harbinger.index.shard.LostLedgers;
import org.harbinger.index.shard.ReadCaps;
import org.harbinger.index.shard.ShardState;
import org.harbinger.index.shard.wire.ArmOrigin;
import org.harbinger.index.shard.wire.Carried;
import org.harbinger.index.shard.wire.Registration;
import org.harbinger.index.shard.wire.Reporting;
import org.jspecify.annotations.Nullable;

/**
 * What the directory and backups need to know of arms. Before cluster version 10, a sensor whose recent past is not known may hold
 * one. Its registration may be out of date too, so {@code reports} being off proves nothing.
 */
public final class ArmLiabilities {
    /** What a registration owes if part of its sensor's history may be lost. */
    public static final Carried UNSEEN_ARM = UnseenArms.OWED;

    /** An arm's reports were numbered on from its probe, up to this many. */
    public static final int MOST_REPORTS = Terms.MOST_REPORTS;

    /** No gateway has it, so an arm that is filed under it is abandoned at its next probe. */
    private static final long UNKNOWN_ENDPOINT = 4;

    private ArmLiabilities() {}

    /** {@code known}, with the ledger and arm that {@code sensor} must be assumed to have. */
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
                : LostLedgers.spent(Carried.newBuilder().setReadCap(cap).build(), sensor)
                        .getDebtMs();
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

    /**
     * A sensor that may hold an arm is read on half its budget, and pays for the arm's savings when its first read cancels
     * that. So an empty bucket of that half is enough, though a ledger owes more just after a cancel. One that is known to
     * report is given that larger debt, as slack.
     */
    static long debtMillis(int budget, boolean reports) {
        int half = SharedBudget.readsPerHour(budget);
        long emptyMillis = Ledger.spentMillis(half) - Ledger.afterContact(0, 0, half);
        return reports
                ? Math.max(Ledger.spentMillis(half), SharedBudget.afterCancel(emptyMillis, 0, budget))
                : Math.max(Ledger.spentMillis(budget), emptyMillis);
    }

    /** Whether a sensor is known to have been sent an arm, and has not confirmed its end. */
    public static boolean showsAnArm(Carried sensor) {
        return ArmRows.showsAnArm(sensor);
    }

    /** Whether the cluster may have lost the record of an arm that its {@code own} backup, or another's, shows. */
    public static boolean mayLackArm(Carried sensor, boolean own) {
        UnseenArm unseen = ArmRows.unseenArm(sensor.getReporting());
        return own ? unseen.isUncounted() : !unseen.isCounted();
    }

    /** The cap and the debt that stand for what an older backup shows of a sensor. */
    public static Carried asCap(Liabilities saved, Registration sensor, boolean historyLost) {
        Carried.Builder old = Carried.newBuilder();
        add(saved, old, sensor);
        return RetiredArms.owed(sensor, old.build(), historyLost);
    }
}
