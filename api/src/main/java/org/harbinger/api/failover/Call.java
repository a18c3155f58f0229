package org.harbinger.api.failover;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.harbinger.api.Refusal;
import org.harbinger.api.failover.RetryBudget.Need;
import org.jspecify.annotations.Nullable;

/**
 * One request that any of several servers can answer, from its first attempt to its outcome. It runs on its
 * {@link Caller}'s thread.
 *
 * <p>It may leave one server that is down for nothing, since that moves load and adds none. Every other repeat is paid
 * for from the {@link RetryBudget}:
 *
 * <ul>
 *   <li>A broken connection, a damaged reply or an unavailable server moves on to the next.
 *   <li>A read that is late is sent elsewhere too, at growing intervals (Dean and Barroso, "The tail at scale", 2013).
 *       It is late by the measured {@link Latency}, or as soon as its server keeps losing such races. The first reply wins.
 *   <li>An overload or an incomplete answer is worth one other server's opinion: the first may be the one in trouble.
 * </ul>
 *
 * Any other refusal is final.
 */
public abstract class Call<T, L extends Link> {
    private static final long OVERDUE_NANOS = 1_000_000_000;

    /** A request or reply that keeps up with a quarter of 64 kbit/s is never late. An import sends four writes at once. */
    private static final long SLOWEST_BYTE_NANOS = 500_000;

    private static final long FIRST_PAUSE_NANOS = 100_000_000;
    private static final long LONGEST_PAUSE_NANOS = 1_000_000_000;

    /** How often a request may be sent. */
    public enum Repeats {
        /**
         * To each server once. That is a bound already, so leaving one that has failed is free. Only while it waits for a silent one
         * does it go back to those that had nothing, each time that the wait has grown fourfold.
         */
        ONE_ROUND,
        /** In rounds, with a growing pause between them. */
        ROUNDS,
        /** As {@link #ROUNDS}, but never to a second server while the first may still act on it. */
        ONE_AT_A_TIME
    }

    /**
     * What a call may spend.
     *
     * @param waitNanos how long a healthy server may take on purpose
     * @param latency that of requests like this one, which says how much longer makes it late
     * @param deadlineNanos how much longer ends the call
     */
    public record Terms(Repeats repeats, long waitNanos, Latency latency, long deadlineNanos) {}

    private final Caller caller;
    private final Terms terms;
    private final long startNanos;
    private final List<Attempt> attempts = new ArrayList<>(2);
    private final List<L> tried = new ArrayList<>(2);
    /** Servers that had no whole answer. They are shunned if another has. */
    private final List<L> lacking = new ArrayList<>(0);

    private long lastAttemptNanos;
    /** The time that bytes have spent on their way, which does not make the call late, and up to when that has been counted. */
    private long movingNanos;

    private long countedUntilNanos;

    /** The next repeat is due then, unless a server fails first. */
    private long repeatAtNanos;

    private long pauseNanos = FIRST_PAUSE_NANOS;
    private boolean over;
    private boolean leftOneDown;
    private boolean deserted;
    private @Nullable Refusal turnedAway;
    private @Nullable T incomplete;
    private String lastProblem = "no server answered in time";

    protected Call(Caller caller, Terms terms) {
        this.caller = caller;
        this.terms = terms;
        this.startNanos = caller.nowNanos();
        this.countedUntilNanos = startNanos;
        this.repeatAtNanos = startNanos + terms.waitNanos + terms.latency.lateNanos();
    }

    /** The best server that is not {@code excluded}, if there is any. */
    protected abstract @Nullable L pick(List<L> excluded, long nowNanos);

    /** Sends the request, and gives what calls it off. Unless it is, the attempt is told its outcome, later. */
    protected abstract Runnable transmit(Attempt attempt);

    /** Whether a reply is as good as any server could give. */
    protected abstract boolean isWhole(T reply);

    protected abstract void succeeded(T reply);

