package org.harbinger.client;

import java.io.IOException;
import java.security.cert.CertificateException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.harbinger.api.Refusal;
import org.harbinger.client.RetryBudget.Need;
import org.harbinger.client.transport.Line;
import org.harbinger.wire.Problem;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/**
 * One request, from its first attempt to its outcome. It runs on its {@link ClientLane}.
 *
 * <p>It may leave one server that is down for nothing, since that moves load and adds none. Every other repeat is paid
 * for from the {@link RetryBudget}:
 *
 * <ul>
 *   <li>A broken connection, a damaged reply or a 5xx moves on to the next server, with a growing pause between rounds.
 *   <li>A read that is late is sent elsewhere too, at growing intervals. The first reply wins.
 *   <li>A 429 or an incomplete answer is worth one other server's opinion: the first may be the one in trouble.
 * </ul>
 *
 * Any other refusal is final, and so is a round in which no server's certificate was trusted.
 */
final class Call<T> {
    // Each of these three is on top of the request's own wait.
    private static final long SLOW_NANOS = 70_000_000;
    private static final long OVERDUE_NANOS = 1_000_000_000;
    private static final long DEADLINE_NANOS = 5_000_000_000L;

    /** However long a request may wait, its server is expected to show life after this. */
    private static final long LONGEST_QUIET_NANOS = 200_000_000;

    private static final long SECOND_OPINION_NANOS = 75_000_000;
    private static final long FIRST_PAUSE_NANOS = 100_000_000;
    private static final long LONGEST_PAUSE_NANOS = 1_000_000_000;

    private final ClientLane lane;
    private final Request<T> request;
    private final CompletableFuture<T> result = new CompletableFuture<>();
    private final long startNanos;
    private final List<Attempt> attempts = new ArrayList<>(2);
    private final List<ServerLink> tried = new ArrayList<>(2);
    private final List<ServerLink> distrusted = new ArrayList<>(0);

    private long lastAttemptNanos;
    /** The next repeat is due then, unless a server fails first. */
    private long repeatAtNanos;

    private long pauseNanos = FIRST_PAUSE_NANOS;
    private boolean leftOneDown;
    private boolean turnedAway;
    private @Nullable T incomplete;
    private @Nullable ServerLink incompleteFrom;
    private String lastProblem = "no server answered in time";

    Call(ClientLane lane, Request<T> request, long nowNanos) {
        this.lane = lane;
        this.request = request;
        this.startNanos = nowNanos;
        this.repeatAtNanos = nowNanos + request.waitNanos() + SLOW_NANOS;
    }

    CompletableFuture<T> start() {
        attempt(Objects.requireNonNull(lane.pick(tried, request.place(), startNanos)), startNanos);
        return result;
    }

    void tick(long nowNanos) {
        long lateNanos = nowNanos - startNanos - request.waitNanos();
        if (result.isDone()) {
            return;
        }
        if (incomplete != null) {
            if (attempts.isEmpty() || (lateNanos > SLOW_NANOS && nowNanos - lastAttemptNanos > SECOND_OPINION_NANOS)) {
                succeed(incomplete);
            }
        } else if (lateNanos > DEADLINE_NANOS) {
            fail(new Refusal(Refusal.Code.UNAVAILABLE, lastProblem));
        } else if (attempts.isEmpty()) {
            if (nowNanos - repeatAtNanos >= 0) {
                tried.clear();
                retry(nowNanos);
            }
        } else {
            watch(lateNanos, nowNanos);
        }
    }

    private void watch(long lateNanos, long nowNanos) {
        boolean allDown = true;
        for (Attempt attempt : attempts) {
            attempt.link.expectLifeFrom(
                    attempt.sentNanos + Math.min(request.waitNanos(), LONGEST_QUIET_NANOS), nowNanos);
            allDown &= attempt.link.isDown();
        }
        boolean due = nowNanos - repeatAtNanos >= 0;
        if (request.kind() == Request.Kind.WRITE || !(allDown || due)) {
            return;
        }
        tried.clear();
        attempts.forEach(attempt -> tried.add(attempt.link));
        boolean doomed =
                allDown || lateNanos > OVERDUE_NANOS || attempts.get(0).link.isCold(nowNanos);
        if (askAnother(doomed ? Need.RETRY : Need.HEDGE, allDown, nowNanos) || due) {
            repeatAtNanos = Math.max(repeatAtNanos - nowNanos, 3 * lateNanos) + nowNanos;
        }
    }

    /** Asks a server that is up and not yet tried, and says whether it could. */
    private boolean askAnother(Need need, boolean leavingDown, long nowNanos) {
        ServerLink link = lane.pick(tried, request.place(), nowNanos);
        boolean asking = link != null && !link.isDown() && pay(need, leavingDown, nowNanos);
        if (asking) {
            attempt(Objects.requireNonNull(link), nowNanos);
        }
        return asking;
    }

