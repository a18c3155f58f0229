package org.harbinger.index.shard.old;

import org.harbinger.core.ledger.Ledger;
import org.harbinger.core.table.SensorTable;
import org.harbinger.index.shard.ShardState;
import org.harbinger.index.shard.wire.ArmNews;
import org.harbinger.index.shard.wire.ArmTerms;
import org.harbinger.index.shard.wire.Close;
import org.harbinger.index.shard.wire.Crossing;
import org.harbinger.index.shard.wire.Held;
import org.harbinger.index.shard.wire.OpenCharge;

/**
 * Decides when a sensor's budget is split between reads and an arm.
 *
 * <p>The split rests on {@link SensorTable#REPORTING}, which is set before an arm is sent. It is cleared by the sensor's own
 * word through the gateway that sent the arm. If that word cannot be had, the arm is abandoned: its gateway will not
 * acknowledge another report, and the last one is kept back from the reads for good. The split then ends as it does after a
 * lost ledger, through the sensor's present gateway. A sensor confirms the cancel of an arm that it does not
 * know, so an arm is abandoned too unless its gateway is shown to have the endpoint that sent it.
 *
 * <p>Only a charge with a budget, or {@link ArmNews}, makes an {@link Origin}. Older logs have neither, and apply as they did.
 */
public final class ArmBudgets {
    /** An unwanted arm is worth this many probes. */
    static final int MOST_TRIES = 3;

    private ArmBudgets() {}

    public static Origin origin(ShardState state, int slot) {
        return state.arms.origin(slot);
    }

    /** The part of a sensor's budget that is for reads. */
    static int readsPerHour(ShardState state, int slot) {
        int budget = state.table.readsPerHour(slot);
        int share = state.table.has(slot, SensorTable.REPORTING) ? SharedBudget.readsPerHour(budget) : budget;
        return Math.max(1, share - keptBack(state, slot));
    }

    private static int keptBack(ShardState state, int slot) {
        return SharedBudget.ABANDONED_ARM_CONTACTS * origin(state, slot).abandonedArms()
                + UnseenArms.reserve(state, slot);
    }

    /** Whether the sensor may be sent an arm. */
    static boolean isArmable(ShardState state, int slot) {
        SensorTable table = state.table;
        return table.has(slot, SensorTable.REPORTS)
                && !table.has(slot, SensorTable.UNARMABLE | SensorTable.OFFENDER)
                && table.readsPerHour(slot) >= SharedBudget.LEAST_BUDGET
                && SharedBudget.readsPerHour(table.readsPerHour(slot)) > keptBack(state, slot);
    }

    /** Whether it may hold an arm from a gateway that is no longer its own. */
    static boolean isStray(ShardState state, int slot) {
        Origin origin = origin(state, slot);
        return origin.isKnown() && !origin.gateway().equals(state.table.gatewayId(slot));
    }

    /** Whether it may hold an arm that was made for a greater budget. */
    static boolean isOverBudget(ShardState state, int slot) {
        return origin(state, slot).budget() > state.table.readsPerHour(slot);
    }

    /** Whether it was sent an arm that it may still hold, though its {@code reports} have been switched off. */
    static boolean isSwitchedOff(ShardState state, int slot) {
        return state.table.has(slot, SensorTable.REPORTING)
                && !state.table.has(slot, SensorTable.REPORTS)
                && (origin(state, slot).showsAnArm() || state.arms.get(slot) != null);
    }

    /** Whether a charge goes through the right gateway, with terms that keep to the budget. */
    static boolean allows(ShardState state, int slot, OpenCharge charge) {
        ArmTerms terms = charge.getArm();
        boolean stray = isStray(state, slot);
        if (stray && charge.getGateway().equals(origin(state, slot).gateway())) {
            return charge.hasArm() && terms.getEdgesCount() == 0;
        }
        int budget = state.table.readsPerHour(slot);
        return charge.getGateway().equals(state.table.gatewayId(slot))
                && (terms.getEdgesCount() == 0
                        || (!stray
                                && isArmable(state, slot)
                                && terms.getGapMs() >= SharedBudget.leastGapMillis(budget)
                                && terms.getBurst() <= SharedBudget.burst(budget)
                                && terms.getMostReports() <= Terms.MOST_REPORTS));
    }

