package org.harbinger.lab.speed;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.harbinger.lab.report.Latency;
import org.harbinger.lab.report.QueryBook;

/**
 * One spell of steady traffic, as it was measured.
 *
 * @param form {@code gzip}, or a format's name
 * @param warm whether every server's compilers took under a tenth of a core
 * @param perCoreS queries that did not fail, over the CPU time of all servers
 */
public record Step(
        double perS,
        String form,
        long seconds,
        boolean insideBounds,
        boolean warm,
        double perCoreS,
        double kilobytesEach,
        QueryBook.Totals queries,
        Map<String, Latency> latencyMs,
        List<Use> servers,
        LoadUse load) {
    private static final double MOST_COMPILER_CORES = 0.1;

    public static Step of(
            double perS, String form, long seconds, QueryBook book, long answerBytes, List<Use> servers, LoadUse load) {
        long answered = book.totals().sent() - book.totals().failed();
        return new Step(
                perS,
                form,
                seconds,
                book.isInsideBounds(),
                servers.stream().allMatch(server -> server.compilerCores() < MOST_COMPILER_CORES),
                answered / (coresOf(servers) * seconds),
                answerBytes / 1e3 / Math.max(1, answered),
                book.totals(),
                book.latencies(),
                servers,
                load);
    }

    private static double coresOf(List<Use> servers) {
        return servers.stream().mapToDouble(Use::cores).sum();
    }

    public String describe() {
        Latency noWait = Objects.requireNonNull(latencyMs.get("no_wait"));
        return String.format(
                Locale.ROOT,
                "%,.0f a second in %s is %s the bounds: no-wait p50 %.2f ms and p99 %.1f ms, %,d failed, %.1f cores,"
                        + " %,.0f a core-second, %.0f kB each%s%s%s",
                perS,
                form,
                insideBounds ? "inside" : "outside",
                noWait.p50(),
                noWait.p99(),
                queries.failed(),
                coresOf(servers),
                perCoreS,
                kilobytesEach,
                warm ? "" : ". The servers were still compiling",
                load.withoutConnection() == 0 ? "" : ". " + load.withoutConnection() + " found every connection busy",
                load.wasTheLimit()
                        ? String.format(
                                Locale.ROOT,
                                ". THE LOAD WAS THE LIMIT: 1%% of queries left %.1f ms late, and its busiest thread took %.2f cores",
                                load.lateMs().p99(),
                                load.busiestThread())
                        : "");
    }
}
