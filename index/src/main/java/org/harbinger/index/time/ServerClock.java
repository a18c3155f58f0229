package org.harbinger.index.time;

import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.harbinger.api.SuspendWatch;
import org.harbinger.cluster.Rpc;
import org.harbinger.core.search.EvidenceAge;
import org.harbinger.index.calls.Service;
import org.harbinger.index.shard.wire.ClockError;
import org.harbinger.index.time.Agreement.Choice;
import org.harbinger.index.time.Agreement.Vote;
import org.harbinger.index.time.wire.Times;
import org.harbinger.runtime.Clock;
import org.harbinger.runtime.Host;
import org.harbinger.runtime.Loop;
import org.harbinger.runtime.SteadyClock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A server's clocks. Its civil time ignores a jump of the wall clock, but follows a suspend. Thread-safe.
 *
 * <p>One machine cannot tell the two apart, and a step back can hide any part of a suspend. So when its wall clock leaps, civil
 * time is <em>in doubt</em> until other servers have said which time they keep. Meanwhile the leap is taken for a suspend, and
 * nothing may be dated or aged by it.
 *
 * <p>A wall clock that is wrong from the start never leaps. So it asks all the time, and its own time gives way to an {@link
 * Agreement} of the others. Its own time {@linkplain CarriedTime outlasts a restart}, but not a reboot. Times are kept as
 * their lead over the monotonic clock.
 */
public final class ServerClock implements Clock {
    private static final Logger LOG = LoggerFactory.getLogger(ServerClock.class);
    private static final long LOOK_PERIOD_NANOS = 200_000_000;
    private static final long ASK_PERIOD_MILLIS = 2_000;
    private static final long LOST_TRACK_NANOS = 5_000_000_000L;
    /** Two looks and a little, and less than a server takes to restart. */
    private static final long BORROW_MILLIS = 500;

    /** How long servers that have started together wait for those that could settle the time, before they guess. */
    private static final long MAJORITY_WAIT_MILLIS = 60_000;

    /**
     * @param own its own time when that was last judged
     * @param sleptMillis the part of the suspends' length that is no longer in doubt
     * @param wallLeadMillis the wall clock's, before the rest
     * @param mayBeBehind see time.proto
     */
    private record Judged(Choice time, Vote own, long sleptMillis, long wallLeadMillis, boolean mayBeBehind) {}

    /** The time that most servers keep has gone back since this moment. The second figure is the moment by the new time. */
    public record StepBack(long sinceNanos, long sinceMillis) {}

    private final Clock system;
    private final Loop loop;
    private final Witnesses witnesses;
    private final SteadyClock steady;
    private final CarriedTime carried;
    private final SavedStanding savedStanding;
    private final SuspendWatch suspends;
    private final long startedMillis;
    private volatile Judged judged;
    private volatile OptionalLong lostTrackNanos = OptionalLong.empty();
    private volatile long lostTracks;
    private volatile OptionalLong lostMuchNanos = OptionalLong.empty();
    private volatile ClockError error = ClockError.getDefaultInstance();
    private volatile long toMiddleMillis;
    private volatile boolean compared;
    /** The servers that it has heard cannot say which time is true. */
    private volatile boolean waiting;

    private volatile boolean firstAnswerAgreed;
    private volatile boolean leadsAlone;
    private volatile boolean disputed;
    private volatile @Nullable StepBack stepBack;
    /** While it goes by another server's time that has no majority: when that server must have been heard again. */
    private volatile OptionalLong borrowedUntilMillis = OptionalLong.empty();

    // Only for the loop.
    private int round;
    private boolean asking;
    private long askedMillis;
    private long sleptWhenAskedMillis;
    private boolean unanswered = true;
    private boolean everAnswered;
    private boolean goesByOthers;
    private long agreedLeadMillis = Long.MIN_VALUE;
    private long agreedAtMillis;
    private long waitEndsMillis = Long.MAX_VALUE;

