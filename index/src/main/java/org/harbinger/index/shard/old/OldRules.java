package org.harbinger.index.shard.old;

import java.util.Map;
import org.harbinger.core.table.SensorTable;
import org.harbinger.index.shard.Accounts;
import org.harbinger.index.shard.Pushes;
import org.harbinger.index.shard.ShardState;
import org.harbinger.index.shard.wire.Carried;
import org.harbinger.index.shard.wire.Close;
import org.harbinger.index.shard.wire.Contacts;
import org.harbinger.index.shard.wire.Crossing;
import org.harbinger.index.shard.wire.Ending;
import org.harbinger.index.shard.wire.GatewayNews;
import org.harbinger.index.shard.wire.OpenCharge;
import org.harbinger.index.shard.wire.Push;
import org.harbinger.index.shard.wire.Registration;
import org.harbinger.index.shard.wire.StoredSensor;
import org.jspecify.annotations.Nullable;

/**
 * The one way from a shard's code into the rules that only earlier releases' entries need: arms, and the orders of readings from
 * before cluster version 9. What lies behind it must never change, since a replica may have to reach the very state that such a
 * release did. {@code ArchitectureTest} keeps other classes out, and {@code ReleasedLogTest} checks the states.
 *
 * <p>From cluster version 10 no sensor has an arm on record, so each step that is about arms does nothing.
 */
public final class OldRules {
    private OldRules() {}

    // Changes of version, and stored rows.

    public static void allowForEarlierLosses(ShardState state) {
        UnseenArms.assumeForEarlierLosses(state);
    }

    public static void retireArms(ShardState state) {
        RetiredArms.retire(state);
    }

    public static Registration withoutArms(Registration row) {
        return RetiredArms.converted(row);
    }

    public static Registration registrationOf(StoredSensor row) {
        return ReleasedReadings.registrationOf(row);
    }

    public static void loadArms(ShardState state, int slot, Carried carried) {
        ArmRows.write(carried.getReporting(), state.table, state.arms, slot);
    }

    public static void saveArms(SensorTable table, Arms arms, int slot, Carried.Builder carried) {
        if (ArmRows.hasAnythingToStore(table, arms, slot)) {
            carried.setReporting(ArmRows.read(table, arms, slot));
        }
    }

    // Readings before cluster version 9.

    public static void learnAnswer(ShardState state, int slot, Close close, OpenCharge charge) {
        if (close.getRules() > ReleasedReadings.LAST_RULES) {
            PointReadings.learnAnswer(state, slot, close, charge);
        } else {
            state.relearnt = true;
            ReleasedReadings.learnAnswer(state, slot, close, charge);
        }
    }

    public static boolean takePush(ShardState state, int slot, Push push, double value, long nowMillis) {
        return PointReadings.takePush(state, slot, push, value, nowMillis);
    }

    public static boolean contradicts(ShardState state, int slot, Push push, double value) {
        return PointReadings.contradicts(state, slot, push, value);
    }

    // Arms and contacts.

    public static int readsPerHour(ShardState state, int slot) {
        return ArmBudgets.readsPerHour(state, slot);
    }

    public static boolean allows(ShardState state, int slot, OpenCharge charge) {
        return ArmBudgets.allows(state, slot, charge);
    }

    /** Notes the arm of a charge that opens, and gives how many numbers it leaves for the reports of the last. */
    public static int open(ShardState state, int slot, OpenCharge charge) {
        int skipped = reservedNumbers(state, slot);
        if (charge.getArm().getEdgesCount() > 0) {
            state.table.setFlag(slot, SensorTable.REPORTING, true);
        }
        return skipped;
    }

    /** Call it once the ledger has paid for the probe. */
    public static void settleArm(ShardState state, int slot, Close close, OpenCharge charge) {
        if (state.hasArms() && close.getEnding() != Ending.ENDING_NOT_SENT) {
            ArmBudgets.closed(state, slot, close, charge);
        } else if (state.hasArms() && close.getUnknownSensor()) {
            ArmBudgets.closedAsUnknown(state, slot, close, charge);
        }
    }

