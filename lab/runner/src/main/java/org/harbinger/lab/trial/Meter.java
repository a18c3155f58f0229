package org.harbinger.lab.trial;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.harbinger.cluster.Replicas;

/** Measures what the index servers use, from outside. */
final class Meter {
    /** The counters at one moment. */
    record Reading(long nanos, List<Double> cpuSeconds, long answerBytes) {}

    /**
     * What was used between two readings.
     *
     * @param cores for each server, its CPU time over the time that passed
     * @param answerBytes the bodies that apps were sent
     */
    record Use(double cpuSeconds, List<Double> cores, long answerBytes) {
        static Use between(Reading first, Reading last) {
            double seconds = (last.nanos() - first.nanos()) / 1e9;
            List<Double> cores = IntStream.range(0, first.cpuSeconds().size())
                    .mapToObj(
                            i -> (last.cpuSeconds().get(i) - first.cpuSeconds().get(i)) / seconds)
                    .toList();
            double total = cores.stream().mapToDouble(share -> share * seconds).sum();
            return new Use(total, cores, last.answerBytes() - first.answerBytes());
        }
    }

    /** The heap that survives a full collection, for each server that is running. */
    record Memory(List<Long> liveBytes, double bytesPerSensorReplica) {}

    private final ClusterLayout layout;
    private final LocalCluster cluster;
    private final HttpCluster http;

    Meter(ClusterLayout layout, LocalCluster cluster, HttpCluster http) {
        this.layout = layout;
        this.cluster = cluster;
        this.http = http;
    }

    Reading read() {
        List<Double> cpuSeconds = cluster.servers().stream()
                .map(server -> server.cpuTime().toMillis() / 1e3)
                .toList();
        return new Reading(System.nanoTime(), cpuSeconds, http.tally().answerBytes());
    }

    /** Pauses each server for a full collection, and leaves its class histogram among the logs. */
    Memory weigh(int sensors) throws IOException {
        List<Long> liveBytes = new ArrayList<>();
        for (ServerProcess server : cluster.servers()) {
            Child child = server.child();
            if (child.process().isAlive() && !child.isPaused()) {
                liveBytes.add(liveBytes(child.process().pid(), layout.log(server.name() + "-heap")));
            }
        }
        long total = liveBytes.stream().mapToLong(Long::longValue).sum();
        return new Memory(liveBytes, (double) total / sensors / Math.clamp(liveBytes.size(), 1, Replicas.LARGEST_SIZE));
    }

    private static long liveBytes(long pid, Path histogram) throws IOException {
        new ProcessBuilder(ClusterLayout.jdkTool("jcmd"), Long.toString(pid), "GC.class_histogram")
                .redirectErrorStream(true)
                .redirectOutput(histogram.toFile())
                .start()
                .onExit()
                .join();
        List<String> rows = Files.readAllLines(histogram);
        if (rows.isEmpty() || !rows.getLast().startsWith("Total")) {
            throw new IOException("jcmd could not measure the heap; see " + histogram);
        }
        // Fillers are dead space that the collector chose not to compact.
        return bytesIn(rows.getLast())
                - rows.stream()
                        .filter(row -> row.contains("jdk.internal.vm.Filler"))
                        .mapToLong(Meter::bytesIn)
                        .sum();
    }

    private static long bytesIn(String histogramRow) {
        return Long.parseLong(histogramRow.strip().split("\\s+", -1)[2]);
    }
}
