package org.harbinger.index.directory;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.harbinger.runtime.Host;

/**
 * Gathers the pushes of a server's requests into waves. A log entry costs as much as fifteen pushes, and a wave makes one for each shard
 * that it touches, whose frames and fsyncs are shared too.
 *
 * <p>A request that has the server to itself goes at once, since it has nothing to share with. Otherwise a wave waits for a beat, and
 * longer the more entries the last one saved: once the pushes cover most shards, twice the wait is half the entries. Thread-safe.
 */
final class PushWaves<T> {
    private static final long LEAST_GAP_NANOS = 20_000_000;
    private static final long GAP_NANOS_AN_ENTRY = 2_500_000;
    private static final long MOST_GAP_NANOS = 200_000_000;

    /** A wave of this many is worth its entries, and a larger one would only hold up queries for longer. */
    private static final int FULL_WAVE = 5_000;

    private final Host host;
    private final Function<List<T>, CompletableFuture<Integer>> sender;
    private List<T> gathered = new ArrayList<>();
    private long gapNanos = LEAST_GAP_NANOS;
    private long waves;

    /** {@code sender} starts a wave, and gives the number of shards that it goes to. */
    PushWaves(Host host, Function<List<T>, CompletableFuture<Integer>> sender) {
        this.host = host;
        this.sender = sender;
    }

    /** {@code alone} says that no other request is open. */
    void add(List<T> pushes, boolean alone) {
        long wave;
        long waitNanos;
        synchronized (this) {
            boolean first = gathered.isEmpty();
            gathered.addAll(pushes);
            wave = waves;
            waitNanos = alone || gathered.size() >= FULL_WAVE ? 0 : gapNanos;
            if (waitNanos > 0 && !first) {
                return;
            }
        }
        if (waitNanos == 0) {
            send(wave);
        } else {
            host.loops().getFirst().schedule(waitNanos, () -> host.background().execute(() -> send(wave)));
        }
    }

    private void send(long wave) {
        List<T> pushes;
        synchronized (this) {
            if (wave != waves) {
                return; // It filled before its time.
            }
            waves++;
            pushes = gathered;
            gathered = new ArrayList<>();
        }
        var _ = sender.apply(pushes).thenAccept(entries -> pace(pushes.size(), entries));
    }

    private synchronized void pace(int pushes, int entries) {
        gapNanos =
                Math.clamp(GAP_NANOS_AN_ENTRY * Math.min(entries, pushes - entries), LEAST_GAP_NANOS, MOST_GAP_NANOS);
    }
}