    public ServerClock(Host host, Rpc rpc) {
        this.system = host.clock();
        this.startedMillis = monotonicMillis();
        this.loop = host.networkLoop();
        this.witnesses = new Witnesses(rpc, loop, this::monotonicMillis, host.newRandom());
        this.steady = new SteadyClock(system);
        this.carried = new CarriedTime(host, steady);
        this.suspends = new SuspendWatch(system::monotonicNanos, system::wallMillis);
        this.savedStanding = new SavedStanding(host);
        Vote own = new Vote(leadOf(steady), savedStanding.atStart(carried.isUnbroken()));
        this.judged = new Judged(new Choice(own.lead(), false), own, 0, leadOf(system), false);
        rpc.register(Service.CIVIL_TIME.number(), (_, _) -> CompletableFuture.completedFuture(times().toByteString()));
        // A replica may catch up and answer well before the first of the regular looks.
        loop.execute(this::look);
        loop.repeat(LOOK_PERIOD_NANOS, this::look);
    }

    @Override
    public long monotonicNanos() {
        return system.monotonicNanos();
    }

    @Override
    public long wallMillis() {
        Judged known = judged;
        long ownMillis = steady.wallMillis();
        long chosenMillis = monotonicMillis() + known.time.lead();
        return (Agreement.isNear(ownMillis, chosenMillis) ? ownMillis : chosenMillis) + doubtedMillis(known);
    }

    /** See {@link SuspendWatch#expiredThroughNanos}. Judge every verification by it. */
    public long expiredThroughNanos() {
        return suspends.expiredThroughNanos();
    }

    /** See {@link SuspendWatch#sleptMillis}. */
    public long sleptMillis() {
        return suspends.sleptMillis();
    }

    /** Whether most servers keep its time, or did when they last answered. A lone server's time never is. */
    public boolean isConfirmed() {
        return judged.time.confirmed();
    }

    /** Whether nothing may be dated yet. */
    public boolean isInDoubt() {
        return waiting || hasUnjudgedLeap();
    }

    /** Whether its time includes a suspend that may not have happened. That ends as soon as any other server answers. */
    public boolean hasUnjudgedLeap() {
        return doubtedMillis(judged) > 0;
    }

    /**
     * A server that has just started gives none until another has confirmed its time, or all have had their say. Nor does one that
     * has taken its time from a server which has since fallen silent, and may be back with a better clock.
     */
    @Override
    public boolean givesAges() {
        OptionalLong borrowed = borrowedUntilMillis;
        return (compared || firstAnswerAgreed)
                && !isInDoubt()
                && !hasJustLostTrack()
                && (borrowed.isEmpty() || monotonicMillis() < borrowed.getAsLong());
    }

    /** Whether it has yet to hear the other servers, or they keep different times, of which none has a majority. */
    public boolean isDisputed() {
        return disputed || !(compared || firstAnswerAgreed);
    }

    /** Whether it goes by its own time, and has counted that without a reboot or a leap for so long, or since before its start. */
    public boolean hasKeptTimeFor(double millis) {
        return (carried.isUnbroken() || (double) (monotonicMillis() - startedMillis) > millis)
                && sleptMillis() < Agreement.APART_MILLIS
                && Agreement.isNear(leadOf(steady), judged.time.lead());
    }

    /** Whether its time rests on wall clocks that have been through a reboot, and no majority of several servers keeps it. */
    public boolean isUnproven() {
        return !judged.time.confirmed() && !carried.isUnbroken();
    }

    /** The last one that this process has seen. */
    public @Nullable StepBack stepBack() {
        return stepBack;
    }

    /**
     * Whether its wall clock has just stepped back with nobody to say what suspend that hid, or another server's has with no majority
     * to say which time is true. Earlier dates are then of no use, and this lasts long enough for leaders to drop them.
     */
    public boolean hasJustLostTrack() {
        OptionalLong lost = lostTrackNanos;
        return lost.isPresent() && isJustNow(lost.getAsLong());
    }

