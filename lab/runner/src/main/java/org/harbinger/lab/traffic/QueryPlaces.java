package org.harbinger.lab.traffic;

import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import org.harbinger.api.Area;
import org.harbinger.field.world.City;

/** A city's places, and the Zipf law by which queries choose among them. */
public final class QueryPlaces {
    private static final double METERS_PER_DEGREE = Math.toRadians(Area.EARTH_RADIUS_METERS);

    private final List<City.Spot> spots;
    private final double[] cumulativeWeights;

    public QueryPlaces(City city, double skew) {
        spots = city.places();
        cumulativeWeights = new double[spots.size()];
        double total = 0;
        for (int rank = 0; rank < spots.size(); rank++) {
            total += StrictMath.pow(rank + 1, -skew);
            cumulativeWeights[rank] = total;
        }
    }

    /** A place's rank, from 0 for the most asked. */
    public int draw(RandomGenerator random) {
        return drawIndex(cumulativeWeights, random);
    }

    int drawLeastAsked(RandomGenerator random) {
        return random.nextInt(spots.size() / 2, spots.size());
    }

    boolean isLeastAsked(int rank) {
        return rank >= spots.size() / 2;
    }

    /** A circle whose centre lies anywhere within {@code jitterMeters} of a place. */
    public Area.Circle circleNear(int rank, double jitterMeters, double radiusMeters, RandomGenerator random) {
        double north;
        double east;
        do {
            north = random.nextDouble(-1, 1);
            east = random.nextDouble(-1, 1);
        } while (north * north + east * east > 1);
        City.Spot spot = spots.get(rank);
        double degrees = jitterMeters / METERS_PER_DEGREE;
        double lon = spot.lon() + east * degrees / StrictMath.cos(Math.toRadians(spot.lat()));
        return new Area.Circle(rounded(spot.lat() + north * degrees), rounded(lon), radiusMeters);
    }

    static int drawIndex(double[] cumulativeWeights, RandomGenerator random) {
        double total = cumulativeWeights[cumulativeWeights.length - 1];
        int found = Arrays.binarySearch(cumulativeWeights, random.nextDouble(total));
        return found < 0 ? -found - 1 : found + 1;
    }

    /** Six decimals, as an app would send. */
    private static double rounded(double degrees) {
        return Math.rint(degrees * 1e6) / 1e6;
    }
}
