package org.harbinger.runtime;

import com.sun.management.OperatingSystemMXBean;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.lang.management.ManagementFactory;
import java.util.concurrent.locks.LockSupport;

/**
 * Measures this process's {@link CpuTimes}, from when it is first asked. A thread that only sleeps notes how late it wakes, so it sees
 * a quota, a greedy neighbour and a collector alike, and none of the loops' own work. Thread-safe.
 */
final class CpuMeter {
    static final CpuMeter PROCESS = new CpuMeter();

    private static final long SLEEP_NANOS = 10_000_000;

    private final OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    private volatile long starvedNanos;

    private CpuMeter() {
        new DefaultThreadFactory("cpu-meter", true, RealHost.BEHIND_QUERIES)
                .newThread(this::measure)
                .start();
    }

    CpuTimes read() {
        return new CpuTimes(Math.max(0, system.getProcessCpuTime()), starvedNanos);
    }

    private void measure() {
        for (long totalNanos = 0; ; starvedNanos = totalNanos) {
            long dueNanos = System.nanoTime() + SLEEP_NANOS;
            LockSupport.parkNanos(SLEEP_NANOS);
            totalNanos += CpuTimes.starvationIn(System.nanoTime() - dueNanos);
        }
    }
}
