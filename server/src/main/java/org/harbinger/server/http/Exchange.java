package org.harbinger.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.Arrays;
import java.util.Objects;
import org.harbinger.api.Refusal;
import org.harbinger.runtime.ByteBudget;
import org.harbinger.runtime.FairQueue;
import org.harbinger.wire.Parameters;
import org.harbinger.wire.Url;
import org.jspecify.annotations.Nullable;

/**
 * One request and its reply, in either version of HTTP, on their connection's loop: head, body, handler, reply.
 *
 * <p>A request is judged by its head, so a body is kept only for a caller who may send one. What it holds is charged to
 * that caller until it is {@linkplain #finish finished} and its handler has returned.
 */
abstract class Exchange {
    /** The objects of a request, its stream and its reply. */
    private static final int OWN_BYTES = 2 << 10;

    /** A health check or a reply of up to this much goes on even if the budget has no room for it. */
    private static final int LITTLE_BYTES = 5 << 10;

    /** A handler takes about this many times a body's size to parse it and carry it out. */
    private static final int WORK_PER_BODY_BYTE = 6;

    /** One that takes a larger body works through it in batches. */
    private static final int MOST_WORK_BYTES = 32 << 20;

    private static final byte[] NO_BODY = {};

    /** While its caller is short of memory, an exchange is cut once its client has done nothing for this long. */
    private static final long SHORT_TIMEOUT_NANOS = 1_000_000_000;

    private final HttpFront front;
    private final HttpLane lane;
    private final Turn turn;
    private final Footprint footprint;
    private final Receipt receipt;
    /** When its turn came. */
    private final long arrivedNanos = System.nanoTime();

    private @Nullable Route route;
    /** Null unless the request was let in, and has no reply yet. */
    private @Nullable Request request;

    private String account = HttpFront.STRANGER;
    private ByteBudget.Charge charge;
    /** How much of the charge the footprint has been told of. */
    private long toldBytes;
    /** Null for a search, which has its own, and for writes, the operator's requests and health checks, which never wait. */
    private FairQueue.@Nullable Job job;

    private byte[] body = NO_BODY;
    private int bodyBytes;

    private long clientsTurnFromNanos = arrivedNanos;
    private long progressedNanos = arrivedNanos;
    /** Whether its caller has run short of memory since then. */
    private boolean lacking;

    /** Null unless the reply is a stream. */
    private @Nullable StreamContent stream;

    private boolean awaitingStream;
    private boolean headOnly;
    private boolean handling;
    private boolean replied;
    private boolean finished;

    Exchange(HttpFront front, HttpLane lane, Turn turn, Footprint footprint, Receipt receipt) {
        this.receipt = receipt;
        this.front = front;
        this.lane = lane;
        this.turn = turn;
        this.footprint = footprint;
        this.charge = lane.queue().budget().open(account, ByteBudget.Share.STRANGER);
        turn.progressed(arrivedNanos);
        lane.opened(this);
    }

    /** Starts to send the one reply. */
    abstract void transmit(HttpResponseStatus status, HttpHeaders replyHeaders, Content content);

    /** Making or sending the reply has thrown. */
    abstract void broke(RuntimeException cause);

    /** Gives up on the client. */
    abstract void cut();

