package org.harbinger.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.util.AsciiString;
import java.util.Objects;
import org.harbinger.api.ClusterGeneration;
import org.harbinger.api.Refusal;
import org.harbinger.runtime.FairQueue;
import org.harbinger.wire.Parameters;
import org.harbinger.wire.SearchUrl;
import org.harbinger.wire.Url;
import org.jspecify.annotations.Nullable;

/**
 * One request and its reply, in either version of HTTP, on their connection's loop: head, body, handler, reply.
 *
 * <p>A request is judged by its head, so a body is kept only for a caller who may send one. It is judged again once
 * the body has come, and only then spends its quota, so nobody can save up requests that were let in. What it holds is charged to
 * its caller until it is {@linkplain #finish finished} and its handler has returned.
 */
abstract class Exchange {
    private static final AsciiString GENERATION = AsciiString.cached(ClusterGeneration.HEADER);

    private final HttpFront front;
    private final HttpLane lane;
    private final Turn turn;
    private final Receipt receipt;
    /** When its turn came. */
    private final long arrivedNanos = System.nanoTime();

    private final ExchangeMemory memory;
    private final ClientDeadline deadline;

    private String caller = HttpFront.STRANGER;
    private @Nullable Route route;
    private @Nullable AsciiString generation;
    /** Null unless the request was let in, and has no reply yet. */
    private @Nullable Request request;

    /** Null unless the request was let in, and is still being read. */
    private @Nullable RequestBody body;
    /** Null for a search, which has its own, and for most writes, the operator's requests and health checks, which never wait. */
    private FairQueue.@Nullable Job job;

    /** Null unless the reply is a stream. */
    private @Nullable StreamContent stream;

    private boolean headOnly;
    private boolean fromEventSource;
    private boolean endsAfterHead;
    private boolean handling;
    private boolean replied;
    private boolean finished;

    /** For the lane to keep. */
    int placeInLane;

    Exchange(HttpFront front, HttpLane lane, Turn turn, Footprint footprint, Receipt receipt) {
        this.receipt = receipt;
        this.front = front;
        this.lane = lane;
        this.turn = turn;
        this.memory = new ExchangeMemory(this, lane, footprint);
        this.deadline = new ClientDeadline(turn, arrivedNanos);
        lane.opened(this);
    }

    /** Starts to send the one reply. */
    abstract void transmit(HttpResponseStatus status, HttpHeaders replyHeaders, Content content);

    /** Making or sending the reply has thrown. */
    abstract void broke(RuntimeException cause);

    /** Gives up on the client. */
    abstract void cut();

    /** The request is being refused, because its caller's line is overloaded. */
    void turnedAway(Overload cause) {}

    /** Gives the refusal of a request that is not let in. */
    final @Nullable Reply open(HttpMethod method, String target, HttpHeaders headers, long declaredBytes) {
        lane.queue().catchUp();
        if (finished) {
            return null;
        }
        try {
            headOnly = method.equals(HttpMethod.HEAD);
            Url url = Url.parse(target);
            Router.Match match = front.router().match(url);
            route = match.routeFor(method);
            if (route == null) {
                return Cors.replyToOtherMethod(method, match);
            }
            fromEventSource = EventSources.sent(route, headers);
            // Taken first, so that an answer from old data never bears a generation joined meanwhile.
            generation = front.guard().generation();
            String named = route.takesBody()
                    ? front.guard().identify(route.access(), headers)
                    : front.guard().check(route.access(), headers);
            memory.chargeTo(named, route.access());
            if (route.access() != Route.Access.ANYONE) {
                caller = named;
                turn.calledBy(named);
            }
            if (route.handler() instanceof Route.OnLoop handler && handler.turnsAway(named, lane.loop())) {
                turnedAway(new Overload(route, named));
                return Reply.failure(Refusal.overloaded());
            }
            if (headers.contains(HttpHeaderNames.CONTENT_ENCODING)
                    && !headers.getAll(HttpHeaderNames.CONTENT_ENCODING).stream()
                            .allMatch("identity"::equalsIgnoreCase)) {
                return Reply.problem(
                        HttpResponseStatus.UNSUPPORTED_MEDIA_TYPE, "send the body uncompressed", "Content-Encoding");
            }
            // It may refuse, which must come before a write and not after.
            var _ = Compressed.isAccepted(headers);
            memory.holdHead(route, Heads.heapBytes(target, headers));
            // Links to pages may carry anything.
            boolean heeded = !route.access().isOpen() || !route.parameters().isEmpty();
            Parameters parameters = (heeded ? url : new Url(url.path(), "")).parameters();
            parameters.allowOnly(route.parameters());
            body = new RequestBody(route, declaredBytes, memory);
            request = new Request(
                    front.callerOf(named, route.access(), headers, memory),
                    headers,
                    parameters,
                    match.pathValue(),
                    this::reply,
                    lane.loop(),
                    receipt);
            return null;
        } catch (RuntimeException e) {
            return Reply.failure(e);
        }
    }

    /** The head was not the end of the request. */
    final void expectMore() {
        endsAfterHead = true;
    }

    /** Takes a part of the body, or drops it if the request has been refused. */
    final void read(ByteBuf part) {
        if (!part.isReadable()) {
            return;
        }
        progressed(part.readableBytes());
        if (body != null) {
            try {
                body.add(part);
            } catch (Refusal refusal) {
                reply(Reply.failure(refusal));
            }
        }
    }

