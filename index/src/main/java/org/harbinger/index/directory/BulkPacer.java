package org.harbinger.index.directory;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.harbinger.index.calls.Futures;
import org.harbinger.runtime.Host;
import org.harbinger.runtime.Loop;

/**
 * Makes bulk writes give way to queries. They run on threads of low priority, but those include the loops that some queries wait
 * for. So while this server's queries queue up, it begins slices of rows only at a steady pace, which takes about an eighth of each core.
 * Waiting for the queues to empty would not help them: see journal/bulk-loads-and-queries.md. Thread-safe.
 */
final class BulkPacer {
    /** A smaller write is not worth delaying. */
    private static final int FEWEST_ROWS = 100;

    /** For each core. A row costs each of its replicas about 30 µs. */
    private static final int LEAST_ROWS_PER_SECOND = 1_500;

    /** After this a call goes on whatever the queries do, so that it ends well within its own time limit. */
    private static final long MOST_WAIT_NANOS = Duration.ofSeconds(10).toNanos();

    /** Held slices leave one at a time, so that each shows its effect before the next. */
    private static final long GAP_NANOS = Duration.ofMillis(25).toNanos();

    private record Held(int rows, long deadlineNanos, CompletableFuture<Void> turn) {}

    private final Host host;
    private final Loop loop;
    private final BooleanSupplier queriesQueue;
    private final Deque<Held> held = new ArrayDeque<>();

    /** When the pace lets the next held slice go. Owned by the loop. */
    private long dueNanos;

    BulkPacer(Host host, BooleanSupplier queriesQueue) {
        this.host = host;
        this.loop = host.loops().getFirst();
        this.queriesQueue = queriesQueue;
        this.dueNanos = host.clock().monotonicNanos();
    }

    /** As {@link Futures#inSlices}. */
    <T, R> CompletableFuture<List<R>> inSlices(
            List<T> rows, int sliceRows, Function<List<T>, CompletableFuture<List<R>>> write) {
        long deadlineNanos = host.clock().monotonicNanos() + MOST_WAIT_NANOS;
        return Futures.inSlices(
                rows,
                sliceRows,
                slice -> slice.size() < FEWEST_ROWS || !queriesQueue.getAsBoolean()
                        ? write.apply(slice)
                        : hold(slice.size(), deadlineNanos)
                                .thenComposeAsync(_ -> write.apply(slice), host.background()));
    }

    private CompletableFuture<Void> hold(int rows, long deadlineNanos) {
        Held slice = new Held(rows, deadlineNanos, new CompletableFuture<>());
        loop.execute(() -> {
            if (held.isEmpty()) {
                loop.schedule(GAP_NANOS, this::release);
            }
            held.add(slice);
        });
        return slice.turn;
    }

    private void release() {
        long nowNanos = host.clock().monotonicNanos();
        if (nowNanos - dueNanos >= 0 || !queriesQueue.getAsBoolean()) {
            Held slice = held.remove();
            dueNanos = nowNanos
                    + slice.rows
                            * 1_000_000_000L
                            / (LEAST_ROWS_PER_SECOND * (long) host.queryLoops().size());
            slice.turn.complete(null);
        }
        held.removeIf(slice -> nowNanos - slice.deadlineNanos >= 0 && slice.turn.complete(null));
        if (!held.isEmpty()) {
            loop.schedule(GAP_NANOS, this::release);
        }
    }
}