    /** Whether a loss of track at this moment would still last. */
    public boolean isJustNow(long lossNanos) {
        return system.monotonicNanos() - lossNanos < LOST_TRACK_NANOS;
    }

    /** When that last happened, on the monotonic clock. */
    public OptionalLong lostTrackNanos() {
        return lostTrackNanos;
    }

    /** The same, leaving out steps of its own wall clock that are no greater than a push's time may be off. */
    public OptionalLong lostMuchNanos() {
        return lostMuchNanos;
    }

    /** The middle of the servers' times. Use it for dates that other servers' dates must be put in order with. */
    public long middleMillis() {
        return wallMillis() + toMiddleMillis;
    }

    /** See {@link Offsets}. */
    public ClockError error() {
        return error;
    }

    /** Whether its time has been held to another server's since it started, or there is none to ask. */
    public boolean isCompared() {
        return compared;
    }

    /** This server is a group's only voter, so the next round counts even if nobody answers: the others may be gone for good. */
    public void noteLeadingAlone() {
        leadsAlone = true;
    }

    private long doubtedMillis(Judged known) {
        long sleptMillis = suspends.sleptMillis() - known.sleptMillis;
        return sleptMillis >= Agreement.APART_MILLIS ? sleptMillis : 0;
    }

    private Times times() {
        Judged known = judged;
        long doubtedMillis = doubtedMillis(known);
        Standing standing = voteOf(known, leadOf(steady), doubtedMillis > 0).standing();
        Times.Builder times = Times.newBuilder()
                .setOwnMs(steady.wallMillis() + doubtedMillis)
                .setWallMs(system.wallMillis())
                .setLostTracks(lostTracks)
                .setInDoubt(doubtedMillis > 0)
                .setOutvoted(standing == Standing.OUTVOTED)
                .setUpheld(standing == Standing.UPHELD)
                .setUndecided(!compared)
                .setMayBeBehind(
                        hasJustLostTrack() || mayBeBehind(known, leadOf(system) - known.wallLeadMillis, doubtedMillis));
        if (doubtedMillis == 0 && known.time.confirmed()) {
            if (Agreement.isNear(leadOf(steady), known.time.lead())) {
                times.setConfirmed(true);
            } else if (!hasJustLostTrack()) {
                times.setAdoptedMs(monotonicMillis() + known.time.lead());
            }
        }
        return times.build();
    }

    /** A time that has stepped since it was upheld is a new one, and one whose wall clock has leapt may lack a suspend. */
    private static Vote voteOf(Judged known, long ownLeadMillis, boolean leapt) {
        Standing standing = known.own.standing();
        boolean lapsed = standing == Standing.UPHELD && (leapt || !Agreement.isNear(ownLeadMillis, known.own.lead()));
        return new Vote(ownLeadMillis, lapsed ? Standing.UNKNOWN : standing);
    }

    private static Standing standingAfter(Vote own, Choice time, Agreement others) {
        boolean ownStands = Agreement.isNear(own.lead(), time.lead());
        if (time.confirmed()) {
            return ownStands ? Standing.UPHELD : Standing.OUTVOTED;
        }
        boolean cleared = own.standing() == Standing.OUTVOTED && ownStands && !others.hearsOnlyOutvoted(own);
        return cleared ? Standing.UNKNOWN : own.standing();
    }

    /** A step back adds to what is doubted, and not to the gain. */
    private static boolean mayBeBehind(Judged known, long gainMillis, long doubtedMillis) {
        return known.mayBeBehind || (doubtedMillis > 0 && !Agreement.isNear(gainMillis, doubtedMillis));
    }

    private void look() {
        long wallLeadMillis = leadOf(system);
        long ownLeadMillis = leadOf(steady);
        long sleptMillis = suspends.sleptMillis();
        Judged known = judged;
        boolean inDoubt = doubtedMillis(known) > 0;
        savedStanding.note(voteOf(known, ownLeadMillis, inDoubt).standing());
        carried.note(ownLeadMillis);
        if (!inDoubt) {
            followDrift(known, ownLeadMillis, wallLeadMillis, sleptMillis);
        }
        boolean due = inDoubt
                || unanswered
                || borrowedUntilMillis.isPresent()
                || monotonicMillis() - askedMillis >= ASK_PERIOD_MILLIS;
        if (asking ? sleptMillis != sleptWhenAskedMillis : due) {
            ask(sleptMillis);
        }
    }

