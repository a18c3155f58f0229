package org.harbinger.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import org.harbinger.api.Refusal;
import org.harbinger.wire.Format;
import org.harbinger.wire.Parameters;
import org.harbinger.wire.Url;
import org.jspecify.annotations.Nullable;

/**
 * One request and its reply, in either version of HTTP, on their connection's loop: head, body, handler, reply.
 *
 * <p>A request is judged by its head, so a body is kept only for a caller who may send one.
 */
abstract class Exchange {
    private final HttpFront front;
    private final HttpLane lane;
    private final Turn turn;
    private final HttpHeaders headers;
    private final long arrivedNanos = System.nanoTime();
    private @Nullable Route route;
    /** Null unless the request was let in, and has no reply yet. */
    private @Nullable Request request;

    private long bodyBytes;
    private boolean handling;
    private boolean over;

    Exchange(HttpFront front, HttpLane lane, Turn turn, HttpHeaders headers) {
        this.front = front;
        this.lane = lane;
        this.turn = turn;
        this.headers = headers;
        turn.progressed(arrivedNanos);
    }

    /** Starts to send the one reply. */
    abstract void transmit(HttpResponseStatus status, HttpHeaders replyHeaders, Content content);

    /** Making or sending the reply has thrown. */
    abstract void broke(RuntimeException cause);

    /** Gives the refusal of a request that is not let in. */
    final @Nullable Reply open(HttpMethod method, String target, long declaredBytes) {
        try {
            Url url = Url.parse(target);
            Router.Match match = front.router().match(url);
            route = match.routeFor(method);
            if (route == null) {
                return Cors.replyToOtherMethod(method, match);
            }
            String caller = front.guard().check(route.access(), headers);
            if (route.handler() instanceof Route.OnLoop handler && handler.turnsAway(caller, lane.loop())) {
                return Reply.failure(Refusal.overloaded());
            }
            if (!headers.get(HttpHeaderNames.CONTENT_ENCODING, "identity").equals("identity")) {
                return Reply.problem(
                        HttpResponseStatus.UNSUPPORTED_MEDIA_TYPE, "send the body uncompressed", "Content-Encoding");
            }
            if (!headers.get(HttpHeaderNames.TRANSFER_ENCODING, "chunked").equalsIgnoreCase("chunked")) {
                return Reply.problem(
                        HttpResponseStatus.NOT_IMPLEMENTED, "send the body uncompressed", "Transfer-Encoding");
            }
            requireBodyFits(route, declaredBytes);
            Parameters parameters = url.parameters();
            // Links to pages may carry anything.
            if (route.access() != Route.Access.ANYONE || !route.parameters().isEmpty()) {
                parameters.allowOnly(route.parameters());
            }
            request =
                    new Request(caller, headers, parameters, match.pathValue(), this::reply, lane.loop(), arrivedNanos);
            return null;
        } catch (RuntimeException e) {
            return Reply.failure(e);
        }
    }

    /** Takes a part of the body, or drops it if the request has been refused. */
    final void read(ByteBuf part) {
        int length = part.readableBytes();
        if (route != null && request != null && length > 0) {
            try {
                requireBodyFits(route, bodyBytes + length);
                front.reserveBodyBytes(length);
                bodyBytes += length;
                request.append(ByteBufUtil.getBytes(part));
            } catch (Refusal refusal) {
                reply(Reply.failure(refusal));
            }
        }
    }

    /** The request is whole. */
    final void dispatch() {
        if (route != null && request != null) {
            handling = true;
            turn.handlingBegan();
            front.dispatcher().serve(route, request);
        }
    }

    /** Does nothing after the first reply, or once the client has left. */
    final void reply(Reply reply) {
        if (over) {
            return;
        }
        end();
        if (route != null && route.access() == Route.Access.APP) {
            Cors.allowAnyOrigin(reply);
        }
        try {
            // A search compresses its own answer, before its last look at the clock.
            boolean compressing = route != null
                    && route.handler() instanceof Route.Blocking
                    && Format.weightIn(headers.get(HttpHeaderNames.ACCEPT_ENCODING, ""), "gzip") > 0;
            Content content = compressing ? Compressed.ifLong(reply, ByteBufAllocator.DEFAULT) : reply.content();
            transmit(reply.status(), reply.headers(), content);
        } catch (RuntimeException e) {
            broke(e);
        }
    }

    /** The socket has taken the whole reply. */
    final void sent(HttpResponseStatus status) {
        long nowNanos = System.nanoTime();
        turn.progressed(nowNanos);
        front.observer().served(route, status.code(), nowNanos - arrivedNanos);
    }

    final void clientLeft() {
        Request left = request;
        end();
        if (left != null) {
            left.abandon();
        }
    }

    private void end() {
        over = true;
        request = null;
        if (bodyBytes > 0) {
            front.releaseBodyBytes(bodyBytes);
            bodyBytes = 0;
        }
        if (handling) {
            handling = false;
            turn.handlingEnded();
        }
    }

    private static void requireBodyFits(Route route, long bytes) {
        if (bytes > route.maxBodyBytes()) {
            throw new Refusal(
                    Refusal.Code.TOO_LARGE, "body", "body must be at most " + route.maxBodyBytes() + " bytes here");
        }
    }
}
