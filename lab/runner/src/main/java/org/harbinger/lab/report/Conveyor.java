package org.harbinger.lab.report;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Runs one thread's tasks on another, in their order, so that they give the same result as if it had run them itself.
 * It waits only when the other has fallen far behind. A task that throws fails a later call, and no further task runs.
 */
final class Conveyor {
    private static final int BATCH_TASKS = 256;
    private static final int MOST_BATCHES = 16;

    private final Deque<CompletableFuture<Void>> batches = new ArrayDeque<>(List.of(CompletableFuture.allOf()));
    private List<Runnable> filling = new ArrayList<>();

    void add(Runnable task) {
        filling.add(task);
        if (filling.size() == BATCH_TASKS) {
            dispatch();
        }
    }

    /** Waits for every task so far. The caller then sees what they did. */
    void finish() {
        dispatch();
        batches.getLast().join();
    }

    private void dispatch() {
        List<Runnable> batch = filling;
        filling = new ArrayList<>(BATCH_TASKS);
        batches.addLast(batches.getLast().thenRunAsync(() -> batch.forEach(Runnable::run), Thread::startVirtualThread));
        if (batches.size() > MOST_BATCHES) {
            batches.removeFirst().join();
        }
    }
}
