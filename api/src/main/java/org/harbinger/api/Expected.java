package org.harbinger.api;

import java.util.List;

/**
 * The sensors of one kind that are about to be registered. A cluster that is told divides its shards while they are still
 * small, which is far quicker than dividing them as they fill.
 *
 * @param lats with {@code lons}, a uniform sample of their places
 */
public record Expected(long sensors, List<Double> lats, List<Double> lons) {
    public static final int MOST_PLACES = 20_000;

    public Expected {
        Refusal.require(lats.size() <= MOST_PLACES, "lats", "must hold at most " + MOST_PLACES + " numbers");
        Refusal.require(lats.size() == lons.size(), "lons", "must be as many as lats");
        Refusal.require(sensors >= lats.size(), "sensors", "must be at least the number of places");
        for (int i = 0; i < lats.size(); i++) {
            Area.requirePlace(lats.get(i), lons.get(i));
        }
    }
}