    protected abstract void failed(Refusal refusal);

    /** Called on each tick that finds every server down. The call goes on, unless this ends it. */
    protected void stranded() {}

    /** Whether a server that is slow to fail this request is left alone for much longer than usual. */
    protected boolean blamesSlowFailures() {
        return false;
    }

    /** {@code known} is an incomplete answer that the caller has already, and which will do if no better comes soon. */
    protected final void start(@Nullable T known) {
        caller.began(this, startNanos);
        incomplete = known;
        L link = pick(tried, startNanos);
        if (link == null || (known != null && link.isDown())) {
            giveUp();
        } else {
            attempt(link, startNanos);
        }
    }

    final void tick(long nowNanos) {
        long lateNanos = nowNanos - startNanos - terms.waitNanos - movingNanos;
        if (over) {
            return;
        }
        boolean allDown = expectLife(nowNanos);
        if (incomplete != null) {
            awaitSecondOpinion(allDown, Math.min(lateNanos, nowNanos - lastAttemptNanos), nowNanos);
        } else if (lateNanos > terms.deadlineNanos) {
            giveUp();
        } else if (attempts.isEmpty()) {
            if (nowNanos - repeatAtNanos >= 0) {
                tried.clear();
                retry(nowNanos);
            }
        } else if (terms.repeats != Repeats.ONE_AT_A_TIME) {
            hedgeIfLate(allDown, lateNanos, nowNanos);
        }
    }

    /** A server goes on to the next replica, and its client may still ask elsewhere. A client's second opinion is the last. */
    private void awaitSecondOpinion(boolean allDown, long lateNanos, long nowNanos) {
        boolean oneRound = terms.repeats == Repeats.ONE_ROUND;
        boolean overdue = allDown || lateNanos > (oneRound ? terms.latency.hopelessNanos() : OVERDUE_NANOS);
        if (overdue && !((oneRound || allDown) && askAnother(Need.SECOND_OPINION, allDown, nowNanos))) {
            giveUp();
        }
    }

    /** Says whether every server that has yet to answer is down. */
    private boolean expectLife(long nowNanos) {
        boolean allDown = true;
        for (Attempt attempt : attempts) {
            attempt.link.expectLife(attempt.sentNanos, terms.waitNanos, nowNanos);
            allDown &= attempt.link.isDown();
        }
        return allDown;
    }

    private void hedgeIfLate(boolean allDown, long lateNanos, long nowNanos) {
        boolean due = nowNanos - repeatAtNanos >= 0;
        if (!allDown && !due && !isDeserting(nowNanos)) {
            return;
        }
        if (terms.repeats == Repeats.ROUNDS) {
            tried.clear();
            attempts.forEach(attempt -> tried.add(attempt.link));
        } else if (due && lateNanos > FIRST_PAUSE_NANOS && pick(tried, nowNanos) == null) {
            tried.removeAll(lacking);
            lacking.clear();
        }
        boolean doomed =
                allDown || lateNanos > OVERDUE_NANOS || attempts.get(0).link.isCold(nowNanos);
        boolean asked = askAnother(doomed ? Need.RETRY : Need.HEDGE, allDown, nowNanos);
        if (asked || due) {
            repeatAtNanos = Math.max(repeatAtNanos - nowNanos, 3 * lateNanos) + nowNanos;
        }
        if (allDown && !asked) {
            stranded();
        }
    }

    /** Whether its first server has just been outrun. It gets one try to leave for that reason. */
    private boolean isDeserting(long nowNanos) {
        boolean deserting = !deserted && tried.size() == 1 && tried.get(0).isOutrun(nowNanos);
        deserted |= deserting;
        return deserting;
    }

    /** Asks a server that is up and not yet tried, and says whether it could. */
    private boolean askAnother(Need need, boolean leavingFailed, long nowNanos) {
        L link = pick(tried, nowNanos);
        boolean asking = link != null && !link.isDown() && pay(need, leavingFailed, nowNanos);
        if (asking) {
            attempt(Objects.requireNonNull(link), nowNanos);
        }
        return asking;
    }

