package org.harbinger.server.http;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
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
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One client's HTTP/1 connection, on its loop. It serves one request at a time. A refused request's body is read and
 * dropped, so that the refusal is not lost in a reset.
 */
final class Http1ServerHandler extends ChannelInboundHandlerAdapter {
    private static final long LINGER_NANOS = 5_000_000_000L;
    private static final int MOST_PIPELINED_REQUESTS = 128;

    private record Early(HttpObject part, Receipt receipt) {}

    private final HttpFront front;
    private final Turn turn;
    private final Footprint footprint;
    /** Requests sent ahead of their turn. Reading stops while there are any, so this holds one read's worth. */
    private final Deque<Early> early = new ArrayDeque<>(1);

    private final Backlog backlog = new Backlog();

    @SuppressWarnings("NullAway.Init") // Set as the handler is added.
    private ChannelHandlerContext context;

    @SuppressWarnings("NullAway.Init")
    private SocketWriter writer;

    private HttpLane lane;
    private boolean moving;
    private @Nullable Current current;
    private @Nullable Transfer transfer;
    /** The requests that have been decoded, and whose replies have yet to begin. */
    private int unanswered;

    Http1ServerHandler(HttpFront front, Turn turn, Footprint footprint) {
        this.footprint = footprint;
        this.front = front;
        this.lane = front.reserve();
        this.turn = turn;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        this.context = context;
        this.writer = new SocketWriter(context);
        context.channel().closeFuture().addListener(_ -> {
            if (current != null) {
                current.finish();
            }
        });
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        if (!(message instanceof HttpObject part)
                || (part instanceof HttpRequest && ++unanswered > MOST_PIPELINED_REQUESTS)) {
            ReferenceCountUtil.release(message);
            context.close();
        } else if (early.isEmpty() && wantsInput()) {
            HttpLane lighter = mayMoveFor(part) ? front.balancer().lighterThan(lane) : null;
            if (lighter == null) {
                take(part, backlog.receipt());
            } else {
                moveTo(lighter, new Early(part, backlog.receipt()));
            }
        } else {
            early.add(new Early(part, backlog.receipt()));
            backlog.stopReading(context.channel());
        }
    }

    private boolean mayMoveFor(HttpObject part) {
        return part instanceof HttpRequest
                && isBetweenRequests()
                && writer.isIdle()
                && context.channel().isOpen();
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        backlog.readEnded(context.channel());
        context.fireChannelReadComplete();
    }

    /** Whether every request that has been decoded has had its whole reply, and another is welcome. */
    boolean isBetweenRequests() {
        return current == null && early.isEmpty() && !moving && !front.isDraining();
    }

    HttpLane lane() {
        return lane;
    }

    /** Takes a whole GET request whose head the loop has seen before. Call it only {@link #isBetweenRequests}. */
    void takeKnown(HeadCache.Entry head, String target) {
        if (head.overload != null && refusesAgain(head.overload)) {
            return;
        }
        channelRead(context, new HeadCache.Head(head, target));
        channelRead(context, LastHttpContent.EMPTY_LAST_CONTENT);
    }

    /**
     * Sends a ready-made refusal, with no exchange, if the overload goes on. In a flood, answers get only the time that
     * refusals leave.
     */
    private boolean refusesAgain(Overload overload) {
        lane.queue().catchUp();
        if (!writer.isIdle() || !overload.goesOn(lane.loop())) {
            return false;
        }
        forgetLastReply();
        footprint.caughtUp();
        turn.progressed(System.nanoTime());
        front.observer().served(overload.route(), HttpResponseStatus.TOO_MANY_REQUESTS.code(), 0);
        writer.write(Content.NONE, lane.encoder().overloadRefusal());
        return true;
    }

    /** A new request shows that the client has read it. */
    private void forgetLastReply() {
        if (transfer != null) {
            transfer.readerCaughtUp();
            transfer = null;
        }
    }

    private boolean wantsInput() {
        return !moving && (current == null || !current.fullyRead);
    }

    private void take(HttpObject part, Receipt receipt) {
        if (!context.channel().isOpen()) {
            // The decoder gives what it has left after a close, and nothing would finish an exchange begun then.
            ReferenceCountUtil.release(part);
            return;
        }
        if (lane.equals(front.reserve()) && part instanceof HttpRequest head && !front.mayUseReserve(head)) {
            turn.calledBy(front.callerOf(head));
            moveTo(front.balancer().nextLane(), new Early(part, receipt));
            return;
        }
        try {
            if (part instanceof HttpRequest head) {
                forgetLastReply();
                current = new Current(head, receipt);
                current.begin(head);
            }
            if (current != null && part.decoderResult().isFailure()) {
                current.refuseMalformed(part.decoderResult().cause());
            } else if (current != null && part instanceof HttpContent content) {
                current.take(content);
            }
        } finally {
            ReferenceCountUtil.release(part);
        }
    }

    private void moveTo(HttpLane to, Early request) {
        forgetLastReply();
        early.addFirst(request);
        backlog.stopReading(context.channel());
        moving = true;
        LoopBalancer.move(context.channel(), to, () -> {
            lane = to;
            moving = false;
            takeEarly();
        });
    }

