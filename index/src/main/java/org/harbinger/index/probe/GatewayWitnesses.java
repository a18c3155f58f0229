package org.harbinger.index.probe;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.harbinger.core.search.EvidenceAge;
import org.harbinger.index.shard.GatewayClocks;
import org.harbinger.index.shard.ShardState;
import org.harbinger.index.shard.wire.GatewayClock;
import org.harbinger.index.time.ServerClock;
import org.harbinger.protocol.wire.Report;

/**
 * Holds a leader's time to its gateways' clocks. A reboot or a suspend leaves servers no sure record of the time that has passed, and
 * none of them can see an error that most share. For the group's loop. See journal/gateways-as-witnesses.md.
 */
final class GatewayWitnesses {
    /** A server that has held the shard for longer has kept time itself, so a faulty gateway cannot cost the shard its dates. */
    private static final long JUST_STARTED_NANOS = 900_000_000_000L;

    /** A smaller step is slewed, or is the difference between two leaders. */
    private static final long LEAST_STEP_MILLIS = 2_000;

    /** Clocks under NTP differ by less. */
    private static final long NOISE_MILLIS = 10;

    /** Drift hides a step of 0.2 s from a reading of this age. */
    private static final long LOG_PERIOD_MILLIS = 60_000;

    /** Far beyond any date, and safe to add to. */
    private static final long LATEST_MILLIS = 1L << 52;

    /** Hears of each step of the cluster's time once. */
    interface Steps {
        void back(boolean small);

        void forward(long mostMillis);
    }

    private final ServerClock clock;
    private final Steps steps;
    private final long lastLeaderAheadMillis;
    private final Map<String, Long> quickestTripMillis = new HashMap<>();
    private final Map<String, GatewayClock> last = new HashMap<>();
    /** Readings from before this server started or its clock leapt. Each may show a step back, once. */
    private final Map<String, GatewayClock> beforeGap = new HashMap<>();

    private final Map<String, GatewayClock> unlogged = new LinkedHashMap<>();
    private long sleptMillis;

    GatewayWitnesses(ServerClock clock, ShardState state, Steps steps) {
        this.clock = clock;
        this.steps = steps;
        this.lastLeaderAheadMillis = state.time().getClockError().getAheadMs();
        state.time().getGatewayClocksList().stream()
                .filter(logged -> logged.getBootId() != 0)
                .forEach(logged -> last.put(logged.getGateway(), logged));
        if (clock.monotonicNanos() - state.heldSinceNanos() < JUST_STARTED_NANOS) {
            beforeGap.putAll(last);
        }
    }

    /** The link must have heard the report. */
    void hear(ShardState state, GatewayLink link, Report report, long arrivedMillis) {
        OptionalLong asked = link.askedWallMillis(report);
        if (asked.isEmpty() || asked.getAsLong() > arrivedMillis + NOISE_MILLIS || !clock.isCompared() || clock.isInDoubt()) {
            return;
        }
        if (sleptMillis != clock.sleptMillis()) {
            sleptMillis = clock.sleptMillis();
            beforeGap.putAll(last);
        }
        long tripMillis = Math.max(0, arrivedMillis - asked.getAsLong());
        long quickestMillis = quickestTripMillis.merge(link.id(), tripMillis, Math::min);
        GatewayClock now = GatewayClock.newBuilder()
                .setGateway(link.id())
                .setBootId(report.getBootId())
                .setClockMs(report.getClockMs())
                .setSleptMs(report.getSleptMs())
                .setWallMs(asked.getAsLong())
                .setHeardMs(arrivedMillis)
                .setLeadMs(leadMillis(report, arrivedMillis - link.delayMillis(report, arrivedMillis), quickestMillis))
                .build();
        if (findsStepBack(now) || findsStepForward(now)) {
            forgetReadings();
        } else if (tripMillis > LEAST_STEP_MILLIS && last.containsKey(link.id())) {
            return; // A step may lie between the request and this report, so the next must show it.
        }
        beforeGap.remove(link.id());
        last.put(link.id(), now);
        GatewayClock logged = GatewayClocks.of(state, link.id());
        if (logged.getBootId() != now.getBootId()
                || Math.abs(now.getLeadMs() - logged.getLeadMs()) > GatewayClocks.LEAD_STEP_MILLIS
                || Math.abs(arrivedMillis - logged.getHeardMs()) > LOG_PERIOD_MILLIS) {
            unlogged.put(link.id(), now);
        }
    }

    /** A step has been found, which no other gateway must show again. */
    void forgetReadings() {
        last.clear();
        beforeGap.clear();
        unlogged.clear();
    }

    /** For the next entry. If that is lost, the next reports bring them again. */
    List<GatewayClock> takeUnlogged() {
        List<GatewayClock> all = List.copyOf(unlogged.values());
        unlogged.clear();
        return all;
    }

    /** @param madeMillis a time by which the report was made, and at most a round trip after that */
    private static long leadMillis(Report report, long madeMillis, long tripMillis) {
        long leastMillis = report.getWallMs() - madeMillis;
        boolean differs = leastMillis > NOISE_MILLIS || leastMillis + tripMillis < -NOISE_MILLIS;
        return differs && 0 < report.getWallMs() && report.getWallMs() < LATEST_MILLIS ? leastMillis : 0;
    }

    /** Any delay makes the cluster's time seem to have advanced further, so none can raise a false alarm. */
    private boolean findsStepBack(GatewayClock now) {
        GatewayClock before = beforeGap.get(now.getGateway());
        if (before == null) {
            return false;
        }
        if (before.getBootId() != now.getBootId()) {
            boolean found = clock.isUnproven() && now.getLeadMs() - before.getLeadMs() > EvidenceAge.SKEW_MILLIS;
            if (found) {
                steps.back(false);
            }
            return found;
        }
        // What a gateway takes for its own suspend may be a step of its wall clock.
        double passedMillis = awakeMillis(now) - awakeMillis(before);
        double leastMillis = passedMillis * (1 - Transit.DRIFT) - (double) (now.getHeardMs() - before.getWallMs());
        double mostMillis = (countedMillis(now) - countedMillis(before)) * (1 + Transit.DRIFT) - (double) (now.getWallMs() - before.getHeardMs());
        boolean found = leastMillis > (double) (LEAST_STEP_MILLIS + lastLeaderAheadMillis + clock.error().getBehindMs());
        if (found) {
            steps.back(mostMillis <= EvidenceAge.SKEW_MILLIS);
        }
        return found;
    }

    /** Only a gain that no delay explains counts, and then at the most that it may be. */
    private boolean findsStepForward(GatewayClock now) {
        GatewayClock before = last.get(now.getGateway());
        if (before == null || before.getBootId() != now.getBootId()) {
            return false;
        }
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
