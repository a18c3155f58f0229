package org.harbinger.lab.report;

import java.util.Optional;
import org.HdrHistogram.Histogram;
import org.harbinger.field.scenario.Event;
import org.harbinger.field.world.Timeline;
import org.harbinger.lab.evidence.Outcome;

/** What a split or a bulk registration did to the queries around it. Not thread-safe. */
public final class ChoreBook {
    private static final long LEAST_WINDOW_MILLIS = 10_000;

    /**
     * Over the event, or ten seconds if that is longer.
     *
     * @param noWait the latency of small requests that may not wait
     */
    public record Effect(String event, double atS, long notWhole, Latency noWait) {}

    private final String name;
    private final long atMillis;
    private final long fromMillis;
    private final long toMillis;
    private final Histogram noWait = Latency.newHistogram();
    private long notWhole;

    private ChoreBook(String name, long atMillis, long lastsMillis, Timeline timeline) {
        this.name = name;
        this.atMillis = atMillis;
        this.fromMillis = timeline.unixMillis(atMillis);
        this.toMillis = fromMillis + Math.max(LEAST_WINDOW_MILLIS, lastsMillis);
    }

    /** Empty for any other kind of event. */
    static Optional<ChoreBook> of(Event event, Timeline timeline) {
        return switch (event) {
            case Event.Split split -> Optional.of(new ChoreBook("split", split.atMillis(), 0, timeline));
            case Event.Register bulk ->
                Optional.of(new ChoreBook("register", bulk.atMillis(), bulk.overMillis(), timeline));
            default -> Optional.empty();
        };
    }

    void add(Outcome outcome) {
        if (fromMillis <= outcome.plannedMillis() && outcome.plannedMillis() < toMillis) {
            notWhole += outcome.isWhole() ? 0 : 1;
            if (outcome.waitMillis() == 0 && !outcome.large()) {
                noWait.recordValue(outcome.latencyMicros());
            }
        }
    }

    Effect effect() {
        return new Effect(name, atMillis / 1e3, notWhole, Latency.ofMicros(noWait));
    }
}