    /** The connection may have left this loop by the time that it is the next request's turn. */
    private void takeEarlyInNextRound() {
        Runnable take = () -> {
            if (context.channel().eventLoop().inEventLoop()) {
                takeEarly();
            }
        };
        lane.eventLoop().schedule(take, 0, TimeUnit.NANOSECONDS);
    }

    private void takeEarly() {
        while (!early.isEmpty() && wantsInput()) {
            Early next = early.remove();
            take(next.part, next.receipt);
        }
        if (early.isEmpty()) {
            backlog.resumeReading(context.channel());
        }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (HttpFront.CLOSE_IF_IDLE.equals(event) && current == null && !moving) {
            context.close();
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        early.forEach(left -> ReferenceCountUtil.release(left.part));
        early.clear();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        HttpFront.logBroken(cause);
        context.close();
    }

    /** One request and its reply. It ends when the first is fully read and the second fully sent, in either order. */
    private final class Current extends Exchange {
        private final boolean http11;
        private final boolean headOnly;
        private final HeadCache.@Nullable Entry cached;
        private boolean keepAlive;
        /** Whether the client may still be sending bytes that will never be parsed. */
        private boolean abandoned;

        private boolean fullyRead;
        private boolean fullySent;
        private boolean ended;

        Current(HttpRequest head, Receipt receipt) {
            super(front, lane, turn, footprint, receipt);
            this.http11 = head.protocolVersion().equals(HttpVersion.HTTP_1_1);
            this.headOnly = head.method().equals(HttpMethod.HEAD);
            this.cached = head instanceof HeadCache.Head known ? known.entry : null;
            this.keepAlive = HttpUtil.isKeepAlive(head) && http11;
        }

        void begin(HttpRequest head) {
            if (head.decoderResult().isFailure()) {
                return;
            }
            List<String> codings = head.headers().getAll(HttpHeaderNames.TRANSFER_ENCODING);
            if (!codings.isEmpty() && !String.join(",", codings).equalsIgnoreCase("chunked")) {
                abandon(); // Nobody knows where its body ends.
                reply(Reply.problem(
                        HttpResponseStatus.NOT_IMPLEMENTED, "send the body uncompressed", "Transfer-Encoding"));
                return;
            }
            long declaredBytes = HttpUtil.getContentLength(head, 0L);
            if (declaredBytes > 0 || !codings.isEmpty()) {
                expectMore();
            }
            Reply refusal = open(head.method(), head.uri(), head.headers(), declaredBytes);
            boolean waitsToSend = HttpUtil.is100ContinueExpected(head);
            if (refusal != null) {
                if (waitsToSend) { // The client may now send its body, or not.
                    abandon();
                }
                reply(refusal);
            } else if (waitsToSend) {
                Http1Encoder interim =
                        lane.encoder().head(true, HttpResponseStatus.CONTINUE, EmptyHttpHeaders.INSTANCE);
                writer.write(Content.NONE, interim.plain(Unpooled.EMPTY_BUFFER));
            }
        }

        private void abandon() {
            keepAlive = false;
            fullyRead = true;
            abandoned = true;
        }

        void refuseMalformed(Throwable cause) {
            abandon();
            endIfDone();
            reply(
                    switch (cause) {
                        case TooLongHttpLineException _ -> Heads.tooLong(HttpResponseStatus.REQUEST_URI_TOO_LONG);
                        case TooLongHttpHeaderException _ ->
                            Heads.tooLong(HttpResponseStatus.REQUEST_HEADER_FIELDS_TOO_LARGE);
                        default -> Reply.problem(HttpResponseStatus.BAD_REQUEST, "the request is not valid HTTP", null);
                    });
        }

        void take(HttpContent content) {
            read(content.content());
            if (content instanceof LastHttpContent) {
                fullyRead = true;
                if (early.isEmpty()) {
                    footprint.caughtUp();
                }
                dispatch();
                endIfDone();
            }
        }

        @Override
        void transmit(HttpResponseStatus status, HttpHeaders headers, Content content) {
            unanswered--;
            keepAlive &= !front.isDraining();
            if (!keepAlive) {
                headers.set(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE);
            }
            transfer = new Transfer(context, writer, lane, this, content, () -> {
                sent(status);
                fullySent = true;
                forgetTransferUnlessItMayExpire();
                endIfDone();
            });
            transfer.start(status, headers, http11, headOnly);
        }

        @Override
        void turnedAway(Overload cause) {
            if (cached != null && keepAlive) {
                lane.heads().noteOverload(cached, cause);
            }
        }

        @Override
        void broke(RuntimeException cause) {
            exceptionCaught(context, cause);
        }

        @Override
        void cut() {
            Transfer.cut(context.channel());
        }

        /** An idle connection would otherwise keep its last answer on the heap. */
        private void forgetTransferUnlessItMayExpire() {
            if (transfer != null && !transfer.mayExpire()) {
                transfer = null;
            }
        }

        private void endIfDone() {
            if (!fullyRead || !fullySent || ended) {
                return;
            }
            ended = true;
            finish();
            if (abandoned && context.channel() instanceof DuplexChannel socket) {
                socket.shutdownOutput(); // Closing over unread bytes would reset the connection, and lose the reply.
                lane.loop().schedule(LINGER_NANOS, context::close);
                return;
            }
            if (!keepAlive) {
                context.close();
                return;
            }
            current = null;
            if (!early.isEmpty()) {
                takeEarlyInNextRound();
            }
        }
    }
}
