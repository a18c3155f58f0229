package org.harbinger.peers;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;

/** Writes readings to the stores at a steady rate, in batches, and refreshes them once a second. */
final class Feed {
    private static final long BATCH_MILLIS = 100;
    private static final long REFRESH_NANOS = 1_000_000_000;

    /** How many updates there were, and at what rate. */
    record Fed(long updates, double perS) {}

    private final ReadingStream readings;
    private final Map<String, Finder> finders;
    private final CompletableFuture<Fed> fed = new CompletableFuture<>();
    private volatile boolean stopping;

    Feed(ReadingStream readings, Map<String, Finder> finders) {
        this.readings = readings;
        this.finders = finders;
    }

    /** Returns after {@link #stop}. */
    void run(double updatesPerSecond) throws Exception {
        long startNanos = System.nanoTime();
        long refreshes = 0;
        long updates = 0;
        while (!stopping) {
            Thread.sleep(BATCH_MILLIS);
            long elapsedNanos = System.nanoTime() - startNanos;
            long due = (long) (elapsedNanos / 1e9 * updatesPerSecond);
            Map<String, List<Entry>> batch =
                    readings.byKind(LongStream.range(updates, due).mapToObj(readings::update));
            for (var ofKind : batch.entrySet()) {
                Objects.requireNonNull(finders.get(ofKind.getKey())).store().update(ofKind.getValue());
            }
            updates = due;
            if (elapsedNanos / REFRESH_NANOS > refreshes) {
                refreshes = elapsedNanos / REFRESH_NANOS;
                refresh();
            }
        }
        refresh();
        fed.complete(new Fed(updates, updates * 1e9 / (System.nanoTime() - startNanos)));
    }

    /** Waits until the last update is visible. For another thread to call. */
    Fed stop() {
        stopping = true;
        return fed.join();
    }

    private void refresh() throws Exception {
        for (Finder finder : finders.values()) {
            finder.refresh();
        }
    }
}
