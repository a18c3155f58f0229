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
 */
final class DateWatch implements GatewayWitnesses.Steps {
    /** More than civil time slews between two looks. */
    private static final long SLEW_MILLIS = 10;

    private final ServerClock clock;
    /** The furthest that civil time has led the monotonic clock while it dated words, less what it may have slewed since. */
    private long datedLeadMillis = Long.MIN_VALUE;

    /** The latest date that earlier leaders gave. */
    private final long inheritedMillis;

    private final GatewayWitnesses gateways;

    /** What has been found, and is not yet known to be in the log. */
    private final Contacts.Builder unsaved = Contacts.newBuilder();

    private OptionalLong knownGreatLossNanos = OptionalLong.empty();
    private boolean witnessedStepBack;
    private OptionalLong knownLossNanos = OptionalLong.empty();

    DateWatch(ServerClock clock, ShardState state) {
        this.clock = clock;
        this.inheritedMillis = Misdating.latestMillis(state);
        this.gateways = new GatewayWitnesses(clock, state, this);
    }

    GatewayWitnesses gateways() {
        return gateways;
    }

    @Override
    public void back(boolean small) {
        witnessedStepBack = true;
        undate(small);
    }

    @Override
    public void forward(long mostMillis) {
        unsaved.setGainedMs(unsaved.getGainedMs() + mostMillis);
    }

    /** Call it about once a second. Says whether it found that dates must be dropped. */
    boolean look(ShardState state) {
        boolean lostTrack = findsLossOfTrack(leadMillis());
        OptionalLong greatLossNanos = clock.lostMuchNanos();
        boolean great = findsStepBack(state) || (lostTrack && !greatLossNanos.equals(knownGreatLossNanos));
        if (lostTrack) {
            knownGreatLossNanos = greatLossNanos;
        }
        if (great || lostTrack) {
            undate(!great);
            gateways.forgetReadings();
        }
        boolean found = great || lostTrack || witnessedStepBack;
        witnessedStepBack = false;
        return found;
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
        entry.mergeFrom(unsaved.build()).addAllGatewayClocks(gateways.takeUnlogged());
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
        return wentBack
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
