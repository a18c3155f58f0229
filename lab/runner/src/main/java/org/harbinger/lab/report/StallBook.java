package org.harbinger.lab.report;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.harbinger.field.world.Timeline;
import org.harbinger.lab.evidence.Outcome;

/** When requests were slow or not whole, so that each such moment can be traced to its cause. Not thread-safe. */
public final class StallBook {
    private static final long STEP_MILLIS = 500;
    private static final int SLOW_MICROS = 100_000;
    private static final int MOST_STALLS = 500;

    /**
     * The requests planned in one half-second.
     *
     * @param slow the small requests that may not wait, and took over 100 ms
     */
    public record Stall(double atS, long slow, long slowestMs, long incomplete, long failed) {
        Stall plus(Stall other) {
            return new Stall(
                    atS,
                    slow + other.slow,
                    Math.max(slowestMs, other.slowestMs),
                    incomplete + other.incomplete,
                    failed + other.failed);
        }
    }

    private final Timeline timeline;
    private final Map<Long, Stall> stalls = new TreeMap<>();

    StallBook(Timeline timeline) {
        this.timeline = timeline;
    }

    void add(Outcome outcome) {
        boolean slow = outcome.waitMillis() == 0 && !outcome.large() && outcome.latencyMicros() > SLOW_MICROS;
        if (slow || !outcome.isWhole()) {
            long step = timeline.scenarioMillis(outcome.plannedMillis()) / STEP_MILLIS;
            if (stalls.size() < MOST_STALLS || stalls.containsKey(step)) {
                Stall one = new Stall(
                        step * STEP_MILLIS / 1e3,
                        slow ? 1 : 0,
                        slow ? outcome.latencyMicros() / 1000 : 0,
                        outcome.failed() || outcome.complete() ? 0 : 1,
                        outcome.failed() ? 1 : 0);
                stalls.merge(step, one, Stall::plus);
            }
        }
    }

    List<Stall> stalls() {
        return List.copyOf(stalls.values());
    }
}
