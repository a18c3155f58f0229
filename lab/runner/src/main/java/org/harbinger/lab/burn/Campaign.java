package org.harbinger.lab.burn;

import java.io.PrintWriter;
import java.util.Locale;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.harbinger.cluster.Replicas;
import org.harbinger.lab.report.Report;

/** Burns seeds on several threads. It prints each failure as it is found, and the totals at the end. */
public final class Campaign {
    private final PrintWriter out;
    private final boolean traced;
    private final SortedSet<Long> failedSeeds = new TreeSet<>();
    private final Map<String, Long> totals = new TreeMap<>();
    /** By the number of servers: seeds, those that forced a recovery, those that waited, and those that did neither. */
    private final Map<Integer, int[]> seedsBySize = new TreeMap<>();

    private long seeds;

    /** With {@code traced}, it also prints every fault and every step of the operator, among the servers' logs. */
    public Campaign(PrintWriter out, boolean traced) {
        this.out = out;
        this.traced = traced;
    }

    /** Runs the seeds, and says whether all passed. */
    public boolean run(long[] chosen, int threads) {
        AtomicInteger next = new AtomicInteger();
        Runnable work = () -> {
            for (int at = next.getAndIncrement(); at < chosen.length; at = next.getAndIncrement()) {
                add(Burn.run(chosen[at], traced ? out::println : _ -> {}, traced));
            }
        };
        try (ExecutorService pool = Executors.newFixedThreadPool(threads)) {
            Stream.generate(() -> CompletableFuture.runAsync(work, pool))
                    .limit(threads)
                    .toList()
                    .forEach(CompletableFuture::join);
        }
        printTotals();
        return failedSeeds.isEmpty();
    }

    private synchronized void add(Burn.Result result) {
        seeds++;
        if (!result.failures().isEmpty()) {
            failedSeeds.add(result.seed());
            result.failures().forEach(failure -> out.println("FAILED seed " + result.seed() + ": " + failure));
            out.flush();
        }
        count("events", result.events());
        count("replicas compared", result.replicasCompared());
        count("faults", result.faults());
        countSteps(result);
        Report report = result.report();
        if (report != null) {
            count("queries", report.queries().sent());
            count("sensors at 25 an hour", report.promises().pressedSensors());
            count("seeds that reached 30", report.promises().mostInAnyHour() >= 30 ? 1 : 0);
            report.promises().byName().forEach((promise, verdict) -> count("cases of " + promise, verdict.checked()));
        }
    }

    private void countSteps(Burn.Result result) {
        OperatorSteps steps = result.steps();
        count("forced recoveries", steps.forced());
        count("waits for the operator", steps.waits());
        count("steps after disasters", steps.afterDisasters());
        count("rescues", steps.rescues());
        int[] row = seedsBySize.computeIfAbsent(result.servers(), _ -> new int[4]);
        row[0]++;
        row[1] += Math.min(1, steps.forced());
        row[2] += Math.min(1, steps.waits());
        row[3] += steps.forced() + steps.waits() == 0 ? 1 : 0;
        if (steps.forced() + steps.waits() > 0 && result.servers() >= Replicas.LARGEST_SIZE) {
            result.causesOfSteps()
                    .forEach(cause -> out.println("seed " + result.seed() + " needed the operator on "
                            + result.servers() + " servers, after " + cause));
            out.flush();
        }
    }

    private void count(String what, long number) {
        totals.merge(what, number, Long::sum);
    }

    private synchronized void printTotals() {
        totals.forEach((what, total) -> out.printf(Locale.ROOT, "%-24s %,16d%n", what, total));
        out.println("Seeds that needed the operator, apart from planned disasters:");
        out.println("servers   seeds  forced  waited neither");
        seedsBySize.forEach((servers, row) ->
                out.printf(Locale.ROOT, "%7d %7d %7d %7d %7d%n", servers, row[0], row[1], row[2], row[3]));
        out.println((seeds - failedSeeds.size()) + " of " + seeds + " seeds passed"
                + (failedSeeds.isEmpty() ? "" : "; failed: " + failedSeeds));
        out.flush();
    }
}
