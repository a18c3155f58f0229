package org.harbinger.client;

import java.io.IOException;
import java.security.cert.CertificateException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.harbinger.api.ClusterGeneration;
import org.harbinger.api.GenerationFence;
import org.harbinger.api.Refusal;
import org.harbinger.api.failover.Call;
import org.harbinger.client.transport.Line;
import org.harbinger.wire.Problem;
import org.harbinger.wire.SearchUrl;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/** A {@link Call} over HTTP, on its {@link ClientLane}. A round in which no server's certificate was trusted ends it. */
final class HttpCall<T> extends Call<T, ServerLink> {
    private static final long DEADLINE_NANOS = 5_000_000_000L;
    static final long TICKETS_DEADLINE_NANOS = 35_000_000_000L;

    private static final String UNTRUSTED =
            "its certificate is not trusted for that name; name its authority with --trust, or trust() in Java";

    private final ClientLane lane;
    private final ApiRequest<T> request;
    private final Tries tries;
    private final CompletableFuture<T> result = new CompletableFuture<>();
    private final List<ServerLink> distrusted = new ArrayList<>(0);
    /** It grows, in case it is the network that is slow. */
    private long greetingNanos = 1_000_000_000;

    /** {@code heldNanos} of its time have passed already. */
    HttpCall(ClientLane lane, ApiRequest<T> request, long heldNanos) {
        super(
                lane.caller(),
                new Terms(
                        request.kind() == ApiRequest.Kind.WRITE ? Repeats.ONE_AT_A_TIME : Repeats.ROUNDS,
                        request.waitNanos(),
                        lane.latencyOf(request),
                        (request.kind() == ApiRequest.Kind.TICKETS ? TICKETS_DEADLINE_NANOS : DEADLINE_NANOS)
                                - heldNanos));
        this.lane = lane;
        this.request = request;
        this.tries = request.tries() == null ? new Tries() : request.tries();
    }

    /** Cancelling the result, on the lane, ends the call and hangs up on its server. */
    CompletableFuture<T> send() {
        result.whenComplete((value, cause) -> {
            if (result.isCancelled()) {
                giveUp();
            }
        });
        start(null);
        return result;
    }

    @Override
    protected @Nullable ServerLink pick(List<ServerLink> excluded, long nowNanos) {
        return lane.pick(excluded, request.place(), nowNanos);
    }

    @Override
    protected Runnable transmit(Attempt attempt) {
        boolean greets = request.kind() == ApiRequest.Kind.WRITE
                && !lane.hasOneServer()
                && !attempt.link().wasHeardLately(lane.nowNanos());
        return greets ? new Greeting(attempt).send() : sendRequest(attempt);
    }

    /** A hung server's kernel still takes connections, and a write that it has taken is in doubt. So it first asks for a sign of life. */
    private final class Greeting implements Line.Listener {
        private final Attempt attempt;
        private Runnable cancel = () -> {};
        private boolean over;

        Greeting(Attempt attempt) {
            this.attempt = attempt;
        }

        Runnable send() {
            cancel = attempt.link().line().send(ServerLink.PING, this)::cancel;
            lane.schedule(greetingNanos, () -> {
                if (!over) {
                    callOff();
                    greetingNanos *= 2;
                    attempt.broke("it did not answer a health check");
                }
            });
            return this::callOff;
        }

        private void callOff() {
            over = true;
            cancel.run();
        }

        @Override
        public void replied(Line.Response response) {
            over = true;
            cancel = sendRequest(attempt);
        }

        @Override
        public void failed(Throwable cause) {
            over = true;
            lose(cause, attempt);
        }
    }

    private Runnable sendRequest(Attempt attempt) {
        Line.Message message;
        try {
            message = request.message().apply(waitLeftMillis());
        } catch (Refusal unwanted) {
            fail(unwanted);
            return () -> {};
        }
        return new Sending(attempt).send(message);
    }

    /** One try. A write with a ticket is safe to repeat, so it leaves a server that has gone silent, as if the connection had broken. */
    private final class Sending implements Line.Listener {
        private final Attempt attempt;
        private Runnable hangUp = () -> {};
        private @Nullable SilenceWatch silence;