    /** With nothing under way, asks any server not yet tried, or else backs off. Says whether there was one. */
    private boolean retry(long nowNanos) {
        L link = pick(tried, nowNanos);
        boolean oneRound = terms.repeats == Repeats.ONE_ROUND;
        boolean leavingDown = !tried.isEmpty() && tried.get(tried.size() - 1).isDown();
        if (link != null && pay(Need.RETRY, oneRound || leavingDown, nowNanos)) {
            attempt(link, nowNanos);
            repeatAtNanos = nowNanos + Math.max(0, startNanos + terms.waitNanos - nowNanos) + terms.latency.lateNanos();
        } else if (oneRound) {
            giveUp();
        } else {
            repeatAtNanos = nowNanos + caller.random().nextLong(pauseNanos / 2, pauseNanos);
            pauseNanos = Math.min(2 * pauseNanos, LONGEST_PAUSE_NANOS);
        }
        return link != null;
    }

    private boolean pay(Need need, boolean leavingFailed, long nowNanos) {
        if (leavingFailed && (!leftOneDown || terms.repeats == Repeats.ONE_ROUND)) {
            leftOneDown = true;
            return true;
        }
        return caller.budget().trySpend(need, nowNanos);
    }

    private void attempt(L link, long nowNanos) {
        tried.add(link);
        Attempt attempt = new Attempt(link, nowNanos);
        attempts.add(attempt);
        lastAttemptNanos = nowNanos;
        link.began();
        attempt.cancel = transmit(attempt);
    }

    /** Learns from a whole answer which servers are quick, and how quick that is. */
    private void judgeRace(Attempt winner, long nowNanos) {
        for (L worse : lacking) {
            worse.shun(nowNanos);
        }
        if (terms.waitNanos == 0) {
            terms.latency.add(nowNanos - winner.sentNanos);
        }
        winner.link.wonRace();
        for (Attempt loser : attempts) {
            if (winner.sentNanos - loser.sentNanos > terms.waitNanos) {
                loser.link.lostRace(nowNanos);
            }
            if (lastAttemptNanos - loser.sentNanos > terms.waitNanos + OVERDUE_NANOS) {
                shun(loser.link, lastAttemptNanos - loser.sentNanos, nowNanos);
            }
        }
    }

    private void shun(L link, long wastedNanos, long nowNanos) {
        link.shunFor(blamesSlowFailures() ? wastedNanos : 0, nowNanos);
    }

    private void accept(T reply, Attempt from, long nowNanos) {
        if (isWhole(reply)) {
            judgeRace(from, nowNanos);
            succeed(reply);
            return;
        }
        boolean first = incomplete == null;
        incomplete = reply;
        lacking.add(from.link);
        if (!first || (attempts.isEmpty() && !askAnother(Need.SECOND_OPINION, false, nowNanos))) {
            succeed(reply);
        }
    }

    private void overloaded(Refusal refusal, long nowNanos) {
        boolean first = turnedAway == null;
        turnedAway = refusal;
        if (first && askAnother(Need.HEDGE, false, nowNanos)) {
            return;
        }
        if (incomplete != null || attempts.stream().allMatch(attempt -> attempt.link.isDown())) {
            giveUp(refusal);
        }
    }

    /** Says whether every server has been tried. */
    private boolean moveOn(L from, String problem) {
        lastProblem = from + ": " + problem;
        if (!attempts.isEmpty()) {
            return false;
        }
        if (incomplete == null) {
            return !retry(caller.nowNanos());
        }
        if (!askAnother(Need.SECOND_OPINION, true, caller.nowNanos())) {
            succeed(incomplete);
        }
        return false;
    }

