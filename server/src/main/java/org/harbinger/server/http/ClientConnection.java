package org.harbinger.server.http;

import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.handler.codec.http.TooLongHttpLineException;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import org.harbinger.api.Refusal;
import org.harbinger.runtime.Cancellable;
import org.harbinger.wire.Parameters;
import org.harbinger.wire.Url;
import org.jspecify.annotations.Nullable;

/**
 * One client's connection, on its loop. It serves one request at a time: head, body, handler, reply.
 *
 * <p>A request is judged by its head, so a body is kept only for a caller who may send one. A refused request's body is
 * read and dropped, so that the refusal is not lost in a reset.
 */
final class ClientConnection extends ChannelInboundHandlerAdapter {
    /** An event for the pipeline. */
    static final Object CLOSE_IF_IDLE = new Object();

    /** The longest that a client may take to send a request, body included, or to read a reply. */
    private static final long CLIENT_PATIENCE_NANOS = 60_000_000_000L;

    private static final long CHECK_PERIOD_NANOS = 5_000_000_000L;

    private final HttpFront front;
    private final HttpLane lane;
    /** Requests sent ahead of their turn. Reading stops while there are any, so this holds one read's worth. */
    private final Deque<HttpObject> early = new ArrayDeque<>(1);

    private @Nullable Exchange current;
    private @Nullable Transfer transfer;
    private @Nullable Cancellable watchdog;
    private long clientTurnSinceNanos = System.nanoTime();

    ClientConnection(HttpFront front, HttpLane lane) {
        this.front = front;
        this.lane = lane;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        context.channel().closeFuture().addListener(_ -> {
            if (current != null) {
                current.clientLeft();
            }
        });
        watchdog = lane.loop().repeat(CHECK_PERIOD_NANOS, () -> {
            boolean serversTurn = current != null && current.handling;
            if (!serversTurn && System.nanoTime() - clientTurnSinceNanos > CLIENT_PATIENCE_NANOS) {
                context.close();
            }
        });
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        if (!(message instanceof HttpObject part)) {
            ReferenceCountUtil.release(message);
            context.close();
        } else if (early.isEmpty() && wantsInput()) {
            take(context, part);
        } else {
            early.add(part);
            context.channel().config().setAutoRead(false);
        }
    }

    private boolean wantsInput() {
        return current == null || !current.fullyRead;
    }

    private void take(ChannelHandlerContext context, HttpObject part) {
        try {
            if (part instanceof HttpRequest head) {
                if (transfer != null) {
                    transfer.readerCaughtUp();
                    transfer = null;
                }
                current = new Exchange(context, head);
                current.open();
            }
            if (current != null && part.decoderResult().isFailure()) {
                current.refuseMalformed(part.decoderResult().cause());
            } else if (current != null && part instanceof HttpContent content) {
                current.read(content);
            }
        } finally {
            ReferenceCountUtil.release(part);
        }
    }

