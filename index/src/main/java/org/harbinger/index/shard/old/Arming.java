package org.harbinger.index.shard.old;

import java.util.HashMap;
import java.util.Map;
import org.harbinger.core.ledger.Ledger;
import org.harbinger.core.table.SensorTable;
import org.harbinger.index.shard.GatewayConditions;
import org.harbinger.index.shard.ShardState;
import org.harbinger.index.shard.wire.ArmTerms;
import org.harbinger.index.shard.wire.Close;
import org.harbinger.index.shard.wire.Crossing;
import org.harbinger.index.shard.wire.GatewayNews;
import org.harbinger.index.shard.wire.GatewayNews.Condition;
import org.harbinger.index.shard.wire.Held;
import org.harbinger.index.shard.wire.OpenCharge;
import org.jspecify.annotations.Nullable;

/**
 * Applies what the log says of arms: their charges, the reports that they bring, and the gateways that must hear those.
 *
 * <p>The budget is {@link ArmBudgets}' concern. What is here decides no more than how far silence is believed.
 */
final class Arming {
    /** What became of a crossing. */
    enum Fate {
        /** It cannot be taken here and now, so the gateway must keep it. */
        DEFERRED,
        TAKEN,
        /** It has been taken before, or a later reading is known. */
        OVERTAKEN,
        /** Its sensor is no longer here. */
        ORPHANED
    }

    /** From these {@linkplain Readings#RULES rules} on, a report from before a restore is not taken for a repeat. */
    private static final int RESTORE_RULES = 5;

    private Arming() {}

    /** Notes what a sensor holds after a probe that may have reached it. Call it after any reading is learnt. */
    static void probed(ShardState state, int slot, Close close, OpenCharge charge) {
        Arms arms = state.arms;
        HeldArm before = arms.get(slot);
        long atMillis = charge.getChargedAtMs();
        if (state.table.seq(slot) != close.getSeq()) {
            arms.set(slot, before == null ? null : before.ended(atMillis));
            return;
        }
        GatewayNews gateway = state.gateway(charge.getGateway());
        boolean armed = close.getHeld() == Held.HELD_ARMED
                && charge.getArm().getEdgesCount() > 0
                && gateway.getBootId() == charge.getBootId()
                && !charge.getMoved()
                && charge.getBudget() <= state.table.readsPerHour(slot)
                && state.table.gatewayId(slot).equals(charge.getGateway());
        if (!armed) {
            arms.set(slot, before == null ? null : before.overtaken(atMillis));
            return;
        }
        Terms terms = arms.shared(termsTaken(close, charge));
        HeldArm arm = HeldArm.confirmed(
                terms, close.getSeq(), state.table.value(slot), atMillis, charge.getSkipped() > 0 ? before : null);
        arms.set(slot, behind(gateway, arm));
    }

    /** A charge with no budget is from an older log, whose author took the gap to be as it had asked. */
    private static Terms termsTaken(Close close, OpenCharge charge) {
        ArmTerms.Builder terms = charge.getArm().toBuilder();
        if (close.getBurst() == 1 && charge.getBudget() != 0) {
            terms.setGapMs(
                    Math.max(terms.getGapMs(), SharedBudget.singleGapMillis(terms.getGapMs(), terms.getBurst())));
        }
        return ArmRows.terms(terms.build()).limitedTo(close.getEdges(), close.getBurst());
    }

