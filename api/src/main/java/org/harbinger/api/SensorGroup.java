package org.harbinger.api;

import org.jspecify.annotations.Nullable;

/**
 * The sensors in a query's scope that have one value of its {@link Query#groupBy} attribute.
 *
 * @param key that value, or null for the sensors that lack the attribute
 * @param probability that at least {@link Query#atLeast} of them match. NaN if too few of them have any evidence.
 * @param lat with {@code lon} and {@code distanceMeters}, the place of its most central sensor. The distance is NaN if the area has none.
 * @param best the row of the answer that has its surest match
 */
public record SensorGroup(
        @Nullable String key,
        float probability,
        double expectedMatches,
        Counts counts,
        double lat,
        double lon,
        double distanceMeters,
        int best) {
    public SensorGroup with(Counts otherCounts, int otherBest) {
        return new SensorGroup(key, probability, expectedMatches, otherCounts, lat, lon, distanceMeters, otherBest);
    }
}
