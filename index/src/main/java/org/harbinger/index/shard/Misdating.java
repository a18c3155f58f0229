package org.harbinger.index.shard;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.stream.IntStream;
import org.harbinger.core.search.EvidenceAge;
import org.harbinger.core.table.SensorTable;
import org.harbinger.index.shard.Observation.Source;
import org.harbinger.index.shard.old.OldRules;
import org.harbinger.index.shard.wire.Carried;
import org.harbinger.index.shard.wire.ClockSteps;
import org.harbinger.index.shard.wire.GatewayClock;

/**
 * Gets rid of dates that a wrong clock gave. An observation that is dated in the future would pass for new when that time came, and the
 * same clock has made older ones too young, though nothing shows which. So one such date costs the shard all that servers gave.
 *
 * <p>Each sensor keeps its last reading and its habits, and has no evidence until it is read again. A model that was uploaded since
 * its last reading is dated by its history, and stays as it is.
 */
public final class Misdating {
    /** A shard keeps the clocks of this many gateways. */
    public static final int MOST_WITNESSES = 16;

    /** A sensor that arrives later than this after a step was not on its way then. */
    private static final long LONGEST_MOVE_MILLIS = 900_000;

    private Misdating() {}

    /** Whether a server has dated any observation later than clocks may differ. It scans the shard only if one may have. */
    public static boolean shows(ShardState state, long nowMillis) {
        long limitMillis = nowMillis + EvidenceAge.SKEW_MILLIS;
        long boundMillis = Math.max(
                state.table.outOfServiceBoundMillis(),
                state.contents.forecaster().lastReadBoundMillis());
        return boundMillis > limitMillis && latestMillis(state) > limitMillis;
    }

    /** The latest date that a server has given any observation, or {@link Long#MIN_VALUE}. */
    public static long latestMillis(ShardState state) {
        long latestMillis = Long.MIN_VALUE;
        for (int slot = 0; slot < state.table.slots(); slot++) {
            long saidMillis = state.table.outOfServiceTime(slot).earliestMillis();
            long readMillis = state.contents.forecaster().lastReadMillis(slot);
            if (Math.max(saidMillis, readMillis) > latestMillis && state.owns(slot)) {
                latestMillis = Math.max(latestMillis, saidMillis);
                if (restsOnReading(state, slot)) {
                    latestMillis = Math.max(latestMillis, readMillis);
                }
            }
        }
        return latestMillis;
    }

    /**
     * Whether the shard has not been undated for a step back that came after a moment. A server says nothing of a shard that it did
     * not hold then, which may be younger than the step, or of a cluster that the server had yet to join.
     */
    public static boolean missed(ShardState state, long sinceNanos, long sinceMillis, long nowMillis) {
        return state.saferRules()
                && state.heldSinceNanos - sinceNanos <= 0
                && isOutside(state.time.getUndatedAtMs(), sinceMillis, nowMillis);
    }

    /** The cluster's time has stepped forward. Earlier dates make evidence too old, which is safe, but not for its order. */
    static void allowForGain(ShardState state, long gainedMillis) {
        ClockSteps steps = state.time.getSteps();
        note(state, steps.toBuilder().setGainedMs(steps.getGainedMs() + gainedMillis));
        IntStream.range(0, state.table.slots())
                .filter(state.table::isLive)
                .forEach(slot -> ReadingOrder.allowForGain(state, slot, gainedMillis));
    }

    /** shard.proto explains {@code sparesPushes}. */
    static void undate(ShardState state, boolean sparesPushes) {
        state.time =
                state.time.toBuilder().setUndatedAtMs(state.time.getWallMs()).build();
        if (state.saferRules()) {
            ClockSteps steps = state.time.getSteps();
            note(
                    state,
                    steps.toBuilder()
                            .setBack(steps.getBack() + 1)
                            .setFarBack(steps.getFarBack() + (sparesPushes ? 0 : 1)));
        }
        IntStream.range(0, state.table.slots())
                .filter(state.saferRules() ? state.table::isLive : state::owns)
                .forEach(slot -> undate(state, slot, sparesPushes));
    }

    /** Stores gateways' clocks, by which a later leader can find a step. */
    static void keepWitnesses(ShardState state, List<GatewayClock> readings) {
        SequencedMap<String, GatewayClock> all = new LinkedHashMap<>();
        state.time.getGatewayClocksList().forEach(reading -> all.putLast(reading.getGateway(), reading));
        readings.forEach(reading -> all.putLast(reading.getGateway(), reading));
        while (all.size() > MOST_WITNESSES) {
            all.pollFirstEntry();
        }
        state.time = state.time.toBuilder()
                .clearGatewayClocks()
                .addAllGatewayClocks(all.values())
                .build();
    }

