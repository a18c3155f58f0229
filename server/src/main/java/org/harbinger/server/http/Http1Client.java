package org.harbinger.server.http;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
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
import org.jspecify.annotations.Nullable;

/**
 * One client's HTTP/1 connection, on its loop. It serves one request at a time. A refused request's body is read and
 * dropped, so that the refusal is not lost in a reset.
 */
final class Http1Client extends ChannelInboundHandlerAdapter {
    private static final long LINGER_NANOS = 5_000_000_000L;

    private final HttpFront front;
    private final Turn turn;
    /** Requests sent ahead of their turn. Reading stops while there are any, so this holds one read's worth. */
    private final Deque<HttpObject> early = new ArrayDeque<>(1);

    private HttpLane lane;
    private boolean moving;
    private @Nullable Current current;
    private @Nullable Transfer transfer;

    Http1Client(HttpFront front, Turn turn) {
        this.front = front;
        this.lane = front.reserve();
        this.turn = turn;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        context.channel().closeFuture().addListener(_ -> {
            if (current != null) {
                current.clientLeft();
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
        return !moving && (current == null || !current.fullyRead);
    }

    private void take(ChannelHandlerContext context, HttpObject part) {
        if (lane.equals(front.reserve()) && part instanceof HttpRequest head && !front.mayUseReserve(head)) {
            early.addFirst(part);
            moveToQueryLoop(context);
            return;
        }
        try {
            if (part instanceof HttpRequest head) {
                if (transfer != null) {
                    transfer.readerCaughtUp();
                    transfer = null;
                }
                current = new Current(context, head);
                current.begin();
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

    private void moveToQueryLoop(ChannelHandlerContext context) {
        moving = true;
        front.leaveReserve(context.channel(), arrivedAt -> {
            lane = arrivedAt;
            moving = false;
            takeEarly(context);
        });
    }

    private void takeEarly(ChannelHandlerContext context) {
        while (!early.isEmpty() && wantsInput()) {
            take(context, early.remove());
        }
        context.channel().config().setAutoRead(early.isEmpty());
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (HttpFront.CLOSE_IF_IDLE.equals(event) && current == null && !moving) {
            context.close();
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        early.forEach(ReferenceCountUtil::release);
        early.clear();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        HttpFront.logBroken(cause);
        context.close();
    }

    /** One request and its reply. It ends when the first is fully read and the second fully sent, in either order. */
    private final class Current extends Exchange {
        private final ChannelHandlerContext context;
        private final HttpRequest head;
        private boolean keepAlive;
        /** Whether the client may still be sending bytes that will never be parsed. */
        private boolean abandoned;

        private boolean fullyRead;
        private boolean fullySent;

        Current(ChannelHandlerContext context, HttpRequest head) {
            super(front, lane, turn, head.headers());
            this.context = context;
            this.head = head;
            this.keepAlive = HttpUtil.isKeepAlive(head) && isHttp11();
        }

        private boolean isHttp11() {
            return head.protocolVersion().equals(HttpVersion.HTTP_1_1);
        }

        void begin() {
            if (head.decoderResult().isFailure()) {
                return;
            }
            Reply refusal = open(head.method(), head.uri(), HttpUtil.getContentLength(head, 0L));
            boolean waitsToSend = HttpUtil.is100ContinueExpected(head);
            if (refusal != null) {
                if (waitsToSend) { // The client may now send its body, or not.
                    abandon();
                }
                reply(refusal);
            } else if (waitsToSend) {
                context.writeAndFlush(new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
            }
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
            endIfDone();
            reply(Reply.problem(status, "the request is not valid HTTP, or its address or headers are too long", null));
        }

        void take(HttpContent content) {
            read(content.content());
            if (content instanceof LastHttpContent) {
                fullyRead = true;
                endIfDone();
                dispatch();
            }
        }

        @Override
        void transmit(HttpResponseStatus status, HttpHeaders headers, Content content) {
            keepAlive &= !front.isDraining();
            if (!keepAlive) {
                headers.set(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE);
            }
            transfer = new Transfer(context, lane, content, () -> {
                sent(status);
                fullySent = true;
                forgetTransferUnlessItMayExpire();
                endIfDone();
            });
            transfer.start(status, headers, isHttp11());
        }

        @Override
        void broke(RuntimeException cause) {
            exceptionCaught(context, cause);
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
                lane.loop().schedule(LINGER_NANOS, context::close);
                return;
            }
            if (!keepAlive) {
                context.close();
                return;
            }
            current = null;
            if (!early.isEmpty()) {
                context.executor().schedule(() -> takeEarly(context), 0, TimeUnit.NANOSECONDS);
            }
        }
    }
}
