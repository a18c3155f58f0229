package org.harbinger.lab.plain;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SelectStrategy;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.IntSupplier;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.nio.channels.spi.SelectorProvider;

/**
 * Keeps a loop looking at its sockets for a moment after each event, in place of sleeping. On a virtual machine, going to
 * sleep and being woken cost more than a search does, and the server pays for the waking. See journal/light-load.md.
 */
final class Polling implements SelectStrategy {
    /** Several times the gap between a busy lane's events. A lane with little to send sleeps for most of the time. */
    private static final long AWAKE_NANOS = 500_000;

    private long lastEventNanos = System.nanoTime();

    static EventLoopGroup newLoops(String name, int threads) {
        return new MultiThreadIoEventLoopGroup(
                threads,
                new DefaultThreadFactory(name, true),
                Epoll.isAvailable()
                        ? EpollIoHandler.newFactory(0, Polling::new)
                        : NioIoHandler.newFactory(SelectorProvider.provider(), Polling::new));
    }

    @Override
    public int calculateStrategy(IntSupplier readySockets, boolean hasTasks) throws Exception {
        int ready = readySockets.get();
        long nowNanos = System.nanoTime();
        if (ready > 0 || hasTasks) {
            lastEventNanos = nowNanos;
        }
        return nowNanos - lastEventNanos < AWAKE_NANOS ? ready : SELECT;
    }
}
