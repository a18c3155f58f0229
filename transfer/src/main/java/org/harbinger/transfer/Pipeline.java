package org.harbinger.transfer;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Keeps a few batches under way. Their results are handled in order, on the one thread that uses the pipeline.
 *
 * <p>A server with a small heap may have no room for them all. A batch that it refuses as an overload is sent again alone.
 */
public final class Pipeline implements AutoCloseable {
    static final int IN_FLIGHT = 4;

    private final ExecutorService workers = Executors.newFixedThreadPool(IN_FLIGHT);
    private final Deque<Runnable> completions = new ArrayDeque<>();
    private final Patience patience = new Patience(workers::isShutdown);

    /** Waits for room. A failure of an earlier batch is thrown here. */
    public <T> void submit(Supplier<T> work, Consumer<T> then) {
        if (completions.size() == IN_FLIGHT) {
            completions.remove().run();
        }
        CompletableFuture<T> result = CompletableFuture.supplyAsync(() -> run(work), workers);
        completions.add(() -> then.accept(result.join()));
    }

    /** Does one piece of work on this thread, as patiently as a batch. */
    public <T> T run(Supplier<T> work) {
        return patience.run(work);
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