    /** Gains that are too short for doubt add up, and the drift between them does not. */
    private void followDrift(Judged known, long ownLeadMillis, long wallLeadMillis, long sleptMillis) {
        Choice time = Agreement.isNear(ownLeadMillis, known.time.lead())
                ? new Choice(ownLeadMillis, known.time.confirmed())
                : known.time;
        judged = new Judged(
                time,
                known.own,
                known.sleptMillis,
                wallLeadMillis - (sleptMillis - known.sleptMillis),
                known.mayBeBehind);
    }

    private void ask(long sleptMillis) {
        int thisRound = ++round;
        asking = true;
        askedMillis = monotonicMillis();
        sleptWhenAskedMillis = sleptMillis;
        var _ = witnesses
                .ask(leadOf(steady), leadOf(system), judged.time, !unanswered, everAnswered ? _ -> {} : this::noteFirst)
                .thenAcceptAsync(
                        all -> {
                            if (thisRound == round) {
                                asking = false;
                                unanswered = all.answers().isEmpty();
                                if (judge(all, thisRound)) {
                                    compared = true;
                                }
                            }
                        },
                        loop);
    }

    /** If the first answer agrees, ages need not wait for slower ones. If it does not, nothing says yet which of the two is wrong. */
    private void noteFirst(Agreement one) {
        loop.execute(() -> {
            if (!everAnswered) {
                firstAnswerAgreed = one.confirms(leadOf(steady));
            }
            everAnswered = true;
        });
    }