    static Fate cross(ShardState state, Crossing crossing) {
        SensorTable table = state.table;
        Close report = crossing.getReport();
        int slot = table.slotOf(report.getId());
        if (!state.isWritable(crossing.getCell())) {
            return Fate.DEFERRED;
        }
        if (slot == SensorTable.NO_SLOT || table.cell(slot) != crossing.getCell()) {
            ArmBudgets.reportedInVain(state, slot, crossing);
            return Fate.ORPHANED;
        }
        if (table.has(slot, SensorTable.FROZEN | SensorTable.CHARGED)) {
            return Fate.DEFERRED;
        }
        if (report.getHeld() == Held.HELD_BROKEN && !table.has(slot, SensorTable.OFFENDER)) {
            convict(state, slot);
        }
        // With no reading to compare it to, it might be older than one that a client has seen.
        if (table.seq(slot) == 0
                || isFromBeforeRestore(state, report)
                || !table.has(slot, SensorTable.REPORTING)
                || !table.gatewayId(slot).equals(crossing.getGateway())
                || report.getSeq() > table.lastSeq(slot) + Terms.MOST_REPORTS) {
            ArmBudgets.reportedInVain(state, slot, crossing);
            return Fate.ORPHANED;
        }
        if (report.getSeq() <= table.seq(slot)) {
            if (state.uplinks.lastMillis(slot) != 0) {
                // Its number cannot show whether it is a repeat, since a push may have passed that.
                ArmBudgets.reportedInVain(state, slot, crossing);
                ReportReadings.learnPassedReport(state, slot, report, crossing.getHeardAtMs());
            }
            return Fate.OVERTAKEN;
        }
        ArmBudgets.reported(state, slot, report);
        HeldArm arm = state.arms.get(slot);
        boolean learnt = ReportReadings.learnReport(state, slot, report, crossing.getHeardAtMs());
        if (arm != null) {
            long madeMillis =
                    Math.max(ReportReadings.madeMillis(report, crossing.getHeardAtMs()), table.takenAtMillis(slot));
            HeldArm next = learnt ? arm.reported(table.value(slot), madeMillis) : arm;
            boolean goesOn = learnt && report.getHeld() == Held.HELD_ARMED && arm.numbers(report.getSeq());
            state.arms.set(slot, goesOn ? next : next.endedBy(report.getSeq()));
        }
        return Fate.TAKEN;
    }

    /** A restore gives the last reading a higher number than any such report has, whether or not that was ever taken. */
    private static boolean isFromBeforeRestore(ShardState state, Close report) {
        return report.getRules() >= RESTORE_RULES && report.getSeq() < state.time.getSeqFloor();
    }

    /** Nobody knows how often an offender has transmitted, so its ledger counts as lost. */
    private static void convict(ShardState state, int slot) {
        state.table.setFlag(slot, SensorTable.OFFENDER, true);
        state.distrustArm(slot);
        long spentMillis = state.time.getTickMs() + Ledger.spentMillis(state.readsPerHour(slot));
        state.table.setFullAtMillis(slot, Math.max(state.table.fullAtMillis(slot), spentMillis));
    }

    /** Follows a change in a gateway. A new boot knows none of the old one's arms, and will reject their reports. */
    static void follow(ShardState state, int slot, @Nullable GatewayNews old, GatewayNews news) {
        HeldArm arm = state.arms.get(slot);
        if (arm == null) {
            return;
        }
        boolean restarted = old != null && old.getBootId() != news.getBootId();
        HeldArm next = restarted ? arm.ended(news.getSinceMs()) : behind(news, arm);
        state.arms.set(slot, news.getRush() ? next.rushed(news.getAtMs()) : next);
        if (arm.wordMillis() < news.getArmsLostMs()) {
            state.distrustArm(slot);
        }
    }

    /** For each gateway that has arms whose silence counts, the {@code arms_lost_ms} that ends them all. */
    static Map<String, Long> stillTrusted(ShardState state) {
        Map<String, Long> byGateway = new HashMap<>();
        for (int slot = 0; !state.arms.isEmpty() && slot < state.table.slots(); slot++) {
            HeldArm arm = state.arms.get(slot);
            if (arm != null && !arm.isOver() && state.table.isLive(slot)) {
                byGateway.merge(state.table.gatewayId(slot), arm.wordMillis() + 1, Math::max);
            }
        }
        return byGateway;
    }

    private static HeldArm behind(GatewayNews gateway, HeldArm arm) {
        return GatewayConditions.isCutOff(gateway)
                ? arm.unheard(gateway.getSinceMs())
                : arm.heard(gateway.getAtMs(), gateway.getCondition() == Condition.CONDITION_CROWDED);
    }
}
