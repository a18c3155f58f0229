package org.harbinger.server.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.group.ChannelGroup;
import io.netty.util.AttributeKey;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.harbinger.server.http.EvictionOrder.Candidate;

/**
 * Keeps the number of connections under a limit, on the accepting thread: a busy loop would let them pile up.
 *
 * <p>It closes those whose clients have long done nothing. Near the limit it makes room in {@link EvictionOrder}, so that one
 * caller's connections cannot keep another app, a health check or the operator out. A newcomer is turned away only if that fails.
 * While those that it has closed still fill the limit, newcomers wait in the kernel's queue.
 */
final class ConnectionLimiter extends ChannelInboundHandlerAdapter {
    static final AttributeKey<Turn> TURN = AttributeKey.valueOf("turn");

    /** The longest that a client may take to send a request, body included, or to read a reply. */
    static final long CLIENT_TIMEOUT_NANOS = 60_000_000_000L;

    private static final long CHECK_PERIOD_SECONDS = 5;

    private final ChannelGroup connections;
    private final int limit;
    /** Choosing which to close takes a look at all, so it is done once for this many newcomers. */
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
                        () -> closeTimedOut(context), CHECK_PERIOD_SECONDS, CHECK_PERIOD_SECONDS, TimeUnit.SECONDS);
        context.channel().closeFuture().addListener(_ -> checks.cancel(false));
        context.fireChannelActive();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object accepted) {
        Channel channel = (Channel) accepted;
        if (staying() >= limit - batch && --newcomersUntilNextLook <= 0) {
            newcomersUntilNextLook = Math.max(1, batch / 2);
            EvictionOrder.choose(candidates(), batch).forEach(chosen -> close(context, chosen));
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

    private void closeTimedOut(ChannelHandlerContext context) {
        for (Candidate<Channel> candidate : candidates()) {
            if (!candidate.state().isServers() && candidate.state().lastedNanos() >= CLIENT_TIMEOUT_NANOS) {
                close(context, candidate);
            }
        }
    }

    private List<Candidate<Channel>> candidates() {
        long nowNanos = System.nanoTime();
        return connections.stream()
                .filter(channel -> !closing.contains(channel))
                .map(channel ->
                        new Candidate<>(channel, channel.attr(TURN).get().stateAt(nowNanos)))
                .toList();
    }

    private void close(ChannelHandlerContext context, Candidate<Channel> chosen) {
        Channel channel = chosen.connection();
        closing.add(channel);
        channel.closeFuture().addListener(_ -> {
            closing.remove(channel);
            if (context.channel().isOpen()) {
                context.executor().execute(() -> acceptIfThereIsRoom(context));
            }
        });
        channel.eventLoop().execute(() -> Transfer.drop(channel));
    }
}
