package org.harbinger.field.world;

import java.util.random.RandomGenerator;
import org.harbinger.field.scenario.Scenario.CitySpec;

/** Where things are in a square city: 70% in Gaussian centres and the rest anywhere. */
final class Density {
    private static final double SHARE_IN_CENTRES = 0.7;

    private final double halfWidthMeters;
    private final double sigmaMeters;
    private final Point[] centres;

    /** Metres east and north of the middle of the city. */
    record Point(float east, float north) {}

    Density(CitySpec city, RandomGenerator random) {
        halfWidthMeters = city.widthMeters() / 2;
        sigmaMeters = city.widthMeters() / (10 * Math.sqrt(city.centres()));
        centres = new Point[city.centres()];
        for (int i = 0; i < centres.length; i++) {
            centres[i] = uniform(halfWidthMeters - 3 * sigmaMeters, random);
        }
    }

    Point draw(RandomGenerator random) {
        if (random.nextDouble() >= SHARE_IN_CENTRES) {
            return uniform(halfWidthMeters, random);
        }
        Point centre = centres[random.nextInt(centres.length)];
        return new Point(near(centre.east(), random), near(centre.north(), random));
    }

    private float near(double centre, RandomGenerator random) {
        double meters;
        do {
            meters = random.nextGaussian(centre, sigmaMeters);
        } while (Math.abs(meters) > halfWidthMeters);
        return (float) meters;
    }

    private static Point uniform(double reach, RandomGenerator random) {
        return new Point((float) random.nextDouble(-reach, reach), (float) random.nextDouble(-reach, reach));
    }
}
