package org.harbinger.client;

import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import java.io.IOException;
import java.security.cert.CertificateException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.harbinger.api.Refusal;
import org.harbinger.wire.Problem;
import org.harbinger.wire.SearchUrl;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/**
 * One request, from its first attempt to its outcome. It runs on its {@link ClientLane}.
 *
 * <ul>
 *   <li>A broken connection, a damaged reply or a 5xx moves on to another server, round after round until the deadline.
 *   <li>A read is also sent elsewhere when its server is down, when that server alone is overdue, or, for a few, when
 *       it is just slow. The first reply wins.
 *   <li>A 429 is tried on one other server only, so that clients do not multiply an overload.
 *   <li>An incomplete answer is held while one other server is asked, briefly: the first may be the one cut off.
 *   <li>Any other refusal is final, and so is a round in which no server's certificate was trusted.
 * </ul>
 */
final class Call<T> {
    // Each of these three is on top of the request's own wait.
    private static final long SLOW_NANOS = 100_000_000;
    private static final long OVERDUE_NANOS = 1_000_000_000;
    private static final long DEADLINE_NANOS = 5_000_000_000L;

    private static final long SECOND_OPINION_NANOS = 75_000_000;
    private static final long ROUND_PAUSE_NANOS = 100_000_000;

    private final ClientLane lane;
    private final Request<T> request;
    private final CompletableFuture<T> result = new CompletableFuture<>();
    private final long startNanos = System.nanoTime();
    private final List<Attempt> attempts = new ArrayList<>(2);
    private final List<ServerLink> tried = new ArrayList<>(2);

    private final List<ServerLink> distrusted = new ArrayList<>(0);

    private long lastAttemptNanos;
    private boolean hedged;
    private boolean turnedAway;
    private @Nullable T incomplete;
    private @Nullable ServerLink incompleteFrom;
    private String lastProblem = "no server answered in time";

    Call(ClientLane lane, Request<T> request) {
        this.lane = lane;
        this.request = request;
    }

    CompletableFuture<T> start() {
        attempt(true);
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
            if (nowNanos - lastAttemptNanos > ROUND_PAUSE_NANOS) {
                tried.clear();
                attempt(true);
            }
        } else if (request.mayOverlap() && isStuck(lateNanos, nowNanos)) {
            tried.clear();
            attempts.forEach(attempt -> tried.add(attempt.link));
            attempt(false);
        }
    }

    private boolean isStuck(long lateNanos, long nowNanos) {
        if (lateNanos > OVERDUE_NANOS
                && nowNanos - lastAttemptNanos > OVERDUE_NANOS
                && lane.mayRepeat(attempts.getLast().link, nowNanos)) {
            return true;
        }
        if (lateNanos > SLOW_NANOS && !hedged && (attempts.getLast().link.isCold(nowNanos) || lane.mayHedge())) {
            hedged = true;
            return true;
        }
        for (Attempt attempt : attempts) {
            if (!attempt.link.isDown()) {
                return false;
            }
        }
        return true;
    }

    /** Sends the request to a server not yet tried, and says whether there was one. */
    private boolean attempt(boolean evenIfDown) {
        long nowNanos = System.nanoTime();
        ServerLink link = lane.pick(tried, request.place(), nowNanos);
        if (link == null || (link.isDown() && !evenIfDown)) {
            return false;
        }
        tried.add(link);
        attempts.add(new Attempt(link, nowNanos));
        lastAttemptNanos = nowNanos;
        return true;
    }

    private void accept(T reply, ServerLink from) {
        long nowNanos = System.nanoTime();
        if (request.isWhole().test(reply)) {
            if (incompleteFrom != null) {
                incompleteFrom.shun(nowNanos);
            }
            succeed(reply);
            return;
        }
        if (incomplete == null && attempt(false)) {
            incomplete = reply;
            incompleteFrom = from;
        } else {
            succeed(reply);
        }
    }

    private void refused(Refusal refusal, ServerLink by) {
        if (refusal.code() == Refusal.Code.UNAVAILABLE) {
            by.shun(System.nanoTime());
            moveOn(by, refusal);
        } else if (refusal.code() == Refusal.Code.OVER_QUOTA && !turnedAway && attempt(false)) {
            turnedAway = true;
        } else if (incomplete != null) {
            succeed(incomplete);
        } else if (refusal.code() != Refusal.Code.OVER_QUOTA
                || attempts.stream().allMatch(attempt -> attempt.link.isDown())) {
            fail(refusal);
        }
    }

    private void moveOn(ServerLink from, Throwable cause) {
        lastProblem = from.server() + ": " + Objects.requireNonNullElse(cause.getMessage(), cause);
        if (attempts.isEmpty() && incomplete == null) {
            attempt(true);
        }
    }

    private void distrust(ServerLink link) {
        distrusted.add(link);
        lastProblem = link.server()
                + ": its certificate is not trusted for that name; name its authority with --trust, or trust() in Java";
        if (attempts.isEmpty() && incomplete == null && !attempt(true) && distrusted.containsAll(tried)) {
            fail(new Refusal(Refusal.Code.UNAVAILABLE, lastProblem));
        }
    }

    private static boolean isUntrusted(@Nullable Throwable cause) {
        return cause != null && (cause instanceof CertificateException || isUntrusted(cause.getCause()));
    }

    private void succeed(T reply) {
        end();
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

    private final class Attempt implements ServerConnection.Listener {
        private final ServerLink link;
        private final long sentNanos;
        private final ConnectionPool.Exchange exchange;

        Attempt(ServerLink link, long nowNanos) {
            this.link = link;
            this.sentNanos = nowNanos;
            String target = request.target().apply(nowNanos - startNanos);
            FullHttpRequest message = new DefaultFullHttpRequest(
                    HttpVersion.HTTP_1_1, request.method(), target, Unpooled.wrappedBuffer(request.body()));
            message.headers().add(request.headers());
            if (!request.method().equals(HttpMethod.GET)) {
                HttpUtil.setContentLength(message, request.body().length);
            }
            this.exchange = link.start(message, this, nowNanos);
        }

        @Override
        public void replied(FullHttpResponse response) {
            leave();
            String holders = response.headers().get(SearchUrl.HOLDERS_HEADER);
            if (holders != null && request.place() != null) {
                lane.holders().learn(request.place(), holders);
            }
            int status = response.status().code();
            int length = response.content().readableBytes();
            byte[] body = lane.copyOf(response.content());
            if (status >= 300) {
                refused(Problem.refusalOf(status, body, length), link);
                return;
            }
            try {
                accept(request.reader().read(body, length, link.server(), sentNanos), link);
            } catch (IOException | JacksonException damaged) {
                moveOn(link, damaged);
            }
        }

        @Override
        public void failed(Throwable cause) {
            leave();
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
