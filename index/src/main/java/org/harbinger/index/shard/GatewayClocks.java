package org.harbinger.index.shard;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.harbinger.core.search.EvidenceAge;
import org.harbinger.index.shard.wire.GatewayClock;

/**
 * What the log says of each gateway's clocks. If its wall clock differs from the cluster's, either may be the one that pushes are dated by.
 * Replicas must agree on all of this, so a change needs a new cluster version. See journal/gateways-as-witnesses.md.
 */
public final class GatewayClocks {
    /** A lead is logged again once it has changed by more than this. */
    public static final long LEAD_STEP_MILLIS = 50;

    private static final int MOST_KEPT = 1_000;

    private GatewayClocks() {}

    /** The default if there is none. */
    public static GatewayClock of(ShardState state, String gateway) {
        for (GatewayClock clock : state.time.getGatewayClocksList()) {
            if (clock.getGateway().equals(gateway)) {
                return clock;
            }
        }
        return GatewayClock.getDefaultInstance();
    }

    /** The most by which the wall clock of a sensor's gateway is ahead of the cluster's, or behind if negative. */
    static long leadMillis(ShardState state, int slot) {
        long loggedMillis = of(state, state.table.gatewayId(slot)).getLeadMs();
        return loggedMillis + Long.signum(loggedMillis) * LEAD_STEP_MILLIS;
    }

    /** Whether a lead is small enough to go into the interval of every read and report. */
    static boolean isSmall(long leadMillis) {
        return Math.abs(leadMillis) <= EvidenceAge.SKEW_MILLIS;
    }

    static void log(ShardState state, GatewayClock now) {
        GatewayClock before = of(state, now.getGateway());
        List<GatewayClock> all = new ArrayList<>(state.time.getGatewayClocksList());
        all.remove(before);
        all.add(now);
        set(state, all.subList(Math.max(0, all.size() - MOST_KEPT), all.size()));
        long leadMillis = before.getLeadMs() + LEAD_STEP_MILLIS;
        boolean caughtUp = before.getLeadMs() - now.getLeadMs() > ReadingOrder.MOST_CLOCK_ERROR_MILLIS;
        if (caughtUp && leadMillis > EvidenceAge.SKEW_MILLIS) {
            IntStream.range(0, state.table.slots())
                    .filter(slot -> state.table.isLive(slot) && state.table.gatewayId(slot).equals(now.getGateway()))
                    .forEach(slot -> ReadingOrder.allowForGain(state, slot, leadMillis));
        }
    }

    /** The shard has allowed for a step of the cluster's time, which no gateway must show again. */
    static void noteStep(ShardState state) {
        set(state, state.time.getGatewayClocksList().stream().map(clock -> clock.toBuilder().clearBootId().build()).toList());
    }

    private static void set(ShardState state, List<GatewayClock> all) {
        state.time = state.time.toBuilder().clearGatewayClocks().addAllGatewayClocks(all).build();
    }
}