    /** No gateway's clock must show this step again. */
    private static void note(ShardState state, ClockSteps.Builder steps) {
        state.time = state.time.toBuilder()
                .setSteps(steps.setAtMs(state.time.getWallMs()))
                .clearGatewayClocks()
                .build();
    }

    /** For a split's child, whose image may be from before its parent's last steps. It has taken no evidence of its own yet. */
    static void catchUp(ShardState child, ClockSteps parents) {
        catchUp(child, child.time.getSteps(), parents);
    }

    /** Allows, in the whole shard, for the steps that another shard has had since it gave sensors that knew only their {@code own}. */
    static void catchUp(ShardState child, ClockSteps own, ClockSteps parents) {
        boolean far = parents.getFarBack() > own.getFarBack();
        boolean back = far || parents.getBack() > own.getBack();
        long gainedMillis = parents.getGainedMs() - own.getGainedMs();
        if (!child.saferRules() || (!back && gainedMillis <= 0)) {
            return;
        }
        child.time = child.time.toBuilder().setWallMs(parents.getAtMs()).build();
        if (back) {
            undate(child, !far);
        }
        if (gainedMillis > 0) {
            allowForGain(child, gainedMillis);
        }
    }

    /** For a sensor that has arrived. It may have left its last shard before that allowed for the step that this one has. */
    static void catchUp(ShardState state, int slot, Carried carried) {
        if (carried.hasSteppedAtMs()) {
            catchUp(state, slot, carried.getSteppedAtMs());
        }
    }

    /** The same, given {@code ClockSteps.at_ms} of that shard. */
    static void catchUp(ShardState state, int slot, long steppedAtMillis) {
        ClockSteps steps = state.time.getSteps();
        long nowMillis = state.time.getWallMs();
        if (steps.getAtMs() != 0
                && nowMillis - steps.getAtMs() < LONGEST_MOVE_MILLIS
                && isOutside(steppedAtMillis, steps.getAtMs(), nowMillis)) {
            if (steps.getBack() > 0) {
                undate(state, slot, steps.getFarBack() == 0);
            }
            ReadingOrder.allowForGain(state, slot, steps.getGainedMs());
        }
    }

    private static boolean isOutside(long millis, long fromMillis, long toMillis) {
        return millis < fromMillis - EvidenceAge.SKEW_MILLIS || millis > toMillis + EvidenceAge.SKEW_MILLIS;
    }

    private static void undate(ShardState state, int slot, boolean sparesPushes) {
        boolean spared = sparesPushes && restsOnPush(state, slot);
        boolean restsOnReading = !spared && restsOnReading(state, slot);
        state.unvouch(slot);
        if (!spared && !state.owns(slot) && state.pushNumbers.isWaiting(slot)) {
            // Only its next owner may give the push a number, and until then only the model holds its value.
            state.table.setFlag(slot, SensorTable.OUTDATED, true);
            ReadingOrder.undate(state, slot);
            restsOnReading = false;
        } else if (state.saferRules() && !spared) {
            keepOrder(state, slot);
        }
        OldRules.forgetArm(state, slot);
        state.openCharges.computeIfPresent(
                state.table.id(slot),
                (_, open) -> open.toBuilder().setSuperseded(true).build());
        if (restsOnReading) {
            state.keepOnlyHabits(slot);
        }
    }

    private static boolean restsOnPush(ShardState state, int slot) {
        NewestObservation newest = state.newest.get(slot);
        return newest != null && newest.source() == Source.PUSHED;
    }

    private static void keepOrder(ShardState state, int slot) {
        if (state.pushNumbers.isWaiting(slot)) {
            Pushes.show(state, slot);
        }
        ReadingOrder.undate(state, slot);
        Pushes.forgetIfMisdated(state, slot, state.time.getWallMs());
    }

    /** Whether it has a reading whose date counts for nothing. */
    public static boolean isUndated(ShardState state, int slot) {
        return state.table.seq(slot) != 0 && state.contents.forecaster().lastReadMillis(slot) == Long.MIN_VALUE;
    }

    private static boolean restsOnReading(ShardState state, int slot) {
        SensorTable table = state.table;
        long readMillis = state.contents.forecaster().lastReadMillis(slot);
        if (state.pushNumbers.isWaiting(slot)) {
            return true;
        }
        return readMillis != Long.MIN_VALUE
                && (table.seq(slot) == 0
                        ? state.modelVersions.get(slot) == 0
                        : readMillis <= table.takenAtMillis(slot));
    }
}
