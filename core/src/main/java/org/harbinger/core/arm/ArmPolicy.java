package org.harbinger.core.arm;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntToDoubleFunction;
import org.harbinger.api.Family;
import org.harbinger.api.Kind;
import org.harbinger.core.ledger.SharedBudget;
import org.harbinger.core.plan.SensorDemand;
import org.harbinger.core.table.SensorTable;
import org.jspecify.annotations.Nullable;

/**
 * Decides what arm, if any, rides on a read.
 *
 * <p>A report prevents only the wrong answers that would rest on its sensor until the next, so the arm's period is the time
 * in which the answers resting on it come to the price. The sensor is thereby polled at about its best rate, except that it
 * sends nothing when it has no news. Short periods save no reports, and {@link Periods} sets those for the gateway's sake.
 * A sensor that is hardly asked about is armed for a single report, and one that nobody asks about is not armed.
 */
public final class ArmPolicy {
    private static final int MOST_EDGES = 4;
    /** Few values cross and cross back in less than this many gaps, so waiting that long saves little. */
    private static final double LEAST_SAVING_GAPS = 1.5;
    /** A sensor whose report would take this many of its kind's ages to pay may never be asked about again. */
    private static final double ONCE_AGES = 12;
    /** In gaps between reads: under the first, a sensor that saves one report is left to reads, until over the second. */
    private static final double QUICK_GAPS = 1.5;

    private static final double SLOW_GAPS = 3;

    private final Kind kind;
    private final SensorTable table;
    private final SensorDemand demand;

    private final IntToDoubleFunction weightedStakes;
    private final Periods periods;

    /**
     * What an arm must suit besides its sensor.
     *
     * @param price the wrong answers that a contact must prevent
     * @param pollSeconds the period of the poller whose answers are to be matched
     */
    public record Setting(double price, long maxAgeMillis, double pollSeconds, double gatewayPerSecond) {}

    /** {@code weightedStakes} gives the answers that rest on a slot each second, as the price counts them. */
    public ArmPolicy(Kind kind, SensorTable table, SensorDemand demand, IntToDoubleFunction weightedStakes) {
        this.kind = kind;
        this.table = table;
        this.demand = demand;
        this.weightedStakes = weightedStakes;
        this.periods = new Periods(table, weightedStakes);
    }

    /** Null to leave the sensor to reads. */
    public @Nullable Terms choose(int slot, @Nullable HeldArm held, Setting setting, long nowMillis) {
        if (held != null && isBetterRead(slot, held, nowMillis)) {
            return null;
        }
        Set<Double> asked = new TreeSet<>();
        for (int entry = 0; entry < SensorDemand.RANGES; entry++) {
            if (demand.stakesPerSecond(slot, entry) > 0) {
                Band band = Band.of(demand.range(slot, entry), kind);
                asked.addAll(List.of(band.low(), band.high()));
            }
        }
        asked.removeIf(edge -> edge.isInfinite());
        int budget = table.readsPerHour(slot);
        int leastGapMillis = SharedBudget.leastGapMillis(budget);
        int burst = SharedBudget.burst(budget);
        int periodMillis = periods.millis(slot, setting.gatewayPerSecond(), setting.pollSeconds(), nowMillis);
        int leapMillis = periods.leapMillis(slot, setting.gatewayPerSecond(), nowMillis);
        if (asked.isEmpty()) {
            // A new shard has yet to learn its demand, and a cancel is dear to undo.
            return held == null || !held.wasWatched() || held.terms().mostReports() == 1
                    ? null
                    : new Terms(
                            held.terms().edges(),
                            1,
                            leastGapMillis,
                            burst,
                            periodMillis,
                            held.terms().leap(),
                            leapMillis);
        }
        List<Double> edges = nearestFirst(asked, table.value(slot));
        double leap = leapOver(edges);
        double paybackMillis = 1000 * setting.price() / weightedStakes.applyAsDouble(slot);
        if (paybackMillis > ONCE_AGES * setting.maxAgeMillis()) {
            return new Terms(edges, 1, leastGapMillis, burst, periodMillis, leap, leapMillis);
        }
        // Whole gaps, so that arms can share their terms.
        double gaps = Math.min(paybackMillis, (double) setting.maxAgeMillis()) / leastGapMillis;
        int waitMillis = gaps < LEAST_SAVING_GAPS ? periodMillis : leastGapMillis * (int) gaps;
        return new Terms(edges, Terms.MOST_REPORTS, leastGapMillis, burst, waitMillis, leap, leapMillis);
    }

    /**
     * Apps' edges show the scale on which they care. A sudden change by half of it is news that should not wait, whereas
     * weather mostly nudges values over one edge. With two states, all changes are alike.
     */
    private double leapOver(List<Double> edges) {
        double span = Collections.max(edges) - Collections.min(edges);
        double scale = span > 0 ? span : Math.abs(edges.getFirst()) / 2;
        return kind.family() == Family.TWO_STATE ? 0 : Math.max(Double.MIN_NORMAL, scale / 2);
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
