package org.harbinger.index.probe;

import java.util.OptionalLong;
import org.harbinger.core.search.EvidenceAge;
import org.harbinger.index.shard.Misdating;
import org.harbinger.index.shard.ShardState;
import org.harbinger.index.shard.wire.GatewayClock;
import org.harbinger.index.time.ServerClock;
import org.harbinger.protocol.wire.Report;
import org.jspecify.annotations.Nullable;

/**
 * Tells a leader when its shard's dates would make evidence too young: they are from a clock that was ahead, another server's or its
 * own before it went back, or its own may have missed a suspend.
 *
 * <p>A reboot leaves servers no record of the time that has passed. A gateway that stayed up has one, in its monotonic clock.
 */
final class DateWatch {
    /** More than civil time slews between two looks. */
    private static final long SLEW_MILLIS = 10;

    /** A server that has held the shard for longer has kept time itself, so a faulty gateway cannot cost the shard its dates. */
    private static final long JUST_STARTED_NANOS = 900_000_000_000L;

    private final ServerClock clock;
    /** The furthest that civil time has led the monotonic clock while it dated words, less what it may have slewed since. */
    private long datedLeadMillis = Long.MIN_VALUE;

    /** The latest date that earlier leaders gave. */
    private final long inheritedMillis;

    private final long inheritedUndatedMillis;

    /** What an earlier leader logged, until that gateway has been heard. */
    private @Nullable GatewayClock witness;

    private boolean witnessedStepBack;
    private OptionalLong knownLossNanos = OptionalLong.empty();

    DateWatch(ServerClock clock, ShardState state) {
        this.clock = clock;
        this.inheritedMillis = Misdating.latestMillis(state);
        this.inheritedUndatedMillis = state.time().getUndatedAtMs();
        boolean justStarted = clock.monotonicNanos() - state.heldSinceNanos() < JUST_STARTED_NANOS;
        this.witness =
                justStarted && state.time().hasGatewayClock() ? state.time().getGatewayClock() : null;
    }

    /** Any delay makes the cluster's time seem to have advanced further, so none can raise a false alarm. */
    void hear(Report report, long arrivedMillis) {
        GatewayClock logged = witness;
        if (logged != null && logged.getBootId() == report.getBootId() && clock.isCompared()) {
            witness = null;
            double passedMillis = ((double) report.getClockMs() - (double) logged.getClockMs()) * (1 - Transit.DRIFT);
            witnessedStepBack = (double) (arrivedMillis - logged.getWallMs() + EvidenceAge.SKEW_MILLIS) < passedMillis;
        }
    }

    void noteDating() {
        datedLeadMillis = Math.max(datedLeadMillis, leadMillis());
    }

    /** Call it about once a second. */
    boolean findsWrongDates(ShardState state) {
        // Earlier leaders dated by this time, and pushes are accepted by it, so its step back spoils their dates too.
        if (clock.isCompared() && !clock.isInDoubt()) {
            noteDating();
        }
        long leadMillis = leadMillis();
        boolean wentBack = datedLeadMillis > leadMillis + EvidenceAge.SKEW_MILLIS;
        if (wentBack) {
            datedLeadMillis = Long.MIN_VALUE;
        } else if (datedLeadMillis > leadMillis) {
            datedLeadMillis = Math.max(leadMillis, datedLeadMillis - SLEW_MILLIS);
        }
        witnessedStepBack &= state.time().getUndatedAtMs() == inheritedUndatedMillis;
        boolean lostTrack = findsLossOfTrack(leadMillis);
        return wentBack
                || witnessedStepBack
                || lostTrack
                || missedStepBack(state)
                || (clock.isCompared() && Misdating.shows(state, clock.wallMillis()));
    }

    /** The cluster's time may have gone back while the shard had no leader, or one that was replaced before it could log that. */
    private boolean missedStepBack(ShardState state) {
        ServerClock.StepBack step = clock.stepBack();
        return step != null && Misdating.missed(state, step.sinceNanos(), step.sinceMillis(), clock.wallMillis());
    }

    /** The shard may have had no leader since an earlier loss. One that has dated an observation since then has dealt with it. */
    private boolean findsLossOfTrack(long leadMillis) {
        OptionalLong lossNanos = clock.lostTrackNanos();
        if (lossNanos.equals(knownLossNanos)) {
            return false;
        }
        knownLossNanos = lossNanos;
        long lossMillis = lossNanos.orElseThrow() / 1_000_000 + leadMillis;
        return clock.hasJustLostTrack()
                || (inheritedMillis != Long.MIN_VALUE && inheritedMillis <= lossMillis + EvidenceAge.SKEW_MILLIS);
    }

    private long leadMillis() {
        return clock.wallMillis() - clock.monotonicNanos() / 1_000_000;
    }
}
