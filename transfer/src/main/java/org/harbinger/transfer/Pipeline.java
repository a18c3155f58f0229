package org.harbinger.transfer;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Keeps a few batches under way. Their results are handled in order, on the one thread that uses the pipeline. */
public final class Pipeline implements AutoCloseable {
    static final int IN_FLIGHT = 4;

    private final ExecutorService workers = Executors.newFixedThreadPool(IN_FLIGHT);
    private final Deque<Runnable> completions = new ArrayDeque<>();

    /** Waits for room. A failure of an earlier batch is thrown here. */
    public <T> void submit(Supplier<T> work, Consumer<T> then) {
        if (completions.size() == IN_FLIGHT) {
            completions.remove().run();
        }
        CompletableFuture<T> result = CompletableFuture.supplyAsync(work, workers);
        completions.add(() -> then.accept(result.join()));
    }

    public void finish() {
        while (!completions.isEmpty()) {
            completions.remove().run();
        }
    }

    @Override
    public void close() {
        workers.shutdownNow();
    }
}
