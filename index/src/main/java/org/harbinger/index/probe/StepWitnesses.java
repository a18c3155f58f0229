package org.harbinger.index.probe;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.harbinger.core.search.EvidenceAge;
import org.harbinger.index.shard.Misdating;
import org.harbinger.index.shard.wire.GatewayClock;
import org.harbinger.index.shard.wire.ShardTime;
import org.harbinger.index.time.ServerClock;

/**
 * Finds steps of the cluster's time by gateways' monotonic clocks. A reboot or a suspend leaves servers no sure record of the time that
 * has passed, but a gateway that stayed up has one.
 *
 * <p>A gateway is believed only across a gap in the leader's own record: a change of leader, or a leap of its clock. So one that counts
 * wrongly can do nothing in between. For the group's loop. See journal/gateways-as-witnesses.md.
 */
final class StepWitnesses {
    /** A smaller step is slewed, or is the difference between two leaders. */
    private static final long LEAST_STEP_MILLIS = 2_000;

    /** Drift hides a step of 0.2 s from a reading of this age. */
    private static final long LOG_PERIOD_MILLIS = 60_000;

    /** A clock that is being put right may run this much too fast. A server that has kept time itself allows for that. */
    private static final double FASTEST_SLEW = 0.1;

    /** Hears of each step once. */
    interface Steps {
        void back(boolean small);

        void forward(long mostMillis);
    }

    private final ServerClock clock;
    private final Steps steps;
    private final long lastLeaderAheadMillis;
    private final Map<String, GatewayClock> sinceGap = new HashMap<>();
    private final Map<String, GatewayClock> beforeGap = new HashMap<>();
    private final Map<String, GatewayClock> offered = new HashMap<>();
    private final Map<String, GatewayClock> unlogged = new LinkedHashMap<>();
    private boolean mayHaveLostTime;
    /** Whether nothing but a gateway could show a small step. Any other is allowed for, or no greater than clocks may differ. */
    private boolean seeksSmallSteps;

    private boolean settled;

    /** @param justStarted a server that has held the shard for longer, and whose clock has not leapt, has kept time itself */
    StepWitnesses(ServerClock clock, ShardTime logged, boolean justStarted, Steps steps) {
        this.clock = clock;
        this.steps = steps;
        this.lastLeaderAheadMillis = logged.getClockError().getAheadMs();
        this.mayHaveLostTime = justStarted || clock.sleptMillis() >= LEAST_STEP_MILLIS;
        this.seeksSmallSteps = justStarted;
        logged.getGatewayClocksList().forEach(reading -> beforeGap.put(reading.getGateway(), reading));
    }

    /** The leader's clock has leapt. */
    void noteGap() {
        sinceGap.forEach(beforeGap::putIfAbsent);
        sinceGap.clear();
        mayHaveLostTime = true;
        seeksSmallSteps = false;
    }

    void hear(GatewayClock now) {
        String gateway = now.getGateway();
        GatewayClock before = beforeGap.get(gateway);
        boolean comparable = before != null && before.getBootId() == now.getBootId();
        if (before != null && comparable && (findsStepBack(before, now) || findsStepForward(before, now))) {
            forget();
        } else if (comparable && now.getHeardMs() - now.getWallMs() > LEAST_STEP_MILLIS) {
            return; // A step may lie between the request and this report, so the next must show it.
        }
        beforeGap.remove(gateway);
        sinceGap.put(gateway, now);
        GatewayClock last = offered.get(gateway);
        if (last == null
                || last.getBootId() != now.getBootId()
                || Math.abs(now.getHeardMs() - last.getHeardMs()) > LOG_PERIOD_MILLIS) {
            unlogged.put(gateway, now);
        }
    }

    /** Whether a step has been found, or a gateway has shown that the time went back by no more than clocks may differ. */
    boolean isSettled() {
        return settled;
    }

    /** A step has been found, which no gateway must show again. */
    void forget() {
        settled = true;
        List.of(sinceGap, beforeGap, offered, unlogged).forEach(Map::clear);
    }

    /** For the next entry. */
    List<GatewayClock> takeUnlogged() {
        List<GatewayClock> taken =
                unlogged.values().stream().limit(Misdating.MOST_WITNESSES).toList();
        offered.putAll(unlogged);
        unlogged.clear();
        return taken;
    }

    /** Any delay makes the cluster's time seem to have advanced further, so none can raise a false alarm. */
    private boolean findsStepBack(GatewayClock before, GatewayClock now) {
        // What a gateway takes for its own suspend may be a step of its wall clock.
        double awakeMillis = awakeMillis(now) - awakeMillis(before);
        double drift = clock.hasKeptTimeFor(awakeMillis) ? FASTEST_SLEW : Transit.DRIFT;
        double leastMillis = awakeMillis * (1 - drift) - (double) (now.getHeardMs() - before.getWallMs());
        double mostMillis = (countedMillis(now) - countedMillis(before)) * (1 + Transit.DRIFT)
                - (double) (now.getWallMs() - before.getHeardMs());
        boolean small = mostMillis <= EvidenceAge.SKEW_MILLIS;
        long knownMillis = !seeksSmallSteps || clock.lostTrackNanos().isPresent()
                ? EvidenceAge.SKEW_MILLIS
                : Math.min(
                        EvidenceAge.SKEW_MILLIS,
                        LEAST_STEP_MILLIS
                                + lastLeaderAheadMillis
                                + clock.error().getBehindMs());
        settled |= small;
        boolean found = mayHaveLostTime && leastMillis > (double) knownMillis;
        if (found) {
            steps.back(small);
        }
        return found;
    }

    /** Only a gain that no delay explains counts, and then at the most that it may be. */
    private boolean findsStepForward(GatewayClock before, GatewayClock now) {
        double passedMillis = countedMillis(now) - countedMillis(before);
        double leastMillis = (double) (now.getWallMs() - before.getHeardMs()) - passedMillis * (1 + Transit.DRIFT);
        boolean found = passedMillis >= 0 && leastMillis > LEAST_STEP_MILLIS;
        if (found) {
            steps.forward(now.getHeardMs() - before.getWallMs() - (long) (passedMillis * (1 - Transit.DRIFT)));
        }
        return found;
    }

    private static double awakeMillis(GatewayClock reading) {
        return (double) reading.getClockMs() - (double) reading.getSleptMs();
    }

    private static double countedMillis(GatewayClock reading) {
        return (double) reading.getClockMs() + (double) reading.getSleptMs();
    }
}
