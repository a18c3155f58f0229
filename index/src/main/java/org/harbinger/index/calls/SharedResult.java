package org.harbinger.index.calls;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.harbinger.runtime.Clock;
import org.jspecify.annotations.Nullable;

/** Lets callers share the result of a costly call for a while, so that no number of them adds to the work. Thread-safe. */
public final class SharedResult<T> {
    private final Clock clock;
    private final long keepNanos;
    private final Supplier<CompletableFuture<T>> call;
    private @Nullable CompletableFuture<T> latest;
    private long askedAtNanos;

    public SharedResult(Clock clock, Duration keep, Supplier<CompletableFuture<T>> call) {
        this.clock = clock;
        this.keepNanos = keep.toNanos();
        this.call = call;
    }

    public synchronized CompletableFuture<T> get() {
        if (latest == null || (latest.isDone() && clock.monotonicNanos() - askedAtNanos > keepNanos)) {
            askedAtNanos = clock.monotonicNanos();
            latest = call.get();
        }
        return latest.copy();
    }
}
