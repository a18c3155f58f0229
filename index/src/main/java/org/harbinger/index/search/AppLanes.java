package org.harbinger.index.search;

import java.lang.ref.WeakReference;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.harbinger.api.Refusal;
import org.harbinger.runtime.Clock;
import org.harbinger.runtime.Host;
import org.harbinger.runtime.Loop;

/**
 * Runs work that is too long for a loop on other threads. Each app has a lane that uses at most half of them, and that
 * goes to the back of their queue after each task. So one app's costly requests leave room for others. Thread-safe.
 */
public final class AppLanes {
    /** Work that has waited this long is refused as an overload. */
    private static final long TIMEOUT_NANOS = 2_000_000_000;

    /** A search's parts may wait this long for one another, which is no overload. */
    private static final long TIMEOUT_BEHIND_OWN_NANOS = 6_000_000_000L;

    private final Executor threads;
    private final Clock clock;
    private final int threadsPerLane;
    /** Only the operator makes apps, so it stays small. */
    private final Map<String, Lane> lanes = new ConcurrentHashMap<>();

    public AppLanes(Host host) {
        this(host.longQueries(), host.clock(), Math.max(1, host.queryLoops().size() / 2));
    }

    AppLanes(Executor threads, Clock clock, int threadsPerLane) {
        this.threads = threads;
        this.clock = clock;
        this.threadsPerLane = threadsPerLane;
    }

    /** An app's lane, for tasks that do not throw. */
    public Executor of(String app) {
        return lanes.computeIfAbsent(app, _ -> new Lane());
    }

    /** Completes on {@code loop}. */
    <T> CompletableFuture<T> run(String app, Supplier<T> work, Loop loop) {
        return run(app, work, work, loop);
    }

    /** The same, for one of several tasks of a {@code request}. */
    <T> CompletableFuture<T> run(String app, Object request, Supplier<T> work, Loop loop) {
        Lane lane = lanes.computeIfAbsent(app, _ -> new Lane());
        long queuedNanos = clock.monotonicNanos();
        Supplier<T> unlessLate = () -> {
            boolean behindOwn = request.equals(lane.lastBegun.get());
            if (clock.monotonicNanos() - queuedNanos > (behindOwn ? TIMEOUT_BEHIND_OWN_NANOS : TIMEOUT_NANOS)) {
                throw Refusal.overloaded();
            }
            lane.lastBegun = new WeakReference<>(request);
            return work.get();
        };
        return CompletableFuture.supplyAsync(unlessLate, lane).whenCompleteAsync((_, _) -> {}, loop);
    }

    /** Its tasks never throw, since a future catches that. */
    private final class Lane implements Executor {
        private final Queue<Runnable> waiting = new ArrayDeque<>();
        private int running;
        private volatile WeakReference<Object> lastBegun = new WeakReference<>(null);

        @Override
        public synchronized void execute(Runnable task) {
            waiting.add(task);
            startNext();
        }

        private synchronized void ended() {
            running--;
            startNext();
        }

        private void startNext() {
            if (running < threadsPerLane && !waiting.isEmpty()) {
                running++;
                Runnable task = waiting.remove();
                threads.execute(() -> {
                    task.run();
                    ended();
                });
            }
        }
    }
}
