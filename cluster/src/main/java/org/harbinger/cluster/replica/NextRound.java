package org.harbinger.cluster.replica;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The future that all of a replica's readers share until its next round of questions begins. It is closed to new readers
 * before a question leaves, so every answer is given after each of their reads began. Thread-safe.
 */
final class NextRound<T> {
    private final ReadRounds rounds;
    private final Consumer<CompletableFuture<T>> asker;
    private final AtomicReference<@Nullable CompletableFuture<T>> callers = new AtomicReference<>();

    /** {@code asker} begins a round, on the loop of {@code rounds}. */
    NextRound(ReadRounds rounds, Consumer<CompletableFuture<T>> asker) {
        this.rounds = rounds;
        this.asker = asker;
    }

    CompletableFuture<T> join() {
        CompletableFuture<T> shared = callers.get();
        if (shared != null) {
            return shared;
        }
        CompletableFuture<T> fresh = new CompletableFuture<>();
        shared = callers.compareAndExchange(null, fresh);
        if (shared != null) {
            return shared;
        }
        rounds.inNextBatch(() -> {
            callers.set(null);
            asker.accept(fresh);
        });
        return fresh;
    }
}
