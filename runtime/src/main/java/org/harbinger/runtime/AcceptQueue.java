package org.harbinger.runtime;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.unix.RawUnixChannelOption;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Keeps room in a listener's queue in the kernel for hosts that dial seldom. A full queue drops every attempt to connect, whoever
 * makes it. So while the queue is nearly full, the kernel is told to drop only those of the hosts that have lately dialled most.
 * They repeat them, as they would at a full queue. It needs Linux, and is confined to the listener's thread.
 * See journal/bugs/flood-evicts-newcomers.md.
 */
public final class AcceptQueue extends ChannelInboundHandlerAdapter {
    /** 100,000 attempts a second fill the quarter of 4,096 that is kept free in 10 ms. */
    private static final long LOOK_MILLIS = 2;

    private static final int REMEMBERED = 256;
    /** A host with so many of the remembered connections is busy. */
    private static final int BUSY = 8;

    private static final int MOST_BARRED = REMEMBERED / BUSY;

    // Of a listener, Linux gives the queue's length as tcpi_unacked and its limit as tcpi_sacked.
    private static final RawUnixChannelOption TCP_INFO = new RawUnixChannelOption("TCP_INFO", 6, 11, 32);
    private static final int LENGTH_AT = 24;
    private static final int LIMIT_AT = 28;

    private final Deque<SynFilter.Source> latest = new ArrayDeque<>();
    private boolean lookDue;
    private List<SynFilter.Source> barred = List.of();

    AcceptQueue() {}

    /** For a listener's pipeline: a queue, and then what takes its connections. */
    public static ChannelHandler before(ChannelHandler taker) {
        return new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel listener) {
                listener.pipeline().addLast(new AcceptQueue(), taker);
            }
        };
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object accepted) {
        if (context.channel() instanceof EpollServerSocketChannel
                && ((Channel) accepted).remoteAddress() instanceof InetSocketAddress remote) {
            if (latest.size() == REMEMBERED) {
                latest.removeFirst();
            }
            latest.add(SynFilter.Source.of(remote.getAddress()));
            lookSoon(context.channel());
        }
        context.fireChannelRead(accepted);
    }

    private void lookSoon(Channel listener) {
        if (!lookDue) {
            lookDue = true;
            Runnable look = () -> {
                lookDue = false;
                if (listener.isOpen() && (look(listener) || !listener.config().isAutoRead())) {
                    lookSoon(listener);
                }
            };
            var _ = listener.eventLoop().schedule(look, LOOK_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    /** Says whether any connection waits. */
    boolean look(Channel listener) {
        ByteBuffer info = listener.config().getOption(TCP_INFO).order(ByteOrder.nativeOrder());
        long length = info.getInt(LENGTH_AT);
        long limit = info.getInt(LIMIT_AT);
        if (4 * length > 3 * limit) {
            bar(
                    listener,
                    Stream.concat(barred.stream(), busyHosts().stream())
                            .distinct()
                            .limit(MOST_BARRED)
                            .toList());
        } else if (2 * length <= limit) {
            bar(listener, List.of());
        }
        return length > 0;
    }

    private void bar(Channel listener, List<SynFilter.Source> hosts) {
        if (!hosts.equals(barred)) {
            SynFilter.drop(listener, hosts);
            barred = hosts;
        }
    }

    private List<SynFilter.Source> busyHosts() {
        Map<SynFilter.Source, Integer> counts = new HashMap<>();
        return latest.stream()
                .filter(host -> counts.merge(host, 1, Integer::sum) == BUSY)
                .toList();
    }
}
