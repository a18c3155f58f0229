package org.harbinger.index.calls;

import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.harbinger.runtime.Loop;
import org.jspecify.annotations.Nullable;

/**
 * Makes a call for each caller while it works. Once it has failed, callers share calls that are a gap apart, so that their
 * retries cannot swamp a server that is starting. Either way a caller's result is from a call that began after it asked. Thread-safe.
 */
public final class PacedWhileFailing<T> {
    private final Loop loop;
    private final LongSupplier gapNanos;
    private final Supplier<CompletableFuture<T>> call;
    private volatile boolean failing;
    private CompletableFuture<Void> gap = Futures.done();
    private @Nullable CompletableFuture<T> next;

    public PacedWhileFailing(Loop loop, LongSupplier gapNanos, Supplier<CompletableFuture<T>> call) {
        this.loop = loop;
        this.gapNanos = gapNanos;
        this.call = call;
    }

    public CompletableFuture<T> get() {
        return failing ? joinNext() : callNow();
    }

    private synchronized CompletableFuture<T> joinNext() {
        if (next == null) {
            next = gap.thenRunAsync(this::beginGap, loop).thenCompose(_ -> callNow());
        }
        return next.copy();
    }

    private synchronized void beginGap() {
        next = null;
        gap = Futures.after(loop, gapNanos.getAsLong());
    }

    private CompletableFuture<T> callNow() {
        return call.get().whenComplete((_, failure) -> failing = failure != null);
    }
}
