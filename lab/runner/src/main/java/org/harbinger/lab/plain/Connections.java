package org.harbinger.lab.plain;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseDecoder;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.harbinger.runtime.NettyTransport;
import org.jspecify.annotations.Nullable;

/**
 * One loop's HTTP/1.1 connections to one server. A request takes whichever is free first, and more are opened while
 * requests queue. The client's own connections will not do: their loop's timers are exact only to a millisecond, which
 * is more than most searches take, and they copy every body.
 */
final class Connections {
    /** A loop that opened one for every request that queued would stop reading the replies that free the others. */
    private static final int MOST_OPENING = 4;

    private static final int CONNECT_TIMEOUT_MILLIS = 3_000;
    /** Room for most answers, so that one read takes in all that has come. */
    private static final int READ_BYTES = 256 << 10;

    /** One request. It hears exactly one outcome. */
    interface Exchange {
        /** When it is given up, on the clock of {@link System#nanoTime}. */
        long deadlineNanos();

        void writeTo(ByteBuf request);

        /** The reply is released when this returns. */
        void replied(Reply reply);

        void failed(Throwable cause);
    }

    private final Bootstrap bootstrap;
    private final int most;
    private final Set<Connection> open = new LinkedHashSet<>();
    private final Deque<Connection> idle = new ArrayDeque<>();
    private final Deque<Exchange> queued = new ArrayDeque<>();
    private int opening;

    Connections(EventLoop loop, InetSocketAddress server, int most) {
        this.most = most;
        bootstrap = new Bootstrap()
                .group(loop)
                .channel(NettyTransport.socketChannel())
                .remoteAddress(server)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
                .option(
                        ChannelOption.RECVBUF_ALLOCATOR,
                        new AdaptiveRecvByteBufAllocator(READ_BYTES, READ_BYTES, READ_BYTES))
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        HttpDecoderConfig config = new HttpDecoderConfig().setMaxChunkSize(Integer.MAX_VALUE);
                        channel.pipeline().addLast(new HttpResponseDecoder(config), new Connection(channel));
                    }
                });
    }

    /** Whether a new request would have to wait for an earlier one's reply. */
    boolean areAllBusy() {
        return idle.isEmpty() && open.size() + queued.size() >= most;
    }

    void send(Exchange exchange) {
        if (idle.isEmpty()) {
            queued.add(exchange);
            openMore();
        } else {
            idle.removeLast().carry(exchange);
        }
    }

    /** Fails the requests whose deadlines have passed. */
    void expire(long nowNanos) {
        while (!queued.isEmpty() && nowNanos - queued.getFirst().deadlineNanos() > 0) {
            queued.removeFirst().failed(new IOException("no connection in time"));
        }
        List<Connection> overdue = open.stream()
                .filter(connection -> connection.isOverdue(nowNanos))
                .toList();
        overdue.forEach(connection -> connection.close(new IOException("no answer in time")));
    }

    private void openMore() {
        while (opening < Math.min(MOST_OPENING, queued.size()) && open.size() + opening < most) {
            opening++;
            bootstrap.connect().addListener(done -> bootstrap.config().group().execute(() -> opened(done.cause())));
        }
    }

    private void opened(@Nullable Throwable failure) {
        opening--;
        if (failure != null && !queued.isEmpty()) {
            queued.removeFirst().failed(failure);
        }
        openMore();
    }

    /** It carries one exchange at a time. */
    private final class Connection extends SimpleChannelInboundHandler<HttpObject> {
        private final Channel channel;
        private @Nullable Exchange exchange;
        private @Nullable Reply reply;

        Connection(Channel channel) {
            this.channel = channel;
        }

        void carry(Exchange next) {
            exchange = next;
            ByteBuf request = channel.alloc().ioBuffer();
            next.writeTo(request);
            channel.writeAndFlush(request, channel.voidPromise());
        }

        boolean isOverdue(long nowNanos) {
            return exchange != null && nowNanos - exchange.deadlineNanos() > 0;
        }

        @Override
        public void channelActive(ChannelHandlerContext context) {
            open.add(this);
            takeNext();
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, HttpObject part) throws IOException {
            Exchange asked = exchange;
            if (asked == null || part.decoderResult().isFailure()) {
                throw new IOException("the server's reply was cut short, or is not HTTP");
            }
            if (part instanceof HttpResponse head) {
                reply = new Reply(head);
            }
            Reply growing = reply;
            if (growing != null && part instanceof HttpContent content) {
                growing.append(content.content());
                if (part instanceof LastHttpContent) {
                    deliver(asked, growing);
                }
            }
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            close(new IOException("the server closed the connection"));
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            close(cause);
        }

        private void deliver(Exchange asked, Reply whole) {
            exchange = null;
            reply = null;
            asked.replied(whole);
            whole.release();
            if (HttpUtil.isKeepAlive(whole.head())) {
                takeNext();
            } else {
                channel.close();
            }
        }

        private void takeNext() {
            if (queued.isEmpty()) {
                idle.addLast(this);
            } else {
                carry(queued.removeFirst());
            }
        }

        void close(Throwable cause) {
            if (!open.remove(this)) {
                return;
            }
            idle.remove(this);
            channel.close();
            if (reply != null) {
                reply.release();
                reply = null;
            }
            if (exchange != null) {
                exchange.failed(cause);
                exchange = null;
            }
            openMore();
        }
    }
}
