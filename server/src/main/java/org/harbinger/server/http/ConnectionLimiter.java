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
import org.harbinger.runtime.Loop;
import org.harbinger.server.http.EvictionOrder.Candidate;

/**
 * Keeps the number of connections under a limit, on the accepting thread: a busy loop would let them pile up.
 *
 * <p>It closes those whose clients have long done nothing. Near the limit it makes room in {@link EvictionOrder}, so that one
 * caller's connections cannot keep another app, a health check or the operator out. A newcomer is turned away only if that fails.
 * It closes none of the {@link UnheardConnections}. While those, or the ones that it has closed, fill the limit, newcomers wait in
 * the kernel's queue.
 */
final class ConnectionLimiter extends ChannelInboundHandlerAdapter {
    static final AttributeKey<Turn> TURN = AttributeKey.valueOf("turn");
    static final AttributeKey<UnheardConnections> UNHEARD = AttributeKey.valueOf("unheard");

    /** The longest that a client may take to send a request, body included, or to read a reply. */
    static final long CLIENT_TIMEOUT_NANOS = 60_000_000_000L;

    private static final long CHECK_PERIOD_SECONDS = 5;

    /** Past half of the limit, it accepts no further ahead of the loops than this. So those that have been heard get time to speak. */
    private static final int MOST_UNHEARD = 64;

    private final ChannelGroup connections;
    private final int limit;
    /** Choosing which to close takes a look at all, so it is done once for this many newcomers. */
    private final int batch;

    private int newcomersUntilNextLook;
    /** Told to close, but still holding a descriptor until their loops get to it. */
    private final Set<Channel> closing = ConcurrentHashMap.newKeySet();

    private final Loop firstLoop;

    @SuppressWarnings("NullAway.Init") // Set as the handler is added.
    private UnheardConnections unheard;

    /** Each connection begins on {@code firstLoop}. */
    ConnectionLimiter(ChannelGroup connections, int limit, Loop firstLoop) {
        this.firstLoop = firstLoop;
        this.connections = connections;
        this.limit = limit;
        this.batch = Math.ceilDiv(limit, 16);
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        unheard = new UnheardConnections(() -> lookForRoom(context));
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
        boolean allHeard = unheard.size() == 0;
        if (staying() >= limit || (staying() >= limit - batch && --newcomersUntilNextLook <= 0)) {
            newcomersUntilNextLook = Math.max(1, batch / 2);
            makeRoom(context);
        }
        if (staying() >= limit && allHeard) {
            channel.unsafe().closeForcibly(); // It has no loop yet, which close() needs.
        } else {
            channel.attr(TURN).set(new Turn());
            channel.attr(UNHEARD).set(unheard);
            Runnable heard = unheard.beginWait(channel);
            context.fireChannelRead(channel);
            // The loop polls its sockets between one round of timers and the next.
            firstLoop.execute(() -> firstLoop.schedule(0, () -> firstLoop.schedule(0, heard)));
            connections.add(channel);
        }
        acceptIfThereIsRoom(context);
    }

    /** The unheard are ranked too, so that no other caller loses a connection in their place. */
    private void makeRoom(ChannelHandlerContext context) {
        EvictionOrder.choose(candidates(), batch + Math.max(0, staying() - limit)).stream()
                .filter(chosen -> !unheard.contains(chosen.connection()))
                .filter(chosen -> chosen.connection().attr(TURN).get().isStill(chosen.state()))
                .forEach(chosen -> close(context, chosen));
    }

    private int staying() {
        return connections.size() - closing.size();
    }

    private void acceptIfThereIsRoom(ChannelHandlerContext context) {
        int open = connections.size();
        boolean hasRoom = open < limit || (closing.isEmpty() && unheard.size() == 0);
        context.channel().config().setAutoRead(hasRoom && (open < limit / 2 || unheard.size() < MOST_UNHEARD));
    }

    /** Any thread may call it. */
    private void lookForRoom(ChannelHandlerContext context) {
        if (context.channel().isOpen()) {
            context.executor().execute(() -> acceptIfThereIsRoom(context));
        }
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
            lookForRoom(context);
        });
        channel.eventLoop().execute(() -> Transfer.drop(channel));
    }
}
