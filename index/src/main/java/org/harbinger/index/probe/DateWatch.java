package org.harbinger.index.probe;

import java.util.OptionalLong;
import org.harbinger.core.search.EvidenceAge;
import org.harbinger.index.shard.Misdating;
import org.harbinger.index.shard.ShardState;
import org.harbinger.index.shard.wire.Contacts;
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

    /** A smaller gain is slewed, or is the difference between two leaders. */
    private static final long LEAST_STEP_MILLIS = 2_000;

    /** A gateway that is silent for so long gives way to another as the measure of gains. */
    private static final long PACER_SILENCE_NANOS = 30_000_000_000L;

    private final ServerClock clock;
    /** The furthest that civil time has led the monotonic clock while it dated words, less what it may have slewed since. */
    private long datedLeadMillis = Long.MIN_VALUE;

    /** The latest date that earlier leaders gave. */
    private final long inheritedMillis;

    private final long inheritedUndatedMillis;

    /** What an earlier leader logged, until that gateway has been heard. */
    private @Nullable GatewayClock witness;

    /** The last reading of the gateway's clock against which a step forward shows. */
    private GatewayClock pacer;

    private long pacerHeardNanos;

    /** What has been found, and is not yet known to be in the log. */
    private final Contacts.Builder unsaved = Contacts.newBuilder();

    private OptionalLong knownGreatLossNanos = OptionalLong.empty();
    private boolean witnessedStepBack;
    private OptionalLong knownLossNanos = OptionalLong.empty();

    DateWatch(ServerClock clock, ShardState state) {
        this.clock = clock;
        this.pacer = state.time().getGatewayClock();
        this.pacerHeardNanos = clock.monotonicNanos();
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

    /**
     * Looks for a step forward. Only a gain that no delay explains counts, and then at the most that it may be.
     *
     * @param now of a report that was made between its {@code wall_ms} and its {@code heard_ms}
     */
    void pace(GatewayClock now) {
        boolean same = pacer.getBootId() == now.getBootId();
        boolean hasPacer = pacer.getHeardMs() != 0;
        if (!clock.isCompared()
                || clock.isInDoubt()
                || now.getWallMs() > now.getHeardMs() + SLEW_MILLIS
                || (hasPacer && !same && clock.monotonicNanos() - pacerHeardNanos < PACER_SILENCE_NANOS)) {
            return;
        }
        double passedMillis = countedMillis(now) - countedMillis(pacer);
        double leastGainMillis = (double) (now.getWallMs() - pacer.getHeardMs()) - passedMillis * (1 + Transit.DRIFT);
        if (hasPacer && same && passedMillis >= 0 && leastGainMillis > LEAST_STEP_MILLIS) {
            long gainMillis = now.getHeardMs() - pacer.getWallMs() - (long) (passedMillis * (1 - Transit.DRIFT));
            unsaved.setGainedMs(unsaved.getGainedMs() + gainMillis);
        } else if (hasPacer && same && now.getHeardMs() - now.getWallMs() > LEAST_STEP_MILLIS) {
            return; // A step may lie between the request and this report, so the next must show it.
        }
        pacer = now;
        pacerHeardNanos = clock.monotonicNanos();
    }

    private static double countedMillis(GatewayClock reading) {
        return (double) reading.getClockMs() + (double) reading.getSleptMs();
    }

    /** Call it about once a second. Says whether it found that dates must be dropped. */
    boolean look(ShardState state) {
        OptionalLong lossNanos = clock.lostTrackNanos();
        OptionalLong greatLossNanos = clock.lostMuchNanos();
        boolean lostTrack = !lossNanos.equals(knownLossNanos) && spoilsDates(lossNanos.orElseThrow());
        boolean great = findsStepBack(state)
                || (!greatLossNanos.equals(knownGreatLossNanos) && spoilsDates(greatLossNanos.orElseThrow()));
        knownLossNanos = lossNanos;
        knownGreatLossNanos = greatLossNanos;
        if (great || lostTrack) {
            undate(!great);
        }
        return great || lostTrack;
    }

    private void undate(boolean sparesPushes) {
        unsaved.setSparesPushes(sparesPushes && (unsaved.getSparesPushes() || !unsaved.getUndates()))
                .setUndates(true);
    }

    boolean hasFindings() {
        return unsaved.getUndates() || unsaved.getGainedMs() != 0;
    }

    /** Moves what has been found into an entry. */
    void addFindingsTo(Contacts.Builder entry) {
        entry.mergeFrom(unsaved.build());
        unsaved.clear();
    }

    /** That entry may never reach the log. A step is seen only once, so the next entry must say it again. */
    void takeBack(Contacts.Builder entry) {
        if (entry.getUndates()) {
            undate(entry.getSparesPushes());
        }
        unsaved.setGainedMs(unsaved.getGainedMs() + entry.getGainedMs());
    }

    void noteDating() {
        datedLeadMillis = Math.max(datedLeadMillis, leadMillis());
    }

    private boolean findsStepBack(ShardState state) {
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
        return wentBack
                || witnessedStepBack
                || missedStepBack(state)
                || (clock.isCompared() && Misdating.shows(state, clock.wallMillis()));
    }

    /** The cluster's time may have gone back while the shard had no leader, or one that was replaced before it could log that. */
    private boolean missedStepBack(ShardState state) {
        ServerClock.StepBack step = clock.stepBack();
        return step != null && Misdating.missed(state, step.sinceNanos(), step.sinceMillis(), clock.wallMillis());
    }

    /** The shard may have had no leader since an earlier loss. One that has dated an observation since then has dealt with it. */
    private boolean spoilsDates(long lossNanos) {
        long lossMillis = lossNanos / 1_000_000 + leadMillis();
        return clock.isJustNow(lossNanos)
                || (inheritedMillis != Long.MIN_VALUE && inheritedMillis <= lossMillis + EvidenceAge.SKEW_MILLIS);
    }

    private long leadMillis() {
        return clock.wallMillis() - clock.monotonicNanos() / 1_000_000;
    }
}