    /** The request is being refused, because its caller's line is overloaded. */
    void turnedAway(Route asked, String caller) {}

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
            String caller = front.guard().check(route.access(), headers);
            chargeTo(caller, route.access());
            if (route.handler() instanceof Route.OnLoop handler && handler.turnsAway(caller, lane.loop())) {
                turnedAway(route, caller);
                return Reply.failure(Refusal.overloaded());
            }
            if (!headers.getAll(HttpHeaderNames.CONTENT_ENCODING).stream().allMatch("identity"::equalsIgnoreCase)) {
                return Reply.problem(
                        HttpResponseStatus.UNSUPPORTED_MEDIA_TYPE, "send the body uncompressed", "Content-Encoding");
            }
            // It may refuse, which must come before a write and not after.
            var _ = Compressed.isAccepted(headers);
            requireBodyFits(route, declaredBytes);
            holdHead(route, OWN_BYTES + Heads.heapBytes(target, headers));
            // Links to pages may carry anything.
            boolean heeded =
                    route.access() != Route.Access.ANYONE || !route.parameters().isEmpty();
            Parameters parameters = (heeded ? url : new Url(url.path(), "")).parameters();
            parameters.allowOnly(route.parameters());
            // Of several bodies that do not fit together, the first then goes through.
            makeRoom((int) Math.max(0, declaredBytes));
            request = new Request(caller, headers, parameters, match.pathValue(), this::reply, lane.loop(), receipt);
            return null;
        } catch (RuntimeException e) {
            return Reply.failure(e);
        }
    }

    private void chargeTo(String caller, Route.Access access) {
        if (access != Route.Access.ANYONE) {
            ByteBudget.Share share = access.isOperatorOnly() ? ByteBudget.Share.OPERATOR : ByteBudget.Share.SMALL;
            account = caller;
            charge = charge.movedTo(caller, share);
            footprint.usedBy(caller, access.isOperatorOnly() ? share : ByteBudget.Share.CONNECTION);
        }
    }

    private void holdHead(Route taken, long headBytes) {
        if (taken.isHealthCheck() && headBytes <= LITTLE_BYTES) {
            if (!charge.add(headBytes)) {
                lane.leftUncharged(this);
            }
        } else {
            require(headBytes);
        }
    }

    private void makeRoom(int bytes) {
        if (bytes > body.length) {
            require(withWork(bytes) - withWork(body.length));
            body = Arrays.copyOf(body, bytes);
        }
    }

    private static long withWork(long bodyBytes) {
        return bodyBytes + Math.min(WORK_PER_BODY_BYTE * bodyBytes, MOST_WORK_BYTES);
    }

    /** Charges for more, or refuses the request. */
    private void require(long bytes) {
        if (charge.add(bytes)) {
            return;
        }
        throw isOperators() && charge.bytes() + bytes > charge.mostBytes()
                ? new Refusal(
                        Refusal.Code.TOO_LARGE, "body", "body is too large for this server's heap; send it in parts")
                : Refusal.overloaded();
    }

    /** Takes a part of the body, or drops it if the request has been refused. */
    final void read(ByteBuf part) {
        int length = part.readableBytes();
        if (route != null && request != null && length > 0) {
            try {
                progressed();
                int needed = bodyBytes + length;
                requireBodyFits(route, needed);
                if (needed > body.length) {
                    makeRoom((int) Math.min(2L * needed, route.maxBodyBytes()));
                }
                part.getBytes(part.readerIndex(), body, bodyBytes, length);
                bodyBytes = needed;
            } catch (Refusal refusal) {
                reply(Reply.failure(refusal));
            }
        }
    }

    /** The request is whole. */
    final void dispatch() {
        Route taken = route;
        Request whole = request;
        if (taken == null || whole == null) {
            return;
        }
        whole.append(bodyBytes == body.length ? body : Arrays.copyOf(body, bodyBytes));
        body = NO_BODY;
        handling = true;
        turn.handlingBegan();
        if (taken.handler() instanceof Route.OnLoop
                || isOperators()
                || !taken.method().equals(HttpMethod.GET)) {
            front.dispatcher().serve(taken, whole, this::handled);
            return;
        }
        Runnable refuse = () -> handled(Reply.failure(Refusal.overloaded()));
        job = lane.queue().admit(account, false);
        if (job == null) {
            refuse.run();
        } else {
            inTurn(() -> front.dispatcher().serve(taken, whole, reply -> inTurn(() -> handled(reply), refuse)), refuse);
        }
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
            charge.close();
        }
        reply(reply);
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
        body = NO_BODY;
        request = null;
        progressed();
        clientsTurnFromNanos = progressedNanos;
        try {
            Reply reply = hold(made);
            if (route != null && route.access() == Route.Access.APP) {
                Cors.allowAnyOrigin(reply);
            }
            transmit(
                    reply.status(),
                    reply.headers(),
                    headOnly && stream != null ? Content.of(NO_BODY) : reply.content());
        } catch (RuntimeException e) {
            broke(e);
        }
    }

    /** Charges for a reply in place of its request, and gives it, or else a refusal if there is no room for it. */
    private Reply hold(Reply reply) {
        long bytes = OWN_BYTES + reply.content().heapBytes();
        toldBytes = bytes;
        Reply held = reply;
        if (!charge.add(bytes - charge.bytes())) {
            if (bytes > LITTLE_BYTES && isOperators() && !account.equals(HttpFront.STRANGER)) {
                // It may tell of a write that has been made.
                charge.force(bytes - charge.bytes());
            } else {
                held = bytes > LITTLE_BYTES ? Reply.failure(Refusal.overloaded()) : reply;
                toldBytes = LITTLE_BYTES;
                lane.leftUncharged(this);
            }
        }
        footprint.exchangeGrew(toldBytes);
        return held;
    }

    private boolean isOperators() {
        return route != null && route.access().isOperatorOnly();
    }

    /** The client has sent more of the request, or taken more of the reply. */
    final void progressed() {
        progressedNanos = System.nanoTime();
        lacking = false;
    }

    /**
     * If the reply is a stream that has no piece yet, this returns true, and has {@code then} run once there is one. The time
     * in between is not the client's to answer for.
     */
    final boolean awaitsStream(Runnable then) {
        if (stream == null) {
            return false;
        }
        restartClientsTurn();
        awaitingStream = !stream.hasPiece();
        if (awaitingStream) {
            stream.onPiece(() -> {
                awaitingStream = false;
                restartClientsTurn();
                try {
                    then.run();
                } catch (RuntimeException e) {
                    broke(e);
                }
            });
        }
        return awaitingStream;
    }

    private void restartClientsTurn() {
        progressed();
        clientsTurnFromNanos = progressedNanos;
        turn.progressed(progressedNanos);
    }

    final boolean isOverdue(long nowNanos) {
        lacking |= charge.callerRanShort() && !isOperators();
        return !handling
                && !awaitingStream
                && (nowNanos - clientsTurnFromNanos >= ConnectionLimiter.CLIENT_TIMEOUT_NANOS
                        || (lacking && nowNanos - progressedNanos >= SHORT_TIMEOUT_NANOS));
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
        body = NO_BODY;
        lane.finished(this);
        footprint.exchangeGrew(-toldBytes);
        if (job != null) {
            job.close();
        }
        if (!handling) {
            charge.close();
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

    private static void requireBodyFits(Route route, long bytes) {
        if (bytes > route.maxBodyBytes()) {
            throw new Refusal(
                    Refusal.Code.TOO_LARGE, "body", "body must be at most " + route.maxBodyBytes() + " bytes here");
        }
    }
}
