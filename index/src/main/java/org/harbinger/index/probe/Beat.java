package org.harbinger.index.probe;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import org.harbinger.runtime.Clock;
import org.harbinger.runtime.Loop;

/**
 * Runs tasks on a loop at the next multiple of 25 ms. Thread-safe.
 *
 * <p>A sensor takes five times that to answer, so what leaders hear and propose can wait for it. All of a server's loops
 * keep the same beat, and one wake-up, frame and fsync then serves many contacts.
 */
public final class Beat implements Executor {
    private static final long PERIOD_NANOS = 25_000_000;

    private final Loop loop;
    private final Clock clock;
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean due = new AtomicBoolean();

    public Beat(Loop loop, Clock clock) {
        this.loop = loop;
        this.clock = clock;
    }

    @Override
    public void execute(Runnable task) {
        tasks.add(task);
        awaitBeat();
    }

    private void awaitBeat() {
        if (!due.get() && due.compareAndSet(false, true)) {
            setTimer();
        }
    }

    private void setTimer() {
        loop.schedule(PERIOD_NANOS - Math.floorMod(clock.monotonicNanos(), PERIOD_NANOS), this::strike);
    }

    /**
     * The second pass runs what the first led to, so a request is proposed on the beat that hears it. A busy beat sets
     * the next itself, since another thread would have to wake the loop to do that.
     */
    private void strike() {
        if (tasks.isEmpty()) {
            due.set(false);
            if (!tasks.isEmpty()) {
                awaitBeat();
            }
            return;
        }
        for (int pass = 0; pass < 2; pass++) {
            for (int left = tasks.size(); left > 0; left--) {
                tasks.remove().run();
            }
        }
        setTimer();
    }
}