    /** Ends the call with the best that it has. */
    protected final void giveUp() {
        giveUp(
                turnedAway != null && terms.repeats == Repeats.ONE_ROUND
                        ? turnedAway
                        : new Refusal(Refusal.Code.UNAVAILABLE, lastProblem));
    }

    private void giveUp(Refusal refusal) {
        if (incomplete == null) {
            fail(refusal);
        } else {
            succeed(incomplete);
        }
    }

    /** Whether the call has an incomplete answer already, and only looks for a better one. */
    protected final boolean wantsSecondOpinion() {
        return incomplete != null;
    }

    /**
     * What is left of the request's wait, for a repeat to ask for. It never falls to 0, which would be another request:
     * a search that may wait takes readings where one that may not takes forecasts.
     */
    protected final int waitLeftMillis() {
        long leftMillis = terms.waitNanos / 1_000_000 - (caller.nowNanos() - startNanos) / 1_000_000;
        return terms.waitNanos == 0 ? 0 : (int) Math.max(1, leftMillis);
    }

    /** The servers of this round. */
    protected final List<L> tried() {
        return tried;
    }

    private void succeed(T reply) {
        if (end()) {
            succeeded(reply);
        }
    }

    /** Does nothing once the call is over. */
    public final void fail(Refusal refusal) {
        if (end()) {
            failed(refusal);
        }
    }

    private boolean end() {
        over = true;
        for (Attempt loser : attempts) {
            loser.link.ended();
            loser.cancel.run();
        }
        attempts.clear();
        return caller.ended(this);
    }

    /** The request's way to one server. An outcome that comes after the call has ended is ignored. */
    public final class Attempt {
        private final L link;
        private final long sentNanos;
        private Runnable cancel = () -> {};

        private Attempt(L link, long sentNanos) {
            this.link = link;
            this.sentNanos = sentNanos;
        }

        public L link() {
            return link;
        }

        public long sentNanos() {
            return sentNanos;
        }

        /** A part of a long request has left, or of a long reply has come. Repeats must end, so a try that began late earns nothing. */
        public void progressed(int bytes) {
            if (sentNanos - startNanos - terms.waitNanos > terms.deadlineNanos) {
                return;
            }
            // The kernel takes a body in bursts, all of whose parts pay for the pause before them.
            long fromNanos = sentNanos - countedUntilNanos > 0 ? sentNanos : countedUntilNanos;
            long earnedNanos = Math.min(caller.nowNanos() - fromNanos, bytes * SLOWEST_BYTE_NANOS);
            countedUntilNanos = fromNanos + earnedNanos;
            movingNanos += earnedNanos;
            repeatAtNanos += earnedNanos;
        }

        public void answered(T reply) {
            if (leave()) {
                accept(reply, this, caller.nowNanos());
            }
        }

        public void refused(Refusal refusal) {
            if (!leave()) {
                return;
            }
            switch (refusal.code()) {
                case UNAVAILABLE -> {
                    shun(link, caller.nowNanos() - sentNanos, caller.nowNanos());
                    moveOn(link, String.valueOf(refusal.getMessage()));
                }
                case OVER_QUOTA -> overloaded(refusal, caller.nowNanos());
                default -> giveUp(refusal);
            }
        }

        /** The server asks that later requests go elsewhere. This one's outcome is still to be told. */
        public void discouraged() {
            link.shun(caller.nowNanos());
        }

        /** The server is there, but has given nothing of use. */
        public void lacked(String problem) {
            if (leave()) {
                lacking.add(link);
                moveOn(link, problem);
            }
        }

        /** The server cannot be reached. Says whether it was the last of its round. */
        public boolean broke(String problem) {
            if (!leave()) {
                return false;
            }
            link.setDown(true, caller.nowNanos());
            return moveOn(link, problem);
        }

        private boolean leave() {
            boolean wanted = attempts.remove(this);
            if (wanted) {
                link.ended();
            }
            return wanted;
        }
    }
}
