package org.harbinger.client;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslContext;
import java.net.URI;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.harbinger.api.Refusal;
import org.jspecify.annotations.Nullable;

/**
 * One event loop with its own links to every server. Lanes share nothing, so nothing is locked. Only {@link #submit} may
 * be called from another thread. One periodic tick serves as the timer of every call and link.
 */
final class ClientLane {
    private static final int MAX_CALLS = 8192;

    /** Over all lanes. Without a bound a slow server would be sent a storm of new connections, and grow slower still. */
    private static final int CONNECTIONS_PER_SERVER = 4096;

    private static final long TICK_MILLIS = 10;
    private static final int CALLS_PER_HEDGE = 50;
    private static final int MAX_SAVED_HEDGES = 20;

    private static final long STUCK_NANOS = 3_000_000_000L;

    /** A server is crowded with this many more requests under way than twice the average. */
    private static final int CROWD_SURPLUS = 3;

    private final EventLoop loop;
    private final List<ServerLink> links = new ArrayList<>();
    private final Set<Call<?>> calls = new LinkedHashSet<>();
    private final Holders holders;
    private byte[] scratch = new byte[0];
    private int nextLink;
    private int hedgeCredit = MAX_SAVED_HEDGES * CALLS_PER_HEDGE;
    private @Nullable ServerLink stuck;
    private long stuckSinceNanos;
    private boolean closed;

    ClientLane(EventLoop loop, List<URI> servers, @Nullable SslContext tls, long patienceNanos, int lanes) {
        this.loop = loop;
        this.holders = new Holders(servers);
        Bootstrap bootstrap = new Bootstrap()
                .group(loop)
                .channel(NioSocketChannel.class)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, 3000);
        for (URI server : servers) {
            links.add(new ServerLink(
                    server,
                    bootstrap,
                    server.getScheme().equals("https") ? tls : null,
                    patienceNanos,
                    Math.ceilDiv(CONNECTIONS_PER_SERVER, lanes)));
        }
        nextLink = ThreadLocalRandom.current().nextInt(links.size());
        loop.scheduleWithFixedDelay(this::tick, TICK_MILLIS, TICK_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** Runs {@code start} on this lane, and passes on its outcome. */
    <T> CompletableFuture<T> submit(Supplier<CompletableFuture<T>> start) {
        try {
            return CompletableFuture.supplyAsync(start, loop).thenCompose(Function.identity());
        } catch (RejectedExecutionException e) {
            return CompletableFuture.failedFuture(closedRefusal());
        }
    }

    <T> CompletableFuture<T> call(Request<T> request) {
        if (closed) {
            return CompletableFuture.failedFuture(closedRefusal());
        }
        if (calls.size() >= MAX_CALLS) {
            return CompletableFuture.failedFuture(
                    new Refusal(Refusal.Code.OVER_QUOTA, "this client has too many requests under way"));
        }
        Call<T> call = new Call<>(this, request);
        calls.add(call);
        hedgeCredit = Math.min(hedgeCredit + 1, MAX_SAVED_HEDGES * CALLS_PER_HEDGE);
        return call.start();
    }

    /** Rations second attempts for slowness alone: when every server is slow, they only add to the load. */
    boolean mayHedge() {
        if (hedgeCredit < CALLS_PER_HEDGE) {
            return false;
        }
        hedgeCredit -= CALLS_PER_HEDGE;
        return true;
    }

    /**
     * Whether a request that is overdue at {@code link} may be sent elsewhere too. One stuck server at a time is left
     * freely. If many seem stuck the cluster is overloaded, and requests at the others are rationed as hedges are.
     */
    boolean mayRepeat(ServerLink link, long nowNanos) {
        if (stuck == null || nowNanos - stuckSinceNanos > STUCK_NANOS) {
            stuck = link;
            stuckSinceNanos = nowNanos;
        }
        return link.equals(stuck) || mayHedge();
    }

    void ended(Call<?> call) {
        calls.remove(call);
    }

    Holders holders() {
        return holders;
    }

    /** A server that is neither full nor {@code excluded}: a healthy one that holds the place, or else the next in turn. */
    @Nullable
    ServerLink pick(List<ServerLink> excluded, Holders.@Nullable Place place, long nowNanos) {
        ServerLink near = pickNear(excluded, holders.of(place), nowNanos);
        if (near != null) {
            return near;
        }
        ServerLink fallback = null;
        for (int i = 0; i < links.size(); i++) {
            nextLink = (nextLink + 1) % links.size();
            ServerLink link = links.get(nextLink);
            if (excluded.contains(link) || link.isFull()) {
                continue;
            }
            if (link.isPreferred(nowNanos)) {
                return link;
            }
            if (fallback == null || (fallback.isDown() && !link.isDown())) {
                fallback = link;
            }
        }
        return fallback;
    }

    /**
     * A holder, unless all are crowded, as in a herd. The overflow goes to the servers that follow the first holder in the
     * list, so that all clients choose the same few, and the holders need not open a connection to every server.
     */
    private @Nullable ServerLink pickNear(List<ServerLink> excluded, int[] near, long nowNanos) {
        if (near.length == 0) {
            return null;
        }
        int crowd = 2 * calls.size() / links.size() + CROWD_SURPLUS;
        int first = ThreadLocalRandom.current().nextInt(near.length);
        for (int i = 0; i < near.length + links.size(); i++) {
            ServerLink link = links.get(
                    i < near.length ? near[(first + i) % near.length] : (near[0] + i - near.length) % links.size());
            if (!excluded.contains(link) && !link.isFull() && link.underWay() < crowd && link.isPreferred(nowNanos)) {
                return link;
            }
        }
        return null;
    }

    /** Copies {@code content} to the start of an array that the next call reuses. */
    byte[] copyOf(ByteBuf content) {
        if (scratch.length < content.readableBytes()) {
            scratch = new byte[content.readableBytes()];
        }
        content.getBytes(content.readerIndex(), scratch, 0, content.readableBytes());
        return scratch;
    }

    private void tick() {
        long nowNanos = System.nanoTime();
        links.forEach(link -> link.tick(nowNanos));
        List.copyOf(calls).forEach(call -> call.tick(nowNanos));
    }

    /** Fails every call, present and future. */
    CompletableFuture<Void> close() {
        closed = true;
        List.copyOf(calls).forEach(call -> call.fail(closedRefusal()));
        return CompletableFuture.allOf();
    }

    private static Refusal closedRefusal() {
        return new Refusal(Refusal.Code.UNAVAILABLE, "the client is closed");
    }
}