    /** Notes what a sensor may hold after a probe that may have reached it. */
    static void closed(ShardState state, int slot, Close close, OpenCharge charge) {
        if (state.saferRules()
                && charge.hasArm()
                && charge.getSkipped() > 0
                && !origin(state, slot).isKnown()) {
            presume(state, slot, charge.getGateway(), charge.getBudget());
        }
        Origin before = origin(state, slot);
        if (charge.hasArm() && before.gateway().equals(charge.getGateway()) && misses(state, before, close, charge)) {
            // To the sensor this is another gateway. The former one accepts no report once no server watches it.
            abandon(state, slot);
        }
        if (close.getEndpoint() != 0
                && close.getEndpoint() != Origin.ENDPOINT_WITHOUT_ARMS
                && before.unseen().isUncounted()) {
            allowForUnseenArm(state, slot, charge);
        } else if (close.getEndpoint() != 0 && before.unseen() == UnseenArm.DUE) {
            if (origin(state, slot).abandonedArms() == before.abandonedArms()) {
                abandon(state, slot);
            }
            state.arms.setOrigin(slot, origin(state, slot).with(UnseenArm.COUNTED));
        }
        noteHeld(state, slot, close, charge);
        Origin after = origin(state, slot);
        int armBudget = Math.max(before.budget(), after.budget());
        state.table.setFullAtMillis(slot, withOldArm(state, slot, close, armBudget, state.table.fullAtMillis(slot)));
        if (charge.hasArm()) {
            state.arms.setOrigin(
                    slot,
                    state.saferRules() ? placed(state, slot, close, charge) : placedByOlderRules(after, close, charge));
        }
        forgetEndedArm(state, slot);
    }

    /** The sensor turns out to be one that can be armed. Once it is, it counts like any other that reports. */
    private static void allowForUnseenArm(ShardState state, int slot, OpenCharge charge) {
        boolean arms = charge.getArm().getEdgesCount() > 0;
        if (arms) {
            abandon(state, slot);
        }
        state.arms.setOrigin(slot, origin(state, slot).with(arms ? UnseenArm.COUNTED : UnseenArm.RESERVED));
    }

    /**
     * A sensor that reports keeps the endpoint of an arm that has ended, since it may be armed again in entries that are then lost.
     * For any other, a restore or a recovery would take that endpoint for a live arm's.
     */
    static void forgetEndedArm(ShardState state, int slot) {
        if (state.saferRules() && !state.table.has(slot, SensorTable.REPORTS | SensorTable.REPORTING)) {
            state.arms.setOrigin(slot, origin(state, slot).at(0));
        }
    }

    /** Whether a probe through an arm's own gateway may have gone to the sensor under another endpoint than the arm did. */
    private static boolean misses(ShardState state, Origin arm, Close close, OpenCharge charge) {
        if (close.getEndpoint() == 0) {
            return state.saferRules() && arm.endpoint() != 0 && close.getHeld() != Held.HELD_UNKNOWN;
        }
        if (arm.unplacedBoot() == Origin.ANY_BOOT && arm.endpoint() == Origin.ENDPOINT_WITHOUT_ARMS) {
            return close.getEndpoint() != Origin.ENDPOINT_WITHOUT_ARMS;
        }
        if (arm.unplacedBoot() != 0) {
            return arm.unplacedBoot() != charge.getBootId() || !close.getOnlyEndpoint();
        }
        return arm.endpoint() != 0 && arm.endpoint() != close.getEndpoint();
    }

    /** The origin, with what an arm's or a cancel's outcome shows of the endpoint. */
    private static Origin placed(ShardState state, int slot, Close close, OpenCharge charge) {
        Origin origin = origin(state, slot);
        String gateway = origin.isKnown() ? origin.gateway() : state.table.gatewayId(slot);
        boolean arms = charge.getArm().getEdgesCount() > 0;
        if (!gateway.equals(charge.getGateway())
                || !(arms || origin.showsAnArm() || state.table.has(slot, SensorTable.REPORTS))) {
            return origin;
        }
        if (close.getEndpoint() != 0) {
            return origin.at(close.getEndpoint());
        }
        return arms && origin.isKnown() ? origin.orUnplaced(charge.getBootId()) : origin;
    }

