package org.harbinger.transfer;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.harbinger.api.Refusal;

/**
 * Keeps a few batches under way. Their results are handled in order, on the one thread that uses the pipeline.
 *
 * <p>A server with a small heap may have no room for them all. A batch that it refuses as an overload is sent again alone.
 */
public final class Pipeline implements AutoCloseable {
    static final int IN_FLIGHT = 4;
    private static final int MOST_TRIES_ALONE = 60;
    private static final long PAUSE_NANOS = 1_000_000_000;

    private final ExecutorService workers = Executors.newFixedThreadPool(IN_FLIGHT);
    private final Deque<Runnable> completions = new ArrayDeque<>();
    private final ReadWriteLock room = new ReentrantReadWriteLock(true);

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
        for (int triesAlone = 0; ; triesAlone++) {
            Lock lock = triesAlone == 0 ? room.readLock() : room.writeLock();
            lock.lock();
            try {
                return work.get();
            } catch (Refusal | CompletionException failure) {
                if (!isOverload(failure) || triesAlone == MOST_TRIES_ALONE || workers.isShutdown()) {
                    throw failure;
                }
                LockSupport.parkNanos(triesAlone == 0 ? 0 : PAUSE_NANOS);
            } finally {
                lock.unlock();
            }
        }
    }

    private static boolean isOverload(RuntimeException failure) {
        Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
        return cause instanceof Refusal refusal && refusal.code() == Refusal.Code.OVER_QUOTA;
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
