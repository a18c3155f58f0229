package org.harbinger.lab.speed;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Measures each thread of a process and its descendants, from Linux's {@code /proc}. A thread takes its counters with
 * it when it ends, as a JVM's spare compilers do, so {@link #sample} must be called about once a second. Not
 * thread-safe.
 */
public final class ThreadMeter {
    private static final Pattern NUMBERING = Pattern.compile("[-#\\d]+$");
    private static final long NANOS_PER_TICK = 10_000_000;
    /** Among the fields of {@code stat} that follow the name. */
    private static final int SYSTEM_TICKS = 12;

    private record Counters(String pool, long runningNanos, long queuedNanos, long kernelNanos) {}

    private static final Counters NEW = new Counters("", 0, 0, 0);

    private final Path proc;
    private final long pid;
    private final boolean withDescendants;
    private final Map<String, Counters> first;
    private final Map<String, Counters> latest = new HashMap<>();

    /** Begins to measure. {@code proc} is {@code /proc}, except in a test. */
    public ThreadMeter(Path proc, long pid, boolean withDescendants) {
        this.proc = proc;
        this.pid = pid;
        this.withDescendants = withDescendants;
        sample();
        first = Map.copyOf(latest);
    }

    public void sample() {
        Stream<ProcessHandle> descendants =
                withDescendants ? ProcessHandle.of(pid).stream().flatMap(ProcessHandle::descendants) : Stream.of();
        Stream.concat(Stream.of(pid), descendants.map(ProcessHandle::pid))
                .map(process -> proc.resolve(process + "/task").toFile().listFiles())
                .filter(Objects::nonNull)
                .flatMap(Stream::of)
                .forEach(this::sample);
    }

    /** From the beginning to the last sample, which were {@code nanos} apart. */
    public Use use(long nanos) {
        Map<String, Use.Pool> pools = new TreeMap<>();
        double cores = 0;
        double kernelCores = 0;
        for (var thread : latest.entrySet()) {
            Counters from = first.getOrDefault(thread.getKey(), NEW);
            Counters to = thread.getValue();
            double running = (double) (to.runningNanos() - from.runningNanos()) / nanos;
            double queued = (double) (to.queuedNanos() - from.queuedNanos()) / nanos;
            if (running > 0) {
                pools.merge(to.pool(), new Use.Pool(running, queued, running), Use.Pool::plus);
            }
            cores += running;
            kernelCores += (double) (to.kernelNanos() - from.kernelNanos()) / nanos;
        }
        return new Use(cores, kernelCores, pools);
    }

    private void sample(File thread) {
        try {
            String stat = Files.readString(thread.toPath().resolve("stat"), ISO_8859_1);
            String[] times =
                    Files.readString(thread.toPath().resolve("schedstat")).split(" ", -1);
            int nameEnd = stat.lastIndexOf(')');
            String name = stat.substring(stat.indexOf('(') + 1, nameEnd);
            latest.put(
                    thread.getName(),
                    new Counters(
                            NUMBERING.matcher(name).replaceFirst(""),
                            Long.parseLong(times[0]),
                            Long.parseLong(times[1]),
                            Long.parseLong(stat.substring(nameEnd + 2).split(" ", -1)[SYSTEM_TICKS]) * NANOS_PER_TICK));
        } catch (IOException ended) {
            // The thread has just ended, and its last sample stands.
        }
    }
}