    private void takeEarly(ChannelHandlerContext context) {
        while (!early.isEmpty() && wantsInput()) {
            take(context, early.remove());
        }
        context.channel().config().setAutoRead(early.isEmpty());
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (CLOSE_IF_IDLE.equals(event) && current == null) {
            context.close();
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        if (watchdog != null) {
            watchdog.cancel();
        }
        early.forEach(ReferenceCountUtil::release);
        early.clear();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        HttpFront.logBroken(cause);
        context.close();
    }

    /** One request and its reply. It ends when the first is fully read and the second fully sent, in either order. */
    private final class Exchange {
        private final ChannelHandlerContext context;
        private final HttpRequest head;
        private final long arrivedNanos = System.nanoTime();
        private @Nullable Route route;
        /** Null unless the request was let in and its handler has yet to start. */
        private @Nullable Request request;

        private long bodyBytes;
        private boolean keepAlive;
        /** Whether the client may still be sending bytes that will never be parsed. */
        private boolean abandoned;

        private boolean fullyRead;
        private boolean handling;
        private boolean replied;
        private boolean fullySent;

        Exchange(ChannelHandlerContext context, HttpRequest head) {
            this.context = context;
            this.head = head;
            this.keepAlive = HttpUtil.isKeepAlive(head) && isHttp11();
            clientTurnSinceNanos = arrivedNanos;
        }

        private boolean isHttp11() {
            return head.protocolVersion().equals(HttpVersion.HTTP_1_1);
        }

        void open() {
            if (head.decoderResult().isFailure()) {
                return;
            }
            try {
                Url url = Url.parse(head.uri());
                Router.Match match = front.router().match(url);
                route = match.routeFor(head.method());
                if (route == null) {
                    refuse(Cors.replyToOtherMethod(head.method(), match));
                    return;
                }
                String caller = front.guard().check(route.access(), head.headers());
                if (!head.headers()
                        .get(HttpHeaderNames.CONTENT_ENCODING, "identity")
                        .equals("identity")) {
                    refuse(Reply.problem(
                            HttpResponseStatus.UNSUPPORTED_MEDIA_TYPE,
                            "send the body uncompressed",
                            "Content-Encoding"));
                    return;
                }
                String framing = head.headers().get(HttpHeaderNames.TRANSFER_ENCODING, "chunked");
                if (!framing.equalsIgnoreCase("chunked")) {
                    refuse(Reply.problem(
                            HttpResponseStatus.NOT_IMPLEMENTED, "send the body uncompressed", "Transfer-Encoding"));
                    return;
                }
                requireBodyFits(route, HttpUtil.getContentLength(head, 0L));
                Parameters parameters = url.parameters();
                if (route.access() != Route.Access.ANYONE
                        || !route.parameters().isEmpty()) { // Links to pages may carry anything.
                    parameters.allowOnly(route.parameters());
                }
                request = new Request(
                        caller, head.headers(), parameters, match.pathValue(), this::answer, lane.loop(), arrivedNanos);
                if (HttpUtil.is100ContinueExpected(head)) {
                    context.writeAndFlush(
                            new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
                }
            } catch (RuntimeException e) {
                refuse(Reply.failure(e));
            }
        }

        private void refuse(Reply reply) {
            if (HttpUtil.is100ContinueExpected(head)) { // The client may now send its body, or not.
                abandon();
            }
            send(reply);
        }

        private void abandon() {
            keepAlive = false;
            fullyRead = true;
            abandoned = true;
        }

        void refuseMalformed(Throwable cause) {
            abandon();
            HttpResponseStatus status = switch (cause) {
                case TooLongHttpLineException _ -> HttpResponseStatus.REQUEST_URI_TOO_LONG;
                case TooLongHttpHeaderException _ -> HttpResponseStatus.REQUEST_HEADER_FIELDS_TOO_LARGE;
                default -> HttpResponseStatus.BAD_REQUEST;
            };
            if (replied) {
                endIfDone();
            } else {
                send(Reply.problem(
                        status, "the request is not valid HTTP, or its address or headers are too long", null));
            }
        }

        void read(HttpContent content) {
            int length = content.content().readableBytes();
            if (route != null && request != null && length > 0) {
                try {
                    requireBodyFits(route, bodyBytes + length);
                    front.reserveBodyBytes(length);
                    bodyBytes += length;
                    request.append(ByteBufUtil.getBytes(content.content()));
                } catch (Refusal refusal) {
                    send(Reply.failure(refusal));
                }
            }
            if (content instanceof LastHttpContent) {
                fullyRead = true;
                if (route != null && request != null) {
                    handling = true;
                    front.dispatcher().serve(route, request);
                } else {
                    endIfDone();
                }
            }
        }

        private static void requireBodyFits(Route route, long bytes) {
            if (bytes > route.maxBodyBytes()) {
                throw new Refusal(
                        Refusal.Code.TOO_LARGE, "body", "body must be at most " + route.maxBodyBytes() + " bytes here");
            }
        }

        void dropBody() {
            request = null;
            if (bodyBytes > 0) {
                front.releaseBodyBytes(bodyBytes);
                bodyBytes = 0;
            }
        }

        private void answer(Reply reply) {
            try {
                send(reply);
            } catch (RuntimeException e) {
                exceptionCaught(context, e);
            }
        }

        void clientLeft() {
            Request left = request;
            dropBody();
            if (left != null) {
                left.abandon();
            }
        }

        private void send(Reply reply) {
            dropBody();
            handling = false;
            replied = true;
            clientTurnSinceNanos = System.nanoTime();
            if (route != null && route.access() == Route.Access.APP) {
                Cors.allowAnyOrigin(reply);
            }
            keepAlive &= !front.isDraining();
            if (!keepAlive) {
                reply.with(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE);
            }
            transfer = new Transfer(context, lane, reply.content(), () -> {
                front.observer().served(route, reply.status().code(), System.nanoTime() - arrivedNanos);
                fullySent = true;
                forgetTransferUnlessItMayExpire();
                endIfDone();
            });
            transfer.start(reply.status(), reply.headers(), isHttp11());
        }

        /** An idle connection would otherwise keep its last answer on the heap. */
        private void forgetTransferUnlessItMayExpire() {
            if (transfer != null && !transfer.mayExpire()) {
                transfer = null;
            }
        }

        private void endIfDone() {
            if (!fullyRead || !fullySent) {
                return;
            }
            if (abandoned && context.channel() instanceof DuplexChannel socket) {
                socket.shutdownOutput(); // Closing over unread bytes would reset the connection, and lose the reply.
                lane.loop().schedule(CHECK_PERIOD_NANOS, context::close);
                return;
            }
            if (!keepAlive) {
                context.close();
                return;
            }
            current = null;
            clientTurnSinceNanos = System.nanoTime();
            if (!early.isEmpty()) {
                context.executor().schedule(() -> takeEarly(context), 0, TimeUnit.NANOSECONDS);
            }
        }
    }
}
