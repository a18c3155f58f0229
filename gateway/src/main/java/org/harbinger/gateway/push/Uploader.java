package org.harbinger.gateway.push;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.harbinger.api.PushedReading;
import org.harbinger.api.Refusal;
import org.harbinger.runtime.Clock;
import org.harbinger.wire.BulkReport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Saves readings in the cluster however long that takes, and tells the operator what became of them. Thread-safe. */
public final class Uploader {
    /** A server sends on a request of this size at once, and a larger one would save nothing. */
    public static final int BATCH_READINGS = 5_000;

    /** About 8 kB. */
    private static final int LEAST_BATCH_READINGS = 100;

    private static final Logger LOG = LoggerFactory.getLogger(Uploader.class);
    private static final Duration RETRY_PAUSE = Duration.ofSeconds(1);

    /** As {@link org.harbinger.client.Pusher#push}. */
    public interface Destination {
        CompletableFuture<BulkReport> push(List<PushedReading> readings);
    }

    /** A reading, and what to call its origin if it is refused, as in "The message on docks/7". */
    public record Entry(PushedReading reading, String origin) {}

    private final Destination cluster;
    private final ProblemLog problems;
    private final Clock clock;
    private final BatchSize batchReadings = new BatchSize(LEAST_BATCH_READINGS, BATCH_READINGS);
    private long newest;
    private long known;
    private long refused;
    private long totalLogged;

    public Uploader(Destination cluster, Clock clock) {
        this(cluster, clock, LOG::warn);
    }

    public Uploader(Destination cluster, Clock clock, Consumer<String> warnings) {
        this.cluster = new EarlyStatements(cluster);
        this.clock = clock;
        this.problems = new ProblemLog(clock, warnings);
    }

    /** Waits until the cluster answers, so that a wrong key shows at the start. Throws as {@link #save} does. */
    public void awaitCluster() throws InterruptedException {
        var _ = saveSome(List.of(), false);
    }

    /**
     * Blocks until each reading is saved, or refused for good.
     *
     * @throws Refusal if the cluster does not accept the key, which only the operator can put right
     */
    public void save(List<Entry> entries) throws InterruptedException {
        var _ = save(entries, false);
    }

    /**
     * If {@code awaitsMissing}, it also waits for an empty cluster, and for sensors that a recovery has lost, until they are restored or given up.
     *
     * @return false if some were refused for one of those causes, which may pass
     */
    boolean save(List<Entry> entries, boolean awaitsMissing) throws InterruptedException {
        boolean isFinal = true;
        for (int from = 0; from < entries.size(); ) {
            Sent sent = saveSome(entries.subList(from, entries.size()), awaitsMissing);
            from += sent.entries;
            isFinal &= sent.isFinal;
        }
        return isFinal;
    }

    private record Sent(int entries, boolean isFinal) {}

    /** Counts and logs an input that gives no reading. The two parts make a sentence. */
    public synchronized void refuse(String origin, String why) {
        refused++;
        problems.add(origin, why);
    }

    /** Saves as many of the first entries as the link carries in good time. */
    private Sent saveSome(List<Entry> entries, boolean awaitsMissing) throws InterruptedException {
        for (String lastFailure = ""; ; Thread.sleep(RETRY_PAUSE)) {
            List<Entry> batch = entries.subList(0, Math.min(entries.size(), batchReadings.next()));
            long startNanos = clock.monotonicNanos();
            String cause;
            try {
                BulkReport report = cluster.push(
                                batch.stream().map(Entry::reading).toList())
                        .get();
                boolean isFinal = report.refused().stream()
                        .map(BulkReport.RefusedLine::detail)
                        .noneMatch(why -> why.equals(PushedReading.CLUSTER_IS_EMPTY)
                                || why.contains(" missing since a recovery; "));
                if (isFinal || !awaitsMissing) {
                    if (!lastFailure.isEmpty()) {
                        LOG.info("The cluster takes readings again");
                    }
                    count(batch, report);
                    return new Sent(batch.size(), isFinal);
                }
                cause = "the cluster is empty, or lacks sensors since a recovery; restore its backup, or see status";
            } catch (ExecutionException failure) {
                if (failure.getCause() instanceof Refusal refusal && refusal.code() == Refusal.Code.UNAUTHORIZED) {
                    throw refusal;
                }
                cause = String.valueOf(
                        Objects.requireNonNull(failure.getCause()).getMessage());
            } finally {
                batchReadings.sent(batch.size(), clock.monotonicNanos() - startNanos);
            }
            if (!cause.equals(lastFailure)) {
                LOG.warn("Cannot save readings, and will keep trying: {}", cause);
            }
            lastFailure = cause;
        }
    }

    private synchronized void count(List<Entry> batch, BulkReport report) {
        for (BulkReport.RefusedLine line : report.refused()) {
            Entry entry = batch.get(line.line() - 1);
            refuse(entry.origin, "was refused for sensor " + entry.reading.id() + ": " + line.detail());
        }
        if (newest == 0 && report.created() > 0) {
            LOG.info("Saved the first readings");
        }
        newest += report.created();
        known += report.unchanged();
    }

    /** Logs the totals after each minute in which they changed, and as the process ends. */
    public void logTotalsFromNowOn() {
        Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("totals", true))
                .scheduleWithFixedDelay(this::logTotals, 1, 1, TimeUnit.MINUTES);
        Runtime.getRuntime().addShutdownHook(new Thread(this::logTotals));
    }

    private synchronized void logTotals() {
        if (newest + known + refused == totalLogged) {
            return;
        }
        totalLogged = newest + known + refused;
        LOG.info("Readings so far: {} new, {} repeated or late, {} refused", newest, known, refused);
    }
}
