package org.harbinger.sim;

import java.time.Duration;
import org.harbinger.runtime.CpuTimes;

/** Stops a machine's process for the end of every 100 ms, as a cgroup does once the process has used its share. */
final class CpuQuota {
    private static final long PERIOD_NANOS = Duration.ofMillis(100).toNanos();

    private final Simulation simulation;
    private long stopNanos;
    private long sinceNanos;
    private long starvedBeforeNanos;

    CpuQuota(Simulation simulation) {
        this.simulation = simulation;
    }

    void set(Duration stop) {
        starvedBeforeNanos = starvedNanos();
        sinceNanos = simulation.nowNanos();
        stopNanos = stop.toNanos();
    }

    /** How long a task that is due now must wait. */
    long waitNanos() {
        if (stopNanos == 0) {
            return 0;
        }
        long leftNanos = PERIOD_NANOS - (simulation.nowNanos() - sinceNanos) % PERIOD_NANOS;
        return leftNanos <= stopNanos ? leftNanos : 0;
    }

    long starvedNanos() {
        return starvedBeforeNanos
                + (simulation.nowNanos() - sinceNanos) / PERIOD_NANOS * CpuTimes.starvationIn(stopNanos);
    }
}
