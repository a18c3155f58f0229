package org.harbinger.lab.report;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.HdrHistogram.Histogram;
import org.harbinger.lab.evidence.FaultLog;
import org.harbinger.lab.evidence.Outcome;
import org.harbinger.lab.score.Share;

/** Counts and times requests. Not thread-safe. */
public final class QueryBook {
    private static final long AFTER_FAULT_MILLIS = 10_000;
    /** A query that may wait and takes this long has waited for the radio. */
    private static final int WAITED_MICROS = 60_000;

    private static final double SMALL_BOUND_MILLIS = 10;
    private static final double LARGE_BOUND_MILLIS = 50;

    /** The share of queries outside faults that must be answered whole. */
    static final double LEAST_WHOLE = 0.999;

    /**
     * What became of the requests.
     *
     * @param waited the share of those that may wait that did
     */
    public record Totals(long sent, long failed, long incomplete, double wholeOutsideFaults, double waited) {}

    /**
     * What one fault did to the requests.
     *
     * @param wholeAgainMs from the fault to the last request that was not answered whole
     * @param noWaitNext10s the latency of small requests that may not wait, in the ten seconds from the fault
     */
    public record FaultEffect(
            String action,
            String target,
            double atS,
            long failed,
            long incomplete,
            long wholeAgainMs,
            Latency noWaitNext10s) {}

    /** The running sums behind a {@link FaultEffect}. */
    private static final class Aftermath {
        final Histogram noWait = Latency.newHistogram();
        long failed;
        long incomplete;
        long wholeAgainMillis;
    }

    private final FaultLog faults;
    private final Histogram noWait = Latency.newHistogram();
    private final Histogram large = Latency.newHistogram();
    private final Histogram waiting = Latency.newHistogram();
    private final Histogram waited = Latency.newHistogram();
    private final Histogram beyondWait = Latency.newHistogram();
    private final Map<FaultLog.Entry, Aftermath> aftermaths = new LinkedHashMap<>();
    private long sent;
    private long failed;
    private long incomplete;
    private long outsideFaults;
    private long wholeOutsideFaults;

    public QueryBook(FaultLog faults) {
        this.faults = faults;
    }

    public void add(Outcome outcome) {
        sent++;
        failed += outcome.failed() ? 1 : 0;
        incomplete += !outcome.failed() && !outcome.complete() ? 1 : 0;
        if (outcome.waitMillis() > 0) {
            waiting.recordValue(outcome.latencyMicros());
            beyondWait.recordValue(Math.max(0, outcome.latencyMicros() - outcome.waitMillis() * 1000L));
            if (outcome.latencyMicros() >= WAITED_MICROS) {
                waited.recordValue(outcome.latencyMicros());
            }
        } else {
            (outcome.large() ? large : noWait).recordValue(outcome.latencyMicros());
        }
        long endedMillis = outcome.endedMillis();
        if (faults.overlaps(outcome.plannedMillis(), endedMillis)) {
            // The latest fault takes the blame, since the time to recover from one can run into the next.
            faults.entries().stream()
                    .filter(fault -> fault.fromMillis() <= endedMillis && outcome.plannedMillis() <= fault.toMillis())
                    .reduce((_, later) -> later)
                    .ifPresent(fault -> blame(fault, outcome));
        } else {
            outsideFaults++;
            wholeOutsideFaults += outcome.isWhole() ? 1 : 0;
        }
    }

    private void blame(FaultLog.Entry fault, Outcome outcome) {
        Aftermath aftermath = aftermaths.computeIfAbsent(fault, _ -> new Aftermath());
        long sinceMillis = outcome.plannedMillis() - fault.fromMillis();
        if (!outcome.isWhole()) {
            aftermath.failed += outcome.failed() ? 1 : 0;
            aftermath.incomplete += outcome.failed() ? 0 : 1;
            aftermath.wholeAgainMillis = Math.max(aftermath.wholeAgainMillis, sinceMillis);
        }
        if (outcome.waitMillis() == 0 && !outcome.large() && sinceMillis < AFTER_FAULT_MILLIS) {
            aftermath.noWait.recordValue(outcome.latencyMicros());
        }
    }

    public Totals totals() {
        double whole = outsideFaults == 0 ? 1 : (double) wholeOutsideFaults / outsideFaults;
        return new Totals(sent, failed, incomplete, whole, Share.of((double) waited.getTotalCount(), (double)
                waiting.getTotalCount()));
    }

    /**
     * By class of request: {@code no_wait}, {@code large} and {@code waiting}. Of the last, {@code waited} has those that waited for
     * the radio, and {@code beyond_wait} the time past {@code wait_ms}.
     */
    public Map<String, Latency> latencies() {
        Map<String, Latency> latencies = new LinkedHashMap<>();
        latencies.put("no_wait", Latency.ofMicros(noWait));
        latencies.put("large", Latency.ofMicros(large));
        latencies.put("waiting", Latency.ofMicros(waiting));
        latencies.put("waited", Latency.ofMicros(waited));
        latencies.put("beyond_wait", Latency.ofMicros(beyondWait));
        return latencies;
    }

    /** Whether 99.9% were answered whole, with p99 within 10 ms of {@code wait_ms}, or 50 ms for a large scope. */
    public boolean isInsideBounds() {
        return totals().wholeOutsideFaults() >= LEAST_WHOLE
                && Latency.ofMicros(noWait).p99() <= SMALL_BOUND_MILLIS
                && Latency.ofMicros(beyondWait).p99() <= SMALL_BOUND_MILLIS
                && Latency.ofMicros(large).p99() <= LARGE_BOUND_MILLIS;
    }

    List<FaultEffect> faultEffects(long startMillis) {
        return faults.entries().stream()
                .map(fault -> {
                    Aftermath after = aftermaths.getOrDefault(fault, new Aftermath());
                    return new FaultEffect(
                            fault.action(),
                            fault.target(),
                            (fault.fromMillis() - startMillis) / 1e3,
                            after.failed,
                            after.incomplete,
                            after.wholeAgainMillis,
                            Latency.ofMicros(after.noWait));
                })
                .toList();
    }
}