    /** Call it once any reading has been learnt. */
    public static void noteArm(ShardState state, int slot, Close close, OpenCharge charge) {
        if (state.hasArms()) {
            Arming.probed(state, slot, close, charge);
        }
    }

    public static void takeReports(ShardState state, Contacts entry, Accounts.Listener listener) {
        for (Crossing crossing : entry.getCrossingsList()) {
            if (Arming.cross(state, crossing) == Arming.Fate.TAKEN) {
                listener.reported(crossing);
            }
        }
    }

    public static void takeNewsOfArms(ShardState state, Contacts entry) {
        entry.getArmsList().forEach(news -> ArmBudgets.follow(state, news));
    }

    public static void followGateway(ShardState state, int slot, @Nullable GatewayNews old, GatewayNews news) {
        Arming.follow(state, slot, old, news);
    }

    /** See {@link Arming#stillTrusted}. */
    public static Map<String, Long> trustedArms(ShardState state) {
        return Arming.stillTrusted(state);
    }

    // Arms and readings.

    /** How many numbers after the last charge's are left for reports. */
    public static int reservedNumbers(ShardState state, int slot) {
        return state.table.has(slot, SensorTable.REPORTING) ? Terms.MOST_REPORTS : 0;
    }

    /** Whether a report is expected, whose number is still higher than any that has been shown. */
    public static boolean mayReport(ShardState state, int slot) {
        HeldArm arm = state.arms.get(slot);
        return arm != null
                && arm.state() == HeldArm.State.LIVE
                && !state.table.has(slot, SensorTable.PAUSED)
                && !Pushes.hasPassedCharge(state, slot);
    }

    public static boolean hasTakenAnArm(ShardState state, int slot) {
        return state.arms.get(slot) != null;
    }

    /** Silence has chosen the value of a sensor that was free to report. A read of a muted one is a fair sample. */
    public static boolean hasChosenSample(ShardState state, int slot, long takenMillis) {
        HeldArm arm = state.arms.get(slot);
        return arm != null && arm.wasWatched() && !(state.saferRules() && arm.isMuted(takenMillis));
    }

    /** {@link Long#MIN_VALUE} unless the last that its arm knows of the sensor is a report. */
    public static long lastReportMillis(ShardState state, int slot) {
        HeldArm arm = state.arms.get(slot);
        return arm != null && arm.byReport() ? arm.wordMillis() : Long.MIN_VALUE;
    }

    public static void distrustArm(ShardState state, int slot) {
        HeldArm arm = state.arms.get(slot);
        state.arms.set(slot, arm == null ? null : arm.ended(arm.wordMillis()));
    }

    public static void forgetArm(ShardState state, int slot) {
        state.arms.set(slot, null);
    }

    // Arms and changes of the registry, restores and recoveries.

    public static void forgetEndedArm(ShardState state, int slot) {
        ArmBudgets.forgetEndedArm(state, slot);
    }

    public static void inherit(ShardState state, int slot, Carried owed, long change) {
        ArmLiabilities.inherit(state, slot, owed, change);
    }

    /** Takes the sensor to be armed, and gives the debt to assume for it. Only before cluster version 10. */
    public static long loseLedger(ShardState state, int slot) {
        SensorTable table = state.table;
        table.setFlag(slot, SensorTable.REPORTING, true);
        forgetArm(state, slot);
        return ArmLiabilities.debtMillis(table.readsPerHour(slot), table.has(slot, SensorTable.REPORTS));
    }

    public static void loseEntries(ShardState state, int slot) {
        UnseenArms.assume(state, slot);
    }

    public static void followAnotherCluster(ShardState state, int slot) {
        UnseenArms.assumeOnce(state, slot);
    }
}
