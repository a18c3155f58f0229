package org.harbinger.runtime;

import com.sun.management.OperatingSystemMXBean;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.lang.management.ManagementFactory;
import java.util.concurrent.ThreadFactory;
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

    /** See {@link Host#exercise}. Its threads end by themselves. */
    void exercise(double cores, long nanos) {
        long fromNanos = System.nanoTime();
        long usedBeforeNanos = system.getProcessCpuTime();
        Runnable topUp = () -> {
            for (long passedNanos = 0; passedNanos < nanos; passedNanos = System.nanoTime() - fromNanos) {
                if (system.getProcessCpuTime() - usedBeforeNanos > cores * (double) passedNanos) {
                    LockSupport.parkNanos(SLEEP_NANOS);
                }
            }
        };
        ThreadFactory threads = new DefaultThreadFactory("cpu-exercise", true, Thread.MIN_PRIORITY);
        for (int thread = 0; thread < Math.min(cores, system.getAvailableProcessors()); thread++) {
            threads.newThread(topUp).start();
        }
    }

    private void measure() {
        for (long totalNanos = 0; ; starvedNanos = totalNanos) {
            long dueNanos = System.nanoTime() + SLEEP_NANOS;
            LockSupport.parkNanos(SLEEP_NANOS);
            totalNanos += CpuTimes.starvationIn(System.nanoTime() - dueNanos);
        }
    }
}