    private static Origin placedByOlderRules(Origin origin, Close close, OpenCharge charge) {
        if (close.getEndpoint() == 0 || !origin.gateway().equals(charge.getGateway())) {
            return origin;
        }
        if (close.getHeld() == Held.HELD_CANCELLED) {
            return origin.at(0);
        }
        return charge.getArm().getEdgesCount() > 0 ? origin.at(close.getEndpoint()) : origin;
    }

    /**
     * The gateway does not know the sensor, and sent nothing. If this charge began the split, there is no arm, and the split
     * ends at no cost. The ledger shows whether it has been lost since, which would be a second reason for the split: its
     * assumed debt would not have allowed the charge. Any other arm stays out of reach, so a cancel counts as a failed try.
     */
    static void closedAsUnknown(ShardState state, int slot, Close close, OpenCharge charge) {
        boolean beganSplit = charge.getArm().getEdgesCount() > 0 && charge.getSkipped() == 0;
        if (beganSplit && Ledger.allows(state.table.fullAtMillis(slot), charge.getTickMs())) {
            endSplit(state, slot, origin(state, slot), false, false);
        } else {
            noteHeld(state, slot, close, charge);
        }
    }

    private static void noteHeld(ShardState state, int slot, Close close, OpenCharge charge) {
        Origin before = origin(state, slot);
        boolean arms = charge.getArm().getEdgesCount() > 0;
        if (!charge.hasArm() || (!arms && before.isKnown() && !before.gateway().equals(charge.getGateway()))) {
            return;
        }
        Held held = close.getHeld();
        if (held == Held.HELD_REFUSED || (!arms && held == Held.HELD_CANCELLED)) {
            if (arms) {
                state.table.setFlag(slot, SensorTable.UNARMABLE, true);
            }
            boolean single = close.getBurst() == 1 && charge.getBudget() != 0;
            endSplit(state, slot, before.cancelled(), charge.getSkipped() > 0, single);
            return;
        }
        if (charge.getBudget() == 0) {
            return;
        }
        boolean replaced = arms && (held == Held.HELD_ARMED || held == Held.HELD_CANCELLED);
        if (replaced || !before.isKnown() || (arms && charge.getBudget() >= before.budget())) {
            state.arms.setOrigin(slot, before.sentBy(charge.getGateway(), charge.getBudget()));
        } else if (isStray(state, slot) && !arms && before.failedTries() + 1 >= MOST_TRIES) {
            abandonStray(state, slot);
        } else if (isStray(state, slot)
                || isOverBudget(state, slot)
                || (state.saferRules() && isSwitchedOff(state, slot))) {
            state.arms.setOrigin(slot, before.afterFailedTry());
        }
    }

    /** An arm's share no longer covers its reports once the budget has been lowered, so the reads pay for them. */
    static void reported(ShardState state, int slot, Close report) {
        SensorTable table = state.table;
        if (isOverBudget(state, slot)) {
            long beforeMillis = table.fullAtMillis(slot);
            long paidMillis = Ledger.afterContact(beforeMillis, state.time.getTickMs(), table.readsPerHour(slot));
            int armBudget = origin(state, slot).budget();
            table.setFullAtMillis(slot, Math.max(beforeMillis, withOldArm(state, slot, report, armBudget, paidMillis)));
        }
    }

    /** Nothing tells a report that is not taken from a repeat of it, so the bucket counts as empty, however often it comes. */
    static void reportedInVain(ShardState state, int slot, Crossing crossing) {
        SensorTable table = state.table;
        if (!state.owns(slot) || !isOverBudget(state, slot)) {
            return;
        }
        Origin origin = origin(state, slot);
        Close report = crossing.getReport();
        if (table.gatewayId(slot).equals(crossing.getGateway())
                || (report.getPaysForOldArm() && origin.gateway().equals(crossing.getGateway()))) {
            int budget = table.readsPerHour(slot);
            long emptyMillis = state.time.getTickMs() + Ledger.spentMillis(budget) - Ledger.afterContact(0, 0, budget);
            table.setFullAtMillis(
                    slot,
                    Math.max(table.fullAtMillis(slot), withOldArm(state, slot, report, origin.budget(), emptyMillis)));
        }
    }

