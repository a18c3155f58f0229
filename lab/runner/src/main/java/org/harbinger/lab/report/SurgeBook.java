package org.harbinger.lab.report;

import java.util.List;
import org.HdrHistogram.Histogram;
import org.harbinger.field.scenario.Event;
import org.harbinger.field.world.Timeline;
import org.harbinger.lab.evidence.Outcome;

/** What became of the requests of one surge. Not thread-safe. */
public final class SurgeBook {
    /** A server lets a burst queue for a few seconds before it calls it an overload. */
    private static final long SETTLING_MILLIS = 8_000;

    private static final long AFTERMATH_MILLIS = 15_000;

    /**
     * All but the last are of the surge less its first 8 s, or its first half if that is shorter.
     *
     * @param noWait the latency of small requests that may not wait, and were answered whole
     * @param failed the time that it took a request to fail
     * @param wholeAgainMs from the end of the surge to the last request that was not answered whole
     */
    public record Effect(
            double atS, double sentPerS, double wholePerS, Latency noWait, Latency failed, long wholeAgainMs) {}

    private final Event.Surge surge;
    private final long fromMillis;
    private final long toMillis;
    private final long aftermathMillis;
    private final Histogram noWait = Latency.newHistogram();
    private final Histogram failed = Latency.newHistogram();
    private long sent;
    private long whole;
    private long wholeAgainMillis;

    SurgeBook(Event.Surge surge, List<Event.Surge> all, Timeline timeline) {
        // What the next surge does is its own, and it reaches back to the requests that are still waiting.
        this.aftermathMillis = all.stream()
                .mapToLong(next -> next.atMillis() - surge.atMillis() - surge.lastsMillis() - 1_000)
                .filter(gap -> gap > 0)
                .reduce(AFTERMATH_MILLIS, Math::min);
        this.surge = surge;
        this.fromMillis = timeline.unixMillis(surge.atMillis() + Math.min(SETTLING_MILLIS, surge.lastsMillis() / 2));
        this.toMillis = timeline.unixMillis(surge.atMillis() + surge.lastsMillis());
    }

    void add(Outcome outcome) {
        long afterMillis = outcome.plannedMillis() - toMillis;
        if (afterMillis >= 0) {
            if (afterMillis < aftermathMillis && !outcome.isWhole()) {
                wholeAgainMillis = Math.max(wholeAgainMillis, afterMillis);
            }
        } else if (outcome.plannedMillis() >= fromMillis) {
            sent++;
            whole += outcome.isWhole() ? 1 : 0;
            if (outcome.failed()) {
                failed.recordValue(outcome.latencyMicros());
            } else if (outcome.complete() && outcome.waitMillis() == 0 && !outcome.large()) {
                noWait.recordValue(outcome.latencyMicros());
            }
        }
    }

    Effect effect() {
        double seconds = Math.max(1, toMillis - fromMillis) / 1e3;
        return new Effect(
                surge.atMillis() / 1e3,
                sent / seconds,
                whole / seconds,
                Latency.ofMicros(noWait),
                Latency.ofMicros(failed),
                wholeAgainMillis);
    }
}
