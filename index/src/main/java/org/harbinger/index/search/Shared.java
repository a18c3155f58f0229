package org.harbinger.index.search;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.harbinger.index.calls.Futures;
import org.harbinger.runtime.Clock;
import org.harbinger.runtime.Loop;

/** Lets callers with the same key share one piece of work for a short while after it starts. Thread-safe. */
final class Shared<K, V> {
    private record Work<V>(long startedNanos, CompletableFuture<V> result) {}

    private final Clock clock;
    private final long lifeNanos;
    private final int mostKeys;
    private final Map<K, Work<V>> recent = new ConcurrentHashMap<>();

    Shared(Clock clock, long lifeNanos, int mostKeys) {
        this.clock = clock;
        this.lifeNanos = lifeNanos;
        this.mostKeys = mostKeys;
    }

    /** Completes on {@code loop}. */
    CompletableFuture<V> get(K key, Loop loop, Supplier<CompletableFuture<V>> start) {
        long nowNanos = clock.monotonicNanos();
        if (recent.size() >= mostKeys) {
            recent.clear();
        }
        Work<V> fresh = new Work<>(nowNanos, new CompletableFuture<>());
        Work<V> work = recent.merge(key, fresh, (old, _) -> nowNanos - old.startedNanos < lifeNanos ? old : fresh);
        if (work.equals(fresh)) {
            var _ = Futures.attempt(start).whenComplete((value, failure) -> {
                if (failure == null) {
                    fresh.result.complete(value);
                } else {
                    fresh.result.completeExceptionally(failure);
                }
            });
        }
        return work.result.whenCompleteAsync((_, _) -> {}, loop);
    }
}
