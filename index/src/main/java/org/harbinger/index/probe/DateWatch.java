package org.harbinger.index.probe;

import java.util.OptionalLong;
import org.harbinger.core.search.EvidenceAge;
import org.harbinger.index.shard.Misdating;
import org.harbinger.index.shard.ShardState;
import org.harbinger.index.shard.wire.ClockError;
import org.harbinger.index.shard.wire.Contacts;
import org.harbinger.index.shard.wire.GatewayClock;
import org.harbinger.index.time.ServerClock;
import org.harbinger.protocol.wire.Report;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells a leader when its shard's dates would make evidence too young: they are from a clock that was ahead, another server's or its
 * own before it went back, or its own may have missed a suspend.
 *
 * <p>Where no server can see the error, gateways may: see {@link StepWitnesses} and {@link WallWitnesses}.
 */
final class DateWatch implements StepWitnesses.Steps {
    private static final Logger LOG = LoggerFactory.getLogger(DateWatch.class);

    /** More than civil time slews between two looks. */
    private static final long SLEW_MILLIS = 10;

    /** A server that has held the shard for longer has kept time itself, so a faulty gateway cannot cost the shard its dates. */
    private static final long JUST_STARTED_NANOS = 900_000_000_000L;

    /** A change of civil time's lead between two tasks, or of the gateways' lead, that is worth acting on. */
    private static final long LEAP_MILLIS = 1_000;

    private final ServerClock clock;
    private final GatewayLinks links;
    private final StepWitnesses steps;
    private final WallWitnesses walls;
    /** The furthest that civil time has led the monotonic clock while it dated words, less what it may have slewed since. */
    private long datedLeadMillis = Long.MIN_VALUE;

    /** The latest date that earlier leaders gave. */
    private final long inheritedMillis;

    /** The gateways' lead: an earlier leader's figure, until this one has its own. */
    private long gatewaysAheadMillis;

    private long offeredAheadMillis;
    private boolean mayHaveRebooted;
    private long lastLeadMillis;
    private long lastSleptMillis;
    private boolean leapt;
    /** A report that answers no later request may be from before the last leap. */
    private long leapNonce;

    /** What has been found, and is not yet known to be in the log. */
    private final Contacts.Builder unsaved = Contacts.newBuilder();

    private OptionalLong knownGreatLossNanos = OptionalLong.empty();
    private boolean witnessedStepBack;
    private OptionalLong knownLossNanos = OptionalLong.empty();

    DateWatch(ServerClock clock, ShardState state, GatewayLinks links) {
        this.clock = clock;
        this.links = links;
        this.inheritedMillis = Misdating.latestMillis(state);
        boolean justStarted = clock.monotonicNanos() - state.heldSinceNanos() < JUST_STARTED_NANOS;
        this.steps = new StepWitnesses(clock, state.time(), justStarted, this);
        this.walls = new WallWitnesses(state.time().getGatewayClocksList());
        this.mayHaveRebooted = justStarted;
        this.gatewaysAheadMillis = state.time().getClockError().getGatewaysAheadMs();
        this.offeredAheadMillis = gatewaysAheadMillis;
        this.lastLeadMillis = leadMillis();
        this.lastSleptMillis = clock.sleptMillis();
    }

    /** Call it before any report is heard in a task. After a leap of the clock, it asks every gateway as soon as the time is known. */
    void noteAnyLeap() {
        long leadMillis = leadMillis();
        long sleptMillis = clock.sleptMillis();
        if (Math.abs(leadMillis - lastLeadMillis) > LEAP_MILLIS || sleptMillis - lastSleptMillis > LEAP_MILLIS) {
            steps.noteGap();
            walls.forget();
            leapt = true;
            leapNonce = links.lastNonce();
        }
        lastLeadMillis = leadMillis;
        lastSleptMillis = sleptMillis;
        if (leapt && knowsTime()) {
            leapt = false;
            links.askAll(monotonicMillis());
        }
    }

    /** The report was made between these two times. */
    void hear(Report report, long askedMillis, long arrivedMillis) {
        if (!knowsTime() || report.getNonce() <= leapNonce || askedMillis > arrivedMillis + SLEW_MILLIS) {
            return;
        }
        GatewayClock reading = GatewayClock.newBuilder()
                .setGateway(report.getGateway())
                .setBootId(report.getBootId())
                .setClockMs(report.getClockMs())
                .setSleptMs(report.getSleptMs())
                .setWallMs(askedMillis)
                .setHeardMs(arrivedMillis)
                .build();
        boolean isNew = walls.hear(reading, report.getWallMs(), monotonicMillis());
        steps.hear(reading.toBuilder()
                .setWallAgreed(walls.agrees(report.getGateway()))
                .build());
        if (isNew) {
            weighWalls();
        }
    }