    /** The request is whole. */
    final void dispatch() {
        Route taken = route;
        Request whole = request;
        if (taken == null || whole == null || body == null) {
            return;
        }
        try {
            // Even a request with no body can end long after its head. Its quota is spent only once.
            if (taken.takesBody()) {
                front.guard().check(taken.access(), whole.headers());
            } else if (endsAfterHead) {
                front.guard().identify(taken.access(), whole.headers());
            }
        } catch (RuntimeException e) {
            reply(Reply.failure(e));
            return;
        }
        whole.append(body.whole());
        body = null;
        handling = true;
        turn.handlingBegan();
        if (taken.handler() instanceof Route.OnLoop
                || taken.access().isOperatorOnly()
                || !taken.method().equals(HttpMethod.GET)) {
            front.dispatcher().serve(taken, whole, this::handled);
            return;
        }
        Runnable refuse = () -> handled(Reply.failure(Refusal.overloaded()));
        job = lane.queue().admit(taken.access() == Route.Access.ANYONE ? HttpFront.STRANGER : whole.caller(), false);
        if (job == null) {
            refuse.run();
        } else {
            inTurn(() -> front.dispatcher().serve(taken, whole, reply -> inTurn(() -> handled(reply), refuse)), refuse);
        }
    }

    /** {@link HttpFront#STRANGER}, unless it was let in by a key, a token or the quota of apps without a key. */
    final String caller() {
        return caller;
    }

    /** Whether each piece of the reply waits {@link #inTurn}. */
    final boolean takesTurns() {
        return job != null && !job.isClosed();
    }

    /** Runs some work when the loop's queue gets to it, unless the exchange has been finished by then. */
    final void inTurn(Runnable work) {
        inTurn(work, () -> {});
    }

    private void inTurn(Runnable work, Runnable dropped) {
        Objects.requireNonNull(job).queue(new FairQueue.Step() {
            @Override
            public void run() {
                work.run();
            }

            @Override
            public void drop() {
                dropped.run();
            }

            @Override
            public void threw(RuntimeException bug) {
                broke(bug);
            }
        });
    }

    private void handled(Reply reply) {
        handling = false;
        turn.handlingEnded();
        if (finished) {
            memory.release();
        } else if (job != null) {
            job.neverShed();
        } else if (isLongWork(reply)) {
            job = lane.queue().readmit(caller);
        }
        reply(reply);
    }

    /** The report on a push can have half a million lines, and each is made on the loop. */
    private boolean isLongWork(Reply reply) {
        return route != null
                && route.access() == Route.Access.PUSHER
                && reply.content().heapBytes() > Content.PIECE_BYTES;
    }

    /** Does nothing after the first reply, or once the client has left. */
    final void reply(Reply made) {
        if (replied || finished) {
            if (made.content() instanceof StreamContent unwanted) {
                unwanted.close();
            }
            return;
        }
        stream = made.content() instanceof StreamContent endless ? endless : null;
        replied = true;
        body = null;
        request = null;
        deadline.restart(System.nanoTime());
        try {
            Reply held = memory.hold(made);
            Reply reply = fromEventSource ? EventSources.retriable(held) : held;
            if (generation != null) {
                reply.with(GENERATION, generation);
            }
            if (front.guard().isSlow()) {
                reply.with(SearchUrl.SLOW_HEADER, "true");
            }
            if (route != null && route.access() == Route.Access.APP) {
                Cors.allowAnyOrigin(reply);
            }
            transmit(reply.status(), reply.headers(), headOnly && stream != null ? Content.NONE : reply.content());
        } catch (RuntimeException e) {
            broke(e);
        }
    }

    /** The client has sent more of the request, or taken more of the reply. */
    final void progressed(int bytes) {
        deadline.progressed(System.nanoTime(), bytes);
    }

    /**
     * If the reply is a stream that has no piece yet, this returns true, and has {@code then} run once there is one. The time
     * in between is not the client's to answer for.
     */
    final boolean awaitsStream(Runnable then) {
        if (stream == null) {
            return false;
        }
        deadline.restart(System.nanoTime());
        if (stream.hasPiece()) {
            return false;
        }
        deadline.pause();
        stream.onPiece(() -> {
            deadline.restart(System.nanoTime());
            try {
                then.run();
            } catch (RuntimeException e) {
                broke(e);
            }
        });
        return true;
    }

    final boolean isOverdue(long nowNanos) {
        return deadline.isOverdue(nowNanos, memory.callerRanShort()) && !handling;
    }

    /** The socket has taken the whole reply. */
    final void sent(HttpResponseStatus status) {
        long nowNanos = System.nanoTime();
        turn.progressed(nowNanos);
        front.observer().served(route, status.code(), nowNanos - arrivedNanos);
    }

    /** All has been read and sent, or else the client has left. */
    final void finish() {
        if (finished) {
            return;
        }
        finished = true;
        body = null;
        lane.finished(this);
        memory.leaveConnection();
        if (job != null) {
            job.close();
        }
        if (!handling) {
            memory.release();
        }
        if (stream != null) {
            stream.close();
        }
        Request left = request;
        request = null;
        if (left != null) {
            left.abandon();
        }
    }
}
