package org.harbinger.lab.evidence;

import java.io.Closeable;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import org.HdrHistogram.Histogram;
import org.harbinger.field.world.Timeline;

/**
 * Writes a line of CSV for each second of a load as it passes, with the requests that ended in it. A stall or a collapse
 * shows there, while totals would hide it. Not thread-safe.
 */
final class SecondLog implements Closeable {
    private static final String HEADER =
            "second,whole,incomplete,failed_at_once,failed_late,slowest_no_wait_ms,no_wait_p99_ms\n";
    /** A refusal should take no longer. */
    private static final int AT_ONCE_MICROS = 50_000;

    private final Writer out;
    private final Timeline timeline;
    private long second = Long.MIN_VALUE;
    private int whole;
    private int incomplete;
    private int failedAtOnce;
    private int failedLate;
    private int slowestMicros;
    private final Histogram noWaitMicros = new Histogram(3);

    SecondLog(Path file, Timeline timeline) throws IOException {
        this.timeline = timeline;
        out = Files.newBufferedWriter(file);
        out.write(HEADER);
    }

    /** An outcome that is told after a later one counts with that. */
    void add(Outcome outcome) throws IOException {
        long ended = Math.floorDiv(timeline.scenarioMillis(outcome.endedMillis()), 1000);
        second = second == Long.MIN_VALUE ? ended : second;
        while (second < ended) {
            endSecond();
        }
        if (!outcome.failed()) {
            whole += outcome.complete() ? 1 : 0;
            incomplete += outcome.complete() ? 0 : 1;
            if (outcome.waitMillis() == 0 && !outcome.large()) {
                slowestMicros = Math.max(slowestMicros, outcome.latencyMicros());
                noWaitMicros.recordValue(Math.max(0, outcome.latencyMicros()));
            }
        } else if (outcome.latencyMicros() <= AT_ONCE_MICROS) {
            failedAtOnce++;
        } else {
            failedLate++;
        }
    }

    private void endSecond() throws IOException {
        out.write(String.format(
                Locale.ROOT,
                "%d,%d,%d,%d,%d,%d,%d\n",
                second++,
                whole,
                incomplete,
                failedAtOnce,
                failedLate,
                slowestMicros / 1000,
                noWaitMicros.getValueAtPercentile(99) / 1000));
        out.flush();
        whole = 0;
        incomplete = 0;
        failedAtOnce = 0;
        failedLate = 0;
        slowestMicros = 0;
        noWaitMicros.reset();
    }

    @Override
    public void close() throws IOException {
        try (out) {
            if (second != Long.MIN_VALUE) {
                endSecond();
            }
        }
    }
}
