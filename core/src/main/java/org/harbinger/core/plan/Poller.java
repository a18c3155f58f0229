package org.harbinger.core.plan;

import org.harbinger.api.Range;
import org.harbinger.core.forecast.Forecaster;

/**
 * Estimates the errors of the poller that we are to match, which is never run. Writer thread only.
 *
 * <p>The poller's value is about half a period old, so its risk is the forecast's own at that age. Ours are seldom
 * that fresh, and each sensor's last reading has to stand for the poller's many. That flatters the poller, since we
 * leave longest the sensors that looked safest, and they drift. Each reading shows by how much: over the time since the
 * last one, the poller's risk was about the mean of what the two imply.
 */
final class Poller {
    private static final double MEMORY_SECONDS = 2 * 3600;
    private static final double MOST_LOSS = 0.2;

    private final Forecaster forecaster;
    private final Demand demand;
    private final Silences silences;
    private final Prices prices;
    /** By side, the risks after the earlier and the later of two readings, each times the stakes placed between them. */
    private final double[] byEarlier = new double[2];

    private final double[] byLater = new double[2];
    /** The last sensor to be read, whose later risk is known only once the forecaster has learnt the reading. */
    private int pendingSlot;

    private double pendingStakes;

    Poller(Forecaster forecaster, Demand demand, Silences silences, Prices prices) {
        this.forecaster = forecaster;
        this.demand = demand;
        this.silences = silences;
        this.prices = prices;
    }

    /** The chance that the poller is wrong about a sensor: positive for a missed match, negative for a false claim. */
    double signedRisk(int slot, Range range) {
        float p = freshChance(slot, range);
        if (Float.isNaN(p)) {
            return 0;
        }
        boolean claimed = p > 0.5f;
        int side = claimed ? 1 : 0;
        double drift = Math.clamp((byEarlier[side] + byLater[side] + 2) / (2 * byEarlier[side] + 2), 0.5, 2);
        double risk = drift * prices.trust(claimed).usualRisk(Stakes.risk(p), ageMillis());
        return claimed ? -risk : risk;
    }

    /** Call it before the forecaster learns a reading that replaces one of this age. */
    void noteReading(int slot, long ageMillis) {
        addRisks(byLater);
        pendingSlot = slot;
        pendingStakes = (double) demand.perSecond(slot) * ageMillis / 1000;
        if (forecaster.lastReadMillis(slot) == Long.MIN_VALUE) {
            pendingStakes = 0;
        }
        addRisks(byEarlier);
    }

    void fade(double seconds) {
        double kept = StrictMath.exp(-seconds / MEMORY_SECONDS);
        for (int side = 0; side < 2; side++) {
            byEarlier[side] *= kept;
            byLater[side] *= kept;
        }
    }

    private void addRisks(double[] bySide) {
        for (int entry = 0; entry < Demand.RANGES && pendingStakes > 0; entry++) {
            float share = demand.share(pendingSlot, entry);
            if (share > 0) {
                float p = freshChance(pendingSlot, demand.range(pendingSlot, entry));
                bySide[p > 0.5f ? 1 : 0] += pendingStakes * share * Stakes.risk(p);
            }
        }
    }

    private float freshChance(int slot, Range range) {
        long readMillis = forecaster.lastReadMillis(slot);
        return readMillis == Long.MIN_VALUE ? Float.NaN : forecaster.probability(slot, range, readMillis + ageMillis());
    }

    /** Half a period, and a period more for each reply lost in a row. */
    long ageMillis() {
        double loss = Math.min(MOST_LOSS, silences.loss());
        return (long) (1000 * prices.pollSeconds() * (0.5 + loss / (1 - loss)));
    }
}
