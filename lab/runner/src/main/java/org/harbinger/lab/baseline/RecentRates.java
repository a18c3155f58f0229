package org.harbinger.lab.baseline;

import org.harbinger.lab.harness.Surroundings;

/** For each sensor, the rate a second at which something has been added, averaged over about the last quarter hour. */
final class RecentRates {
    private static final long STEP_MILLIS = 60_000;
    private static final float KEPT_EACH_STEP = 1 - 1f / 15;

    private final float[] sums;
    private float seconds = STEP_MILLIS / 2000f;

    RecentRates(Surroundings world) {
        sums = new float[world.sensors().size()];
        world.every(STEP_MILLIS, () -> {
            seconds = seconds * KEPT_EACH_STEP + STEP_MILLIS / 1000f;
            for (int sensor = 0; sensor < sums.length; sensor++) {
                // The floor keeps a sum that nobody adds to out of the slow subnormal numbers.
                sums[sensor] = Math.max(1e-20f, sums[sensor] * KEPT_EACH_STEP);
            }
        });
    }

    /** Adds each needed sensor's share of the query. */
    void add(Rule.Need need) {
        for (int i = 0; i < need.sensors().size(); i++) {
            sums[need.sensors().getInt(i)] += need.share();
        }
    }

    /** Adds each needed sensor's share of the query, times its own factor. */
    void add(Rule.Need need, float[] factors) {
        for (int i = 0; i < need.sensors().size(); i++) {
            int sensor = need.sensors().getInt(i);
            sums[sensor] += need.share() * factors[sensor];
        }
    }

    float perSecond(int sensor) {
        return sums[sensor] / seconds;
    }
}
