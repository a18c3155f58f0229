package org.harbinger.field.gateway;

import java.util.ArrayDeque;
import org.harbinger.runtime.Cancellable;
import org.harbinger.runtime.Loop;

/** One gateway's share of a loop, which can be paused or killed while the others on that loop run on. */
final class FaultyLoop implements Loop {
    private final Loop shared;

    // The relay bounds the requests and transmissions that it has under way, and so bounds this.
    private final ArrayDeque<Runnable> held = new ArrayDeque<>();
    private boolean paused;
    private boolean killed;

    FaultyLoop(Loop shared) {
        this.shared = shared;
    }

    @Override
    public void execute(Runnable task) {
        shared.execute(() -> offer(task));
    }

    @Override
    public Cancellable schedule(long delayNanos, Runnable task) {
        return shared.schedule(delayNanos, () -> offer(task));
    }

    @Override
    public boolean inLoop() {
        return shared.inLoop();
    }

    synchronized void pause() {
        paused = true;
    }

    synchronized void resume() {
        paused = false;
        execute(() -> {});
    }

    /** Once this returns no task is running, and none ever will: the next boot cannot overlap this one. */
    synchronized void kill() {
        killed = true;
        held.clear();
    }

    private synchronized void offer(Runnable task) {
        if (killed) {
            return;
        }
        held.addLast(task);
        while (!paused && !held.isEmpty()) {
            held.removeFirst().run();
        }
    }
}