    /** Takes the gateways' lead. If they dissent, more of them are asked first. */
    private void weighWalls() {
        long nowMillis = monotonicMillis();
        if (!walls.hasAny(nowMillis) || (walls.dissent() && !links.consultBystanders(nowMillis))) {
            return;
        }
        long aheadMillis = walls.aheadMillis();
        if (mayHaveRebooted && clock.isUnproven() && !steps.isSettled() && walls.haveGained()) {
            steps.forget();
            back(false);
        } else if (gatewaysAheadMillis > EvidenceAge.SKEW_MILLIS && aheadMillis < gatewaysAheadMillis - LEAP_MILLIS) {
            forward(gatewaysAheadMillis + LEAP_MILLIS);
        }
        if (Math.abs(aheadMillis) > LEAP_MILLIS && Math.abs(aheadMillis - gatewaysAheadMillis) > LEAP_MILLIS) {
            LOG.warn(
                    "Most gateways' clocks are {} s {} this server's, so pushes near a read may leave their sensors unchecked."
                            + " Check NTP on each server and gateway.",
                    Math.abs(aheadMillis) / 1000,
                    aheadMillis > 0 ? "ahead of" : "behind");
        }
        mayHaveRebooted = false;
        gatewaysAheadMillis = aheadMillis;
    }

    @Override
    public void back(boolean small) {
        witnessedStepBack = true;
        datedLeadMillis = Long.MIN_VALUE;
        undate(small);
    }

    @Override
    public void forward(long mostMillis) {
        unsaved.setGainedMs(unsaved.getGainedMs() + mostMillis);
    }

    /** For the next entry. */
    ClockError clockError() {
        offeredAheadMillis = gatewaysAheadMillis;
        ClockError error = clock.error();
        return gatewaysAheadMillis == 0
                ? error
                : error.toBuilder().setGatewaysAheadMs(gatewaysAheadMillis).build();
    }

    /** Call it about once a second. Says whether it found that dates must be dropped. */
    boolean look(ShardState state) {
        if (knowsTime()) {
            weighWalls();
        }
        OptionalLong lossNanos = clock.lostTrackNanos();
        OptionalLong greatLossNanos = clock.lostMuchNanos();
        boolean lostTrack = !lossNanos.equals(knownLossNanos) && spoilsDates(lossNanos.orElseThrow());
        boolean great = findsStepBack(state)
                || (!greatLossNanos.equals(knownGreatLossNanos) && spoilsDates(greatLossNanos.orElseThrow()));
        knownLossNanos = lossNanos;
        knownGreatLossNanos = greatLossNanos;
        if (great) {
            steps.forget();
        }
        if (great || lostTrack) {
            undate(!great);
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
        return unsaved.getUndates()
                || unsaved.getGainedMs() != 0
                || Math.abs(gatewaysAheadMillis - offeredAheadMillis) > LEAP_MILLIS;
    }

    /** Moves what has been found into an entry. */
    void addFindingsTo(Contacts.Builder entry) {
        entry.mergeFrom(unsaved.build()).addAllGatewayClocks(steps.takeUnlogged());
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
        if (knowsTime()) {
            noteDating();
        }
        long leadMillis = leadMillis();
        boolean wentBack = datedLeadMillis > leadMillis + EvidenceAge.SKEW_MILLIS;
        if (wentBack) {
            datedLeadMillis = Long.MIN_VALUE;
        } else if (datedLeadMillis > leadMillis) {
            datedLeadMillis = Math.max(leadMillis, datedLeadMillis - SLEW_MILLIS);
        }
        return wentBack || missedStepBack(state) || (clock.isCompared() && Misdating.shows(state, clock.wallMillis()));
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

    private boolean knowsTime() {
        return clock.isCompared() && !clock.isInDoubt();
    }

    private long monotonicMillis() {
        return Math.floorDiv(clock.monotonicNanos(), 1_000_000);
    }

    private long leadMillis() {
        return clock.wallMillis() - clock.monotonicNanos() / 1_000_000;
    }
}
