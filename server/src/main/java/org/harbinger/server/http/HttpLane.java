package org.harbinger.server.http;

import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.harbinger.runtime.FairQueue;
import org.harbinger.runtime.Loop;

/** What the connections of one event loop share. Not thread-safe. */
final class HttpLane {
    /** Each holds up to a page of rows, about 1 MB. */
    private static final int MAX_BLOCKED_TRANSFERS = 128;

    /** So does each of these. With no bound, a burst of large answers would all be half sent at once. */
    private static final int MAX_YIELDING_TRANSFERS = 16;

    /** Refusals and health checks that the budget had no room for. Each holds little, and most leave at once. */
    private static final int MAX_UNCHARGED_EXCHANGES = 2048;

    private static final long SWEEP_PERIOD_NANOS = 250_000_000;
    private static final long LAG_PERIOD_NANOS = 100_000_000;

    /** A reply that waits for its reader. */
    interface Blocked {
        String caller();

        void cut();
    }

    private final EventLoop eventLoop;
    private final Loop loop;
    private final FairQueue queue;
    private final HeadCache heads = new HeadCache();
    private final Http1Encoder encoder = new Http1Encoder();
    /** Each knows its {@link Exchange#placeInLane}. A set would ask the JVM for a hash of each, which takes a call into its runtime. */
    private final List<Exchange> exchanges = new ArrayList<>();

    private final LinkedHashSet<Exchange> uncharged = new LinkedHashSet<>();
    private final LinkedHashSet<Blocked> blocked = new LinkedHashSet<>();
    private int yielding;
    private long tickedNanos = System.nanoTime();
    private volatile long lagNanos;

    /** {@code eventLoop} is the one behind the queue's loop. */
    HttpLane(EventLoop eventLoop, FairQueue queue) {
        this.eventLoop = eventLoop;
        this.queue = queue;
        this.loop = queue.loop();
        loop.repeat(SWEEP_PERIOD_NANOS, () -> cutOverdue(System.nanoTime()));
        loop.repeat(LAG_PERIOD_NANOS, () -> {
            long nowNanos = System.nanoTime();
            lagNanos = Math.max(0, nowNanos - tickedNanos - LAG_PERIOD_NANOS);
            tickedNanos = nowNanos;
        });
    }

    EventLoop eventLoop() {
        return eventLoop;
    }

    Loop loop() {
        return loop;
    }

    FairQueue queue() {
        return queue;
    }

    HeadCache heads() {
        return heads;
    }

    Http1Encoder encoder() {
        return encoder;
    }

    void opened(Exchange exchange) {
        exchange.placeInLane = exchanges.size();
        exchanges.add(exchange);
    }

    /** If too many exchanges are charged to nobody, the oldest is cut. */
    void leftUncharged(Exchange exchange) {
        uncharged.add(exchange);
        if (uncharged.size() > MAX_UNCHARGED_EXCHANGES) {
            end(uncharged.removeFirst());
        }
    }

    /** Call it once. */
    void finished(Exchange exchange) {
        Exchange last = exchanges.removeLast();
        if (!last.equals(exchange)) {
            last.placeInLane = exchange.placeInLane;
            exchanges.set(last.placeInLane, last);
        }
        if (!uncharged.isEmpty()) {
            uncharged.remove(exchange);
        }
    }

    void cutOverdue(long nowNanos) {
        exchanges.stream()
                .filter(exchange -> exchange.isOverdue(nowNanos))
                .toList()
                .forEach(HttpLane::end);
    }

    private static void end(Exchange exchange) {
        exchange.cut();
        exchange.finish();
    }

    /** How late the loop's last timer was. Any thread may ask. */
    long lagNanos() {
        return lagNanos;
    }

    /** Whether a transfer should go straight on to its next piece, since enough others are waiting for their turn. */
    boolean isCrowded() {
        return yielding >= MAX_YIELDING_TRANSFERS;
    }

    void yielded() {
        yielding++;
    }

    void resumed() {
        yielding--;
    }

    /** Notes that a reader's socket or window is full. If too many are, the caller that has most loses the one that has been full for longest. */
    void blocked(Blocked transfer) {
        blocked.add(transfer);
        if (blocked.size() > MAX_BLOCKED_TRANSFERS) {
            Map<String, Long> held =
                    blocked.stream().collect(Collectors.groupingBy(Blocked::caller, Collectors.counting()));
            Blocked loser = Collections.max(blocked, Comparator.comparing(one -> held.getOrDefault(one.caller(), 0L)));
            blocked.remove(loser);
            loser.cut();
        }
    }

    void unblocked(Blocked transfer) {
        blocked.remove(transfer);
    }
}
