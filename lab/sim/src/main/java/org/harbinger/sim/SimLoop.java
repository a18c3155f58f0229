package org.harbinger.sim;

import org.harbinger.runtime.Cancellable;
import org.harbinger.runtime.Loop;

/** A loop of a simulated process. */
final class SimLoop implements Loop {
    private static final long MAX_DELAY_NANOS = Long.MAX_VALUE / 4;

    private final Simulation simulation;
    private final SimHost host;

    /** When the last task added will run. Later ones wait for it, so that lag never reorders them. */
    private long lastTaskNanos;

    /** Nothing runs on this loop before then. */
    long stalledUntilNanos;

    SimLoop(Simulation simulation, SimHost host) {
        this.simulation = simulation;
        this.host = host;
    }

    @Override
    public void execute(Runnable task) {
        lastTaskNanos =
                Math.max(lastTaskNanos, simulation.nowNanos() + host.machine().drawLagNanos());
        add(lastTaskNanos, PendingTask.Cause.TASK, task);
    }

    @Override
    public Cancellable schedule(long delayNanos, Runnable task) {
        long trueDelayNanos = host.machine().clock().trueNanosFor(Math.clamp(delayNanos, 0, MAX_DELAY_NANOS));
        PendingTask timer = add(
                simulation.nowNanos() + trueDelayNanos + host.machine().drawLagNanos(), PendingTask.Cause.TIMER, task);
        timer.dueAwakeNanos = host.machine().clock().awakeNanos() + trueDelayNanos;
        return timer;
    }

    @Override
    public boolean inLoop() {
        return simulation.isRunning(this);
    }

    PendingTask add(long timeNanos, PendingTask.Cause cause, Runnable task) {
        PendingTask event = new PendingTask(this, cause, task);
        simulation.enqueue(timeNanos, event);
        return event;
    }

    SimHost host() {
        return host;
    }
}
