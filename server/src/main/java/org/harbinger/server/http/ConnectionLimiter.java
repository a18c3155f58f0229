package org.harbinger.server.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.group.ChannelGroup;
import io.netty.util.AttributeKey;
import java.util.Comparator;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * Keeps the number of connections under a limit, on the accepting thread: a busy loop would let them pile up.
 *
 * <p>It closes those whose clients have long done nothing, and near the limit the idlest, so that idle connections
 * cannot keep a health check or the operator out. A newcomer is turned away only if the rest all have requests in hand.
 * While those that it has closed still fill the limit, newcomers wait in the kernel's queue.
 */
final class ConnectionLimiter extends ChannelInboundHandlerAdapter {
    static final AttributeKey<Turn> TURN = AttributeKey.valueOf("turn");

    /** The longest that a client may take to send a request, body included, or to read a reply. */
    static final long CLIENT_TIMEOUT_NANOS = 60_000_000_000L;

    private static final long CHECK_PERIOD_SECONDS = 5;

    private record Idle(Channel channel, long waitedNanos) {}

    private final ChannelGroup connections;
    private final int limit;
    /** Finding the idlest takes a look at all, so it is done once for this many newcomers. */
    private final int batch;

    private int newcomersUntilNextLook;
    /** Told to close, but still holding a descriptor until their loops get to it. */
    private final Set<Channel> closing = ConcurrentHashMap.newKeySet();

    ConnectionLimiter(ChannelGroup connections, int limit) {
        this.connections = connections;
        this.limit = limit;
        this.batch = Math.ceilDiv(limit, 16);
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        var checks = context.executor()
                .scheduleWithFixedDelay(
                        () -> closeIdlest(context, Integer.MAX_VALUE, CLIENT_TIMEOUT_NANOS),
                        CHECK_PERIOD_SECONDS,
                        CHECK_PERIOD_SECONDS,
                        TimeUnit.SECONDS);
        context.channel().closeFuture().addListener(_ -> checks.cancel(false));
        context.fireChannelActive();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object accepted) {
        Channel channel = (Channel) accepted;
        if (staying() >= limit - batch && --newcomersUntilNextLook <= 0) {
            newcomersUntilNextLook = Math.max(1, batch / 2);
            closeIdlest(context, batch, 0);
        }
        if (staying() >= limit) {
            channel.unsafe().closeForcibly(); // It has no loop yet, which close() needs.
        } else {
            channel.attr(TURN).set(new Turn());
            context.fireChannelRead(channel);
            connections.add(channel);
        }
        acceptIfThereIsRoom(context);
    }

    private int staying() {
        return connections.size() - closing.size();
    }

    private void acceptIfThereIsRoom(ChannelHandlerContext context) {
        context.channel().config().setAutoRead(closing.isEmpty() || connections.size() < limit);
    }

    private void closeIdlest(ChannelHandlerContext context, int most, long leastWaitedNanos) {
        long nowNanos = System.nanoTime();
        connections.stream()
                .filter(channel -> !closing.contains(channel))
                .map(channel -> new Idle(channel, channel.attr(TURN).get().waitedNanos(nowNanos)))
                .filter(idle -> idle.waitedNanos >= leastWaitedNanos)
                .sorted(Comparator.comparingLong(Idle::waitedNanos).reversed())
                .limit(most)
                .toList()
                .forEach(idle -> {
                    closing.add(idle.channel);
                    idle.channel.closeFuture().addListener(_ -> {
                        closing.remove(idle.channel);
                        if (context.channel().isOpen()) {
                            context.executor().execute(() -> acceptIfThereIsRoom(context));
                        }
                    });
                    idle.channel.eventLoop().execute(() -> Transfer.drop(idle.channel));
                });
    }
}
