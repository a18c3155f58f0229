package org.harbinger.index.search;

import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.harbinger.runtime.Cancellable;

/**
 * The reads that wait for each of the replicas' shared rounds. A future never lets go of a callback, so a stalled round would keep
 * one for every read that had given up on it, charged to nobody. Thread-safe.
 */
@SuppressWarnings("UndefinedEquals") // A round is known by its future's identity.
final class RoundWaits {
    private final Map<CompletableFuture<?>, SequencedSet<Runnable>> byRound = new ConcurrentHashMap<>();

    /** Runs {@code task} on any thread once the round has ended, unless the wait is cancelled first. */
    Cancellable await(CompletableFuture<?> round, Runnable task) {
        boolean[] isFirst = {false};
        byRound.compute(round, (_, known) -> {
            isFirst[0] = known == null;
            SequencedSet<Runnable> tasks = known == null ? new LinkedHashSet<>() : known;
            tasks.add(task);
            return tasks;
        });
        if (isFirst[0]) {
            // The newest first, as a future runs its callbacks.
            var _ = round.whenComplete((_, _) ->
                    Objects.requireNonNull(byRound.remove(round)).reversed().forEach(Runnable::run));
        }
        return () -> byRound.computeIfPresent(round, (_, tasks) -> {
            tasks.remove(task);
            return tasks;
        });
    }
}
