package org.harbinger.core.arm;

import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.harbinger.api.Kind;
import org.harbinger.core.ledger.SharedBudget;
import org.harbinger.core.plan.SensorDemand;
import org.harbinger.core.table.SensorTable;
import org.jspecify.annotations.Nullable;

/**
 * Decides what arm, if any, rides on a read.
 *
 * <p>A report prevents only the wrong answers that would rest on its sensor until the next, so the arm's gap is the time in
 * which those come to the price. A sensor that flutters is thereby polled at about its best rate, except that it sends
 * nothing when it has no news; one that seldom crosses is heard at once. One that is hardly asked about is armed for a
 * single report, and one that nobody asks about is not armed.
 */
public final class ArmPolicy {
    private static final int MOST_EDGES = 4;
    /** A report ends a wrong spell that would have lasted about half a gap. */
    private static final double GAP_OVER_GAIN = 2;
    /** Terms last for hours, and a price that has risen this far because errors are rare may not. */
    private static final double MOST_PRICE = 0.3;
    /** A sensor whose report would take this many of its kind's ages to pay may never be asked about again. */
    private static final double ONCE_AGES = 12;
    /** With a long gap, savings only pay for flutter. One is kept for a repeat. */
    private static final int SLOW_BURST = 2;
    /** In gaps between reads: under the first, a sensor that saves one report is left to reads, until over the second. */
    private static final double QUICK_GAPS = 1.5;

    private static final double SLOW_GAPS = 3;

    private final Kind kind;
    private final SensorTable table;
    private final SensorDemand demand;

    public ArmPolicy(Kind kind, SensorTable table, SensorDemand demand) {
        this.kind = kind;
        this.table = table;
        this.demand = demand;
    }

    /**
     * Null to leave the sensor to reads.
     *
     * @param price the wrong answers that a contact must prevent
     */
    public @Nullable Terms choose(int slot, @Nullable HeldArm held, double price, long maxAgeMillis, long nowMillis) {
        if (held != null && isBetterRead(slot, held, nowMillis)) {
            return null;
        }
        Set<Double> asked = new TreeSet<>();
        double stakesPerSecond = 0;
        for (int entry = 0; entry < SensorDemand.RANGES; entry++) {
            if (demand.stakesPerSecond(slot, entry) > 0) {
                Band band = Band.of(demand.range(slot, entry), kind);
                asked.addAll(List.of(band.low(), band.high()));
                stakesPerSecond += demand.stakesPerSecond(slot, entry);
            }
        }
        asked.removeIf(edge -> edge.isInfinite());
        int budget = table.readsPerHour(slot);
        int leastGapMillis = SharedBudget.leastGapMillis(budget);
        int burst = SharedBudget.burst(budget);
        if (asked.isEmpty()) {
            // A new shard has yet to learn its demand, and a cancel is dear to undo.
            return held == null || !held.wasWatched() || held.terms().mostReports() == 1
                    ? null
                    : new Terms(held.terms().edges(), 1, leastGapMillis, burst);
        }
        List<Double> edges = nearestFirst(asked, table.value(slot));
        double paybackMillis = 1000 * GAP_OVER_GAIN * Math.min(price, MOST_PRICE) / stakesPerSecond;
        if (paybackMillis > ONCE_AGES * maxAgeMillis) {
            return new Terms(edges, 1, leastGapMillis, burst);
        }
        long gaps = Math.max(1, Math.round(Math.min(paybackMillis, (double) maxAgeMillis) / leastGapMillis));
        return new Terms(
                edges,
                Terms.MOST_REPORTS,
                (int) (gaps * leastGapMillis),
                gaps > 1 ? Math.min(burst, SLOW_BURST) : burst);
    }

    /**
     * A sensor that saves a single report is muted for a gap by every read. If it is worth reading about that often, its
     * arm would never speak, and would only halve its reads. It is armed again once it has been left alone for longer.
     */
    private boolean isBetterRead(int slot, HeldArm held, long nowMillis) {
        double gaps =
                (double) (nowMillis - table.takenAtMillis(slot)) / held.terms().gapMillis();
        boolean armed = table.has(slot, SensorTable.REPORTING);
        return held.terms().burst() == 1
                && (armed ? table.seq(slot) == held.seq() && gaps < QUICK_GAPS : gaps < SLOW_GAPS);
    }

    /** By how many other edges lie between each and a value, so a sensor that takes only two watches both sides. */
    private static List<Double> nearestFirst(Set<Double> edges, double value) {
        return edges.stream()
                .sorted(Comparator.comparingLong(edge -> edges.stream()
                        .filter(other -> edge <= value ? edge < other && other <= value : value < other && other < edge)
                        .count()))
                .limit(MOST_EDGES)
                .toList();
    }
}