    /** False if it could not. Answers from before a suspend are of no use, since the monotonic clock has stood still. */
    private boolean judge(Agreement heard, int ofRound) {
        long wall = leadOf(system);
        long sleptMillis = suspends.sleptMillis();
        boolean nobody = heard.others() > 0 && heard.answers().isEmpty();
        if (ofRound != round || sleptMillis != sleptWhenAskedMillis || (nobody && !leadsAlone)) {
            return false;
        }
        boolean mustDecide = leadsAlone;
        leadsAlone = false;
        Judged known = judged;
        long doubtedMillis = doubtedMillis(known);
        long gainMillis = wall - known.wallLeadMillis;
        Agreement others = doubtedMillis > 0 ? heard : heard.ofTheSure();
        if (doubtedMillis > 0 && gainMillis >= Agreement.APART_MILLIS) {
            countSuspend(others, wall, gainMillis);
        }
        // A clock that was put right looks like one that was set back, and a lone server has nobody to ask which it
        // was.
        boolean setBackAlone = !compared && carried.stepBackMillis() > 0 && heard.others() == 0;
        boolean takesWall =
                setBackAlone || (!Agreement.isNear(leadOf(steady), wall) && others.confirmsWall(leadOf(steady), wall));
        if (takesWall) {
            steady.step();
        }
        long own = leadOf(steady);
        // A small step leaves the time that was agreed as good as it was.
        boolean leapt = doubtedMillis > 0 && !Agreement.isNear(gainMillis, 0);
        Vote vote = voteOf(known, own, leapt);
        Choice time = others.choose(vote, leapt ? new Choice(own, false) : known.time);
        boolean waits = !mustDecide && !time.confirmed() && mustWait(others, vote, leapt);
        waiting |= waits;
        boolean ownStands = Agreement.isNear(own, time.lead());
        boolean mayBeBehind = !ownStands && !takesWall && mayBeBehind(known, gainMillis, doubtedMillis);
        boolean steppedBack = doubtedMillis > 0 && gainMillis <= -Agreement.APART_MILLIS;
        boolean overruled = others.disputes(vote, time);
        if (setBackAlone || overruled || (steppedBack && !others.hasWitness(lostTracks))) {
            long stepMillis = Math.max(doubtedMillis, -gainMillis) + (setBackAlone ? carried.stepBackMillis() : 0);
            if (overruled || stepMillis > EvidenceAge.SKEW_MILLIS) {
                lostMuchNanos = OptionalLong.of(system.monotonicNanos());
            }
            lostTrackNanos = OptionalLong.of(system.monotonicNanos());
            lostTracks = Math.max(lostTracks + 1, heard.mostLostTracks());
        } else {
            lostTracks = Math.max(lostTracks, heard.mostLostTracks());
        }
        Vote after = new Vote(own, standingAfter(vote, time, others));
        judged = doubtedMillis > 0
                ? new Judged(time, after, sleptMillis, wall, mayBeBehind)
                : new Judged(time, after, known.sleptMillis, known.wallLeadMillis, mayBeBehind);
        if (!ownStands && !goesByOthers) {
            LOG.warn(
                    "This server's clock is {} s {} other servers', so it goes by theirs. Check NTP on each.",
                    Math.abs(time.lead() - own) / 1000,
                    time.lead() > own ? "behind" : "ahead of");
        }
        goesByOthers = !ownStands;
        error = witnesses.errorOf(ownStands ? own : time.lead()).toBuilder()
                .setGuessedAheadMs(
                        Math.max(others.guessedAheadMillis(vote, time), others.aheadOfWallsMillis(wall, time)))
                .build();
        toMiddleMillis = witnesses.toMiddleMillis(ownStands ? own : time.lead(), toMiddleMillis);
        disputed = !time.confirmed() && others.anyDiffersFrom(own);
        // Only a pair can afford to ask so often.
        boolean borrowed = goesByOthers && !time.confirmed() && heard.answers().size() == 1;
        borrowedUntilMillis = borrowed ? OptionalLong.of(monotonicMillis() + BORROW_MILLIS) : OptionalLong.empty();
        if (time.confirmed() || heard.others() == 0) {
            noteAgreed(time.lead());
        }
        waiting = waits;
        return !waits;
    }

    /** For a time without a majority. A server that had a time keeps it, unless its clock has leapt. */
    private boolean mustWait(Agreement others, Vote own, boolean leapt) {
        if (others.hearsOnlyOutvoted(own)) {
            boolean hasNoTime = !compared || leapt;
            if (hasNoTime && !waiting) {
                LOG.warn("This server's clock was wrong, and it hears none that was right. It gives no ages, reads no"
                        + " sensors and holds pushes until another server returns, or the lost ones are removed.");
            }
            return hasNoTime || waiting;
        }
        if (compared || !others.isWorthWaiting(own)) {
            return false;
        }
        waitEndsMillis = Math.min(waitEndsMillis, monotonicMillis() + MAJORITY_WAIT_MILLIS);
        return monotonicMillis() < waitEndsMillis;
    }

    private void noteAgreed(long leadMillis) {
        if (agreedLeadMillis > leadMillis + EvidenceAge.SKEW_MILLIS) {
            stepBack = new StepBack(agreedAtMillis * 1_000_000, agreedAtMillis + leadMillis);
        }
        agreedLeadMillis = leadMillis;
        agreedAtMillis = askedMillis;
    }

    /** A wall clock that was wrong shows a suspend only by what it has gained. One that has just been set right shows none. */
    private void countSuspend(Agreement others, long wall, long gainMillis) {
        long own = leadOf(steady);
        if (!Agreement.isNear(own, wall) && !others.deniesSuspend(own, gainMillis)) {
            if (Agreement.isNear(own + gainMillis, wall)) {
                steady.step();
            } else {
                steady.advance(gainMillis);
            }
        }
    }

    private long leadOf(Clock clock) {
        return clock.wallMillis() - monotonicMillis();
    }

    private long monotonicMillis() {
        return Math.floorDiv(system.monotonicNanos(), 1_000_000);
    }
}
