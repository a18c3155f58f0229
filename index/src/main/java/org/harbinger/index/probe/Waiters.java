package org.harbinger.index.probe;

import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.harbinger.runtime.Cancellable;
import org.harbinger.runtime.Loop;

/** The queries that are waiting for sensors. However many wait for one sensor, they share its one probe. */
final class Waiters {
    private static final class Waiter {
        final CompletableFuture<Void> done = new CompletableFuture<>();
        int pending;
    }

    private final Loop loop;
    private final Runnable onWait;
    private final Map<String, Set<Waiter>> bySensor = new ConcurrentHashMap<>();

    /** {@code onWait} runs as each wait begins, since its outcomes may be in already. */
    Waiters(Loop loop, Runnable onWait) {
        this.loop = loop;
        this.onWait = onWait;
    }

    /** Any thread. */
    boolean isAwaited(String id) {
        return bySensor.containsKey(id);
    }

    /** Completes once each of {@code ids} has been {@linkplain #release released}, or the time is up. */
    CompletableFuture<Void> await(Set<String> ids, long waitMillis) {
        Waiter waiter = new Waiter();
        waiter.pending = ids.size();
        ids.forEach(
                id -> bySensor.computeIfAbsent(id, _ -> new LinkedHashSet<>()).add(waiter));
        Cancellable timer = loop.schedule(waitMillis * 1_000_000, () -> {
            ids.forEach(
                    id -> bySensor.computeIfPresent(id, (_, all) -> all.remove(waiter) && all.isEmpty() ? null : all));
            waiter.done.complete(null);
        });
        onWait.run();
        return waiter.done.thenRun(timer::cancel);
    }

    void release(String id) {
        Set<Waiter> waiters = bySensor.remove(id);
        if (waiters == null) {
            return;
        }
        for (Waiter waiter : waiters) {
            if (--waiter.pending == 0) {
                // Not from inside the entry being applied, which may hold more readings.
                loop.execute(() -> waiter.done.complete(null));
            }
        }
    }
}