        Sending(Attempt attempt) {
            this.attempt = attempt;
        }

        Runnable send(Line.Message message) {
            hangUp = attempt.link().line().send(message, this)::cancel;
            if (request.kind() == ApiRequest.Kind.WRITE
                    && message.headers().containsKey(TicketQueue.HEADER)
                    && !lane.hasOneServer()) {
                silence = new SilenceWatch(
                        lane.transport,
                        (excluded, nowNanos) -> lane.pick(excluded, null, nowNanos),
                        attempt.link(),
                        message.body().length,
                        () -> {
                            callOff();
                            failed(new IOException("it has gone silent"));
                        });
            }
            return this::callOff;
        }

        private void callOff() {
            end();
            hangUp.run();
        }

        private void end() {
            if (silence != null) {
                silence.stop();
            }
        }

        /** A search's answer goes stale on its way, so it gets no more time for being long. */
        @Override
        public void progressed(int bytes) {
            if (request.kind() != ApiRequest.Kind.SEARCH) {
                attempt.progressed(bytes);
            }
            if (silence != null) {
                silence.moved();
            }
        }

        @Override
        public void replied(Line.Response response) {
            end();
            attempt.link().roundTrip().add(attempt.sentNanos(), lane.nowNanos());
            read(response, attempt);
        }

        @Override
        public void failed(Throwable cause) {
            end();
            tries.lost(cause);
            lose(cause, attempt);
        }
    }

    private void read(Line.Response response, Attempt attempt) {
        if (!lane.generations().admits(ClusterGeneration.parse(response.header(ClusterGeneration.HEADER)))) {
            // A server that is only late in hearing of a recovery may have saved a write in the current cluster.
            Refusal superseded = new Refusal(Refusal.Code.UNAVAILABLE, GenerationFence.SUPERSEDED);
            tries.lost(superseded);
            attempt.refused(superseded);
            return;
        }
        String holders = response.header(SearchUrl.HOLDERS_HEADER);
        if (holders != null && request.place() != null) {
            lane.holders().learn(request.place(), holders);
        }
        if (response.header(SearchUrl.SLOW_HEADER) != null) {
            attempt.discouraged();
        }
        if (response.status() == 429) {
            lane.noteOverload();
        }
        if (!request.reader().takes(response.status())) {
            tries.refused(response.status());
            attempt.refused(Problem.refusalOf(response.status(), response.body(), response.length()));
            return;
        }
        try {
            attempt.answered(request.reader().read(response, attempt.link().server(), attempt.sentNanos()));
        } catch (IOException | JacksonException damaged) {
            tries.lost(damaged);
            attempt.lacked(describe(damaged));
        }
    }

    private void lose(Throwable cause, Attempt attempt) {
        if (!isUntrusted(cause)) {
            attempt.broke(describe(cause));
            return;
        }
        distrusted.add(attempt.link());
        if (attempt.broke(UNTRUSTED) && distrusted.containsAll(tried())) {
            giveUp();
        }
    }

    private static String describe(Throwable cause) {
        return Objects.requireNonNullElse(cause.getMessage(), cause.toString());
    }

    private static boolean isUntrusted(@Nullable Throwable cause) {
        return cause != null && (cause instanceof CertificateException || isUntrusted(cause.getCause()));
    }

    /** A search fails quickly, and a write is slow to fail on every server alike. */
    @Override
    protected boolean blamesSlowFailures() {
        return request.kind() == ApiRequest.Kind.READ;
    }

    @Override
    protected boolean isWhole(T reply) {
        return request.isWhole().test(reply);
    }

    @Override
    protected void succeeded(T reply) {
        lane.throttle().answered(lane.nowNanos());
        result.complete(reply);
    }

    @Override
    protected void failed(Refusal refusal) {
        if (refusal.code() == Refusal.Code.OVER_QUOTA && request.kind() == ApiRequest.Kind.SEARCH) {
            lane.throttle().refused(refusal, lane.nowNanos());
        }
        result.completeExceptionally(
                request.kind() == ApiRequest.Kind.WRITE && tries.anyUnanswered() ? refusal.inDoubt() : refusal);
    }
}
