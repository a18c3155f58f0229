package org.harbinger.sim;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds the simulated tasks that take the most real CPU time. On the virtual clock every task takes none, which hides one that
 * would stall a real loop.
 *
 * <p>Another thread samples the simulation's thread, so the run itself is neither changed nor slowed. A time may be up to two
 * sampling periods too short.
 */
public final class TaskProfiler implements AutoCloseable {
    private static final long PERIOD_MILLIS = 2;
    private static final Duration SHORTEST = Duration.ofMillis(10);
    private static final int CLASSES_IN_A_NAME = 5;

    /**
     * The longest run of one kind of task.
     *
     * @param name the outermost classes on its stack
     * @param onLoop whether it ran on an event loop, and not in the background
     * @param at the virtual time of that run
     * @param count how many runs took 10 ms or more
     */
    public record LongTask(String name, boolean onLoop, Duration cpu, Duration at, int count) {}

    private final Simulation simulation;
    private final Thread thread = Thread.currentThread();
    private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    private final ScheduledExecutorService sampler;
    private final Map<String, LongTask> longest = new HashMap<>();

    /** The task that ran at the last sample, and the thread's CPU time when it was first seen. */
    private long event = -1;

    private long firstSeenCpuNanos;
    private @Nullable String name;

    /** Call it on the thread that runs the simulation. It samples on {@code sampler}, and closes that in the end. */
    public TaskProfiler(Simulation simulation, ScheduledExecutorService sampler) {
        this.sampler = sampler;
        this.simulation = simulation;
        var _ = sampler.scheduleWithFixedDelay(this::sample, 0, PERIOD_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** Longest first. The tasks of the observer, which belong to the test and its load, are left out. */
    public synchronized List<LongTask> longest() {
        return longest.values().stream()
                .sorted(Comparator.comparing(LongTask::cpu).reversed())
                .toList();
    }

    @Override
    public void close() {
        sampler.close();
    }

    private synchronized void sample() {
        long current = simulation.events();
        SimLoop loop = simulation.running();
        Duration at = Duration.ofNanos(simulation.nowNanos());
        long cpuNanos = threads.getThreadCpuTime(thread.threadId());
        if (current != event) {
            event = current;
            firstSeenCpuNanos = cpuNanos;
            name = null;
            return;
        }
        Duration cpu = Duration.ofNanos(cpuNanos - firstSeenCpuNanos);
        if (loop == null || loop.host() == simulation.observer() || cpu.compareTo(SHORTEST) < 0) {
            return;
        }
        String found = name == null ? nameOf(thread.getStackTrace()) : name;
        if (simulation.events() == current && simulation.running() == loop) {
            LongTask task = new LongTask(found, loop.host().loops().contains(loop), cpu, at, name == null ? 1 : 0);
            longest.merge(found, task, TaskProfiler::longer);
            name = found;
        }
    }

    private static LongTask longer(LongTask one, LongTask other) {
        LongTask longer = one.cpu.compareTo(other.cpu) > 0 ? one : other;
        return new LongTask(longer.name, longer.onLoop, longer.cpu, longer.at, one.count + other.count);
    }

    private static String nameOf(StackTraceElement[] stack) {
        return Arrays.stream(stack)
                .map(StackTraceElement::getClassName)
                .takeWhile(type -> !type.equals(Simulation.class.getName()))
                .filter(type -> type.startsWith("org.harbinger.") && !type.startsWith("org.harbinger.sim.Sim"))
                .map(type -> type.replaceAll("\\$.*", "").replaceAll(".*\\.", ""))
                .toList()
                .reversed()
                .stream()
                .distinct()
                .limit(CLASSES_IN_A_NAME)
                .collect(Collectors.joining(" > "));
    }
}
