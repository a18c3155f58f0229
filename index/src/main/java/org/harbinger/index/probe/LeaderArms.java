package org.harbinger.index.probe;

import org.harbinger.api.Family;
import org.harbinger.core.arm.ArmPolicy;
import org.harbinger.core.arm.ArmedOdds;
import org.harbinger.core.arm.HeldArm;
import org.harbinger.core.arm.Terms;
import org.harbinger.core.table.SensorTable;
import org.harbinger.index.shard.ArmBudgets;
import org.harbinger.index.shard.ArmRows;
import org.harbinger.index.shard.Arming;
import org.harbinger.index.shard.Contents;
import org.harbinger.index.shard.ShardState;
import org.harbinger.index.shard.wire.ArmTerms;
import org.harbinger.index.shard.wire.Close;
import org.harbinger.index.shard.wire.Crossing;
import org.harbinger.index.shard.wire.Held;
import org.harbinger.index.shard.wire.OpenCharge;
import org.harbinger.protocol.wire.Arm;
import org.harbinger.protocol.wire.Outcome;
import org.harbinger.protocol.wire.Watch;
import org.jspecify.annotations.Nullable;

/**
 * The leader's side of arms: what rides on a probe, and what is asked of gateways about crossings. An arm is filed under
 * its sensor's kind and cell, so its crossings find their shard after any split or change of leader.
 */
final class LeaderArms {
    /** A gateway keeps an arm this much longer than its silence is believed, so that no renewal finds it gone. */
    private static final long SPARE_LIFE_MILLIS = 3_600_000;

    // It may be the arm that a device does not answer. After so many misses a read carries a cancel, and then nothing.
    // That
    // comes last, since the reports of an arm that a plain read had left alive would look older than the read.
    private static final int MISSES_BEFORE_A_CANCEL = 2;
    static final int MISSES_BEFORE_A_PLAIN_READ = 4;
    /** One that has taken an arm before is far likelier to be down. Every other try is then a cancel. */
    private static final int MISSES_BEFORE_DOUBTING_AN_ARMED_DEVICE = 3;

    private final ShardState state;
    private final ArmPolicy policy;

    LeaderArms(ShardState state) {
        Contents contents = state.contents();
        this.state = state;
        this.policy = new ArmPolicy(
                contents.kind(),
                contents.table(),
                contents.planner().demand(),
                contents.planner()::weightedStakesPerSecond);
    }

    /** An arm, a cancel, or null for a plain read. */
    @Nullable
    ArmTerms choose(int slot, GatewayLink link, double pollSeconds, long wallMillis) {
        Contents contents = state.contents();
        SensorTable table = contents.table();
        int misses = table.misses(slot);
        boolean tookAnArm = state.arm(slot) != null;
        if (!table.has(slot, SensorTable.REPORTS | SensorTable.REPORTING)
                || !link.canArm()
                || (!tookAnArm && misses >= MISSES_BEFORE_A_PLAIN_READ)) {
            return null;
        }
        boolean answersArms = tookAnArm
                ? misses < MISSES_BEFORE_DOUBTING_AN_ARMED_DEVICE || misses % 2 == 0
                : misses < MISSES_BEFORE_A_CANCEL;
        ArmPolicy.Setting setting = new ArmPolicy.Setting(
                contents.planner().price(),
                contents.search().evidence().maxAgeMillis(),
                pollSeconds,
                link.capacityPerSecond());
        Terms terms = answersArms && !ArmBudgets.isStray(state, slot) && ArmBudgets.isArmable(state, slot)
                ? policy.choose(slot, state.arm(slot), setting, wallMillis)
                : null;
        if (terms != null) {
            return ArmRows.stored(terms);
        }
        return table.has(slot, SensorTable.REPORTING) ? ArmTerms.getDefaultInstance() : null;
    }

    /** An arm as it is sent. */
    Arm toSend(String id, ArmTerms terms) {
        Contents contents = state.contents();
        int slot = contents.table().slotOf(id);
        long lifeMillis = ArmedOdds.lifeMillis(contents.search().evidence().maxAgeMillis());
        OpenCharge charge = state.openCharges().get(id);
        return Arm.newBuilder()
                .setReplaces(charge == null || charge.getSkipped() > 0)
                .addAllEdges(terms.getEdgesList())
                .setMostReports(terms.getMostReports())
                .setGapMs(terms.getGapMs())
                .setBurst(terms.getBurst())
                .setPeriodMs(terms.getPeriodMs())
                .setLeap(terms.getLeap())
                .setLeapMs(Math.min(terms.getPeriodMs(), ArmRows.leapMillis(terms)))
                .setLifeMs((int) (lifeMillis + SPARE_LIFE_MILLIS))
                .setTwoState(contents.kind().family() == Family.TWO_STATE)
                .setTopic(contents.kind().name())
                .setKey(
                        slot == SensorTable.NO_SLOT
                                ? contents.fromCell()
                                : contents.table().cell(slot))
                .build();
    }

    Watch watch() {
        return Watch.newBuilder()
                .setTopic(state.contents().kind().name())
                .setFromKey(state.contents().fromCell())
                .setToKey(state.writableToCell())
                .build();
    }

    /**
     * A gateway's crossing, whose age counts back from {@code wallMillis}, as the log holds it. Only a sensor's own gateway
     * can say that it broke an arm, and only if it may hold one.
     */
    Crossing crossing(String gateway, Outcome outcome, long wallMillis) {
        SensorTable table = state.contents().table();
        int slot = table.slotOf(outcome.getSensor());
        Close.Builder report = Settlement.closeOf(outcome);
        boolean mayAccuse = slot != SensorTable.NO_SLOT
                && table.has(slot, SensorTable.REPORTING)
                && table.gatewayId(slot).equals(gateway);
        if (report.getHeld() == Held.HELD_BROKEN && !mayAccuse) {
            report.setHeld(Held.HELD_ENDED);
        }
        return Crossing.newBuilder()
                .setReport(report)
                .setGateway(gateway)
                .setCell(outcome.getKey())
                .setHeardAtMs(wallMillis)
                .build();
    }

    /** Whether the arm under which a crossing was made is still of use. */
    boolean isWanted(Crossing crossing, Arming.Fate fate) {
        if (fate == Arming.Fate.ORPHANED) {
            return false;
        }
        SensorTable table = state.contents().table();
        int slot = table.slotOf(crossing.getReport().getId());
        HeldArm arm = state.arm(slot);
        return arm != null
                && !arm.isOver()
                && ArmBudgets.isArmable(state, slot)
                && !table.has(slot, SensorTable.PAUSED);
    }
}