    /**
     * Nobody can count what an arm for a greater budget has spent, since tries go unheard. So each contact that is known also
     * pays for all that the arm's share has over the present one. Where the reads cannot afford that, the next waits an hour.
     */
    private static long withOldArm(ShardState state, int slot, Close close, int armBudget, long fullAtMillis) {
        int budget = state.table.readsPerHour(slot);
        if (!close.getPaysForOldArm() || armBudget <= budget) {
            return fullAtMillis;
        }
        return SharedBudget.afterLowering(
                fullAtMillis, state.time.getTickMs(), readsPerHour(state, slot), armBudget, budget);
    }

    /** Takes the leader's report on an arm. News that names no gateway says that nothing can have armed the sensor. */
    static void follow(ShardState state, ArmNews news) {
        int slot = state.table.slotOf(news.getId());
        if (!state.owns(slot)
                || !state.table.has(slot, SensorTable.REPORTING)
                || state.table.has(slot, SensorTable.CHARGED)) {
            return;
        }
        Origin before = origin(state, slot);
        String gateway = news.getOrigin().getGateway();
        if (news.getGatewayGone()) {
            if (isStray(state, slot) && before.gateway().equals(gateway)) {
                abandonStray(state, slot);
            }
        } else if (!before.isKnown() && gateway.isEmpty()) {
            endSplit(state, slot, before, before.abandonedArms() > 0, false);
        } else if (!before.isKnown()) {
            presume(state, slot, gateway, news.getOrigin().getBudget());
        }
    }

    /** A sensor that reports was armed, if at all, under the last endpoint on record. With none, it may have been under any. */
    private static void presume(ShardState state, int slot, String gateway, int budget) {
        Origin before = origin(state, slot);
        Origin presumed = before.sentBy(gateway, budget).at(before.endpoint());
        boolean doubted = state.saferRules() && state.table.has(slot, SensorTable.REPORTS);
        state.arms.setOrigin(slot, doubted ? presumed.orUnplaced(Origin.ANY_BOOT) : presumed);
        if (doubted && before.unseen().isUncounted()) {
            UnseenArms.assume(state, slot);
        }
    }

    /** Its present gateway has sent it no arm, so none is to be presumed. */
    private static void abandonStray(ShardState state, int slot) {
        abandon(state, slot);
        SensorTable table = state.table;
        if (state.saferRules() && table.has(slot, SensorTable.REPORTS)) {
            state.arms.setOrigin(slot, origin(state, slot).sentBy(table.gatewayId(slot), table.readsPerHour(slot)));
        }
    }

    /**
     * The reads of the past hour kept nothing back for this arm, so the next ones wait until they have paid for its last
     * report. That also keeps a new arm from reporting beside it too soon.
     */
    private static void abandon(ShardState state, int slot) {
        SensorTable table = state.table;
        state.arms.setOrigin(slot, origin(state, slot).abandoned());
        table.setFullAtMillis(
                slot,
                SharedBudget.afterReportWithRepeats(
                        table.fullAtMillis(slot), state.time.getTickMs(), table.readsPerHour(slot)));
    }

    /** {@code single} for a sensor that saves one report, whose repeats do not wait. */
    private static void endSplit(
            ShardState state, int slot, Origin after, boolean mayHaveSpentSavings, boolean single) {
        SensorTable table = state.table;
        table.setFlag(slot, SensorTable.REPORTING, false);
        state.arms.setOrigin(slot, after);
        forgetEndedArm(state, slot);
        if (mayHaveSpentSavings) {
            long fullAtMillis = table.fullAtMillis(slot);
            long nowMillis = state.time.getTickMs();
            int budget = table.readsPerHour(slot);
            table.setFullAtMillis(
                    slot,
                    single
                            ? SharedBudget.afterReportWithRepeats(fullAtMillis, nowMillis, budget)
                            : SharedBudget.afterCancel(fullAtMillis, nowMillis, budget));
        }
    }
}
