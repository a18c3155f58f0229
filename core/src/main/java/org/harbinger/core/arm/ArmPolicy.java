package org.harbinger.core.arm;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.harbinger.api.Kind;
import org.harbinger.core.ledger.SharedBudget;
import org.harbinger.core.plan.SensorDemand;
import org.jspecify.annotations.Nullable;

/** Decides what arm, if any, rides on a read. */
public final class ArmPolicy {
    private static final int MOST_EDGES = 4;

    private final Kind kind;
    private final SensorDemand demand;

    public ArmPolicy(Kind kind, SensorDemand demand) {
        this.kind = kind;
        this.demand = demand;
    }

    /**
     * Null to leave the sensor to reads.
     *
     * @param price the wrong answers that a contact must prevent
     */
    public @Nullable Terms choose(int slot, int budget, @Nullable HeldArm held, double price, long maxAgeMillis) {
        if (budget < SharedBudget.LEAST_BUDGET) {
            return null;
        }
        Map<Double, Double> stakesByEdge = new LinkedHashMap<>();
        double stakes = 0;
        for (int entry = 0; entry < SensorDemand.RANGES; entry++) {
            double own = demand.stakesPerSecond(slot, entry);
            if (own > 0) {
                Band asked = Band.of(demand.range(slot, entry), kind);
                stakesByEdge.merge(asked.low(), own, Double::sum);
                stakesByEdge.merge(asked.high(), own, Double::sum);
                stakes += own;
            }
        }
        List<Double> edges = stakesByEdge.entrySet().stream()
                .filter(edge -> Double.isFinite(edge.getKey()))
                .sorted(Map.Entry.<Double, Double>comparingByValue().reversed())
                .limit(MOST_EDGES)
                .map(Map.Entry::getKey)
                .toList();
        int leastGapMillis = SharedBudget.leastGapMillis(budget);
        int burst = SharedBudget.burst(budget);
        if (edges.isEmpty()) {
            return held == null ? null : new Terms(held.terms().edges(), 1, leastGapMillis, burst);
        }
        double paybackMillis = 1000 * price / stakes;
        if (paybackMillis > maxAgeMillis) {
            return new Terms(edges, 1, leastGapMillis, burst);
        }
        long gaps = Math.max(1, Math.round(paybackMillis / leastGapMillis));
        return new Terms(edges, Terms.MOST_REPORTS, (int) (gaps * leastGapMillis), burst);
    }
}