    /** With nothing under way, asks any server not yet tried, or else backs off. Says whether there was one. */
    private boolean retry(long nowNanos) {
        ServerLink link = lane.pick(tried, request.place(), nowNanos);
        boolean leavingDown = !tried.isEmpty() && tried.get(tried.size() - 1).isDown();
        if (link != null && pay(Need.RETRY, leavingDown, nowNanos)) {
            attempt(link, nowNanos);
            repeatAtNanos = nowNanos + Math.max(0, startNanos + request.waitNanos() - nowNanos) + SLOW_NANOS;
        } else {
            repeatAtNanos = nowNanos + lane.random().nextLong(pauseNanos / 2, pauseNanos);
            pauseNanos = Math.min(2 * pauseNanos, LONGEST_PAUSE_NANOS);
        }
        return link != null;
    }

    private boolean pay(Need need, boolean leavingDown, long nowNanos) {
        if (leavingDown && !leftOneDown) {
            leftOneDown = true;
            return true;
        }
        return lane.budget().trySpend(need, nowNanos);
    }

    private void attempt(ServerLink link, long nowNanos) {
        tried.add(link);
        attempts.add(new Attempt(link, nowNanos));
        lastAttemptNanos = nowNanos;
    }

    private void accept(T reply, ServerLink from, long nowNanos) {
        if (request.isWhole().test(reply)) {
            if (incompleteFrom != null) {
                incompleteFrom.shun(nowNanos);
            }
            for (Attempt loser : attempts) {
                if (lastAttemptNanos - loser.sentNanos > request.waitNanos() + OVERDUE_NANOS) {
                    loser.link.shun(nowNanos);
                }
            }
            succeed(reply);
        } else if (incomplete == null && (!attempts.isEmpty() || askAnother(Need.SECOND_OPINION, false, nowNanos))) {
            incomplete = reply;
            incompleteFrom = from;
        } else {
            succeed(reply);
        }
    }

    private void refused(Refusal refusal, ServerLink by, long nowNanos) {
        boolean busy = refusal.code() == Refusal.Code.OVER_QUOTA;
        if (refusal.code() == Refusal.Code.UNAVAILABLE) {
            by.shun(nowNanos);
            moveOn(by, refusal);
        } else if (busy && !turnedAway && askAnother(Need.HEDGE, false, nowNanos)) {
            turnedAway = true;
        } else if (incomplete != null) {
            succeed(incomplete);
        } else if (!busy || attempts.stream().allMatch(attempt -> attempt.link.isDown())) {
            if (busy && request.kind() == Request.Kind.SEARCH) {
                lane.throttle().refused(refusal, nowNanos);
            }
            fail(refusal);
        }
    }

    /** Says whether every server has been tried. */
    private boolean moveOn(ServerLink from, Throwable cause) {
        lastProblem = from.server() + ": " + Objects.requireNonNullElse(cause.getMessage(), cause);
        return attempts.isEmpty() && incomplete == null && !retry(lane.nowNanos());
    }

    private void distrust(ServerLink link) {
        distrusted.add(link);
        IOException cause = new IOException(
                "its certificate is not trusted for that name; name its authority with --trust, or trust() in Java");
        if (moveOn(link, cause) && distrusted.containsAll(tried)) {
            fail(new Refusal(Refusal.Code.UNAVAILABLE, lastProblem));
        }
    }

    private static boolean isUntrusted(@Nullable Throwable cause) {
        return cause != null && (cause instanceof CertificateException || isUntrusted(cause.getCause()));
    }

    private void succeed(T reply) {
        end();
        lane.throttle().answered(lane.nowNanos());
        result.complete(reply);
    }

    void fail(Refusal refusal) {
        end();
        result.completeExceptionally(refusal);
    }

    private void end() {
        lane.ended(this);
        for (Attempt loser : attempts) {
            loser.link.ended();
            loser.exchange.cancel();
        }
        attempts.clear();
    }

    private final class Attempt implements Line.Listener {
        private final ServerLink link;
        private final long sentNanos;
        private final Line.Exchange exchange;

        Attempt(ServerLink link, long nowNanos) {
            this.link = link;
            this.sentNanos = nowNanos;
            this.exchange = link.start(request.message().apply(nowNanos - startNanos), this);
        }

        @Override
        public void replied(Line.Response response) {
            leave();
            if (response.holders() != null && request.place() != null) {
                lane.holders().learn(request.place(), response.holders());
            }
            if (response.status() >= 300) {
                refused(
                        Problem.refusalOf(response.status(), response.body(), response.length()),
                        link,
                        lane.nowNanos());
                return;
            }
            try {
                accept(request.reader().read(response, link.server(), sentNanos), link, lane.nowNanos());
            } catch (IOException | JacksonException damaged) {
                moveOn(link, damaged);
            }
        }

        @Override
        public void failed(Throwable cause) {
            leave();
            link.setDown(true, lane.nowNanos());
            if (isUntrusted(cause)) {
                distrust(link);
            } else {
                moveOn(link, cause);
            }
        }

        private void leave() {
            attempts.remove(this);
            link.ended();
        }
    }
}
