package org.harbinger.lab.savings;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.random.RandomGenerator;
import org.harbinger.api.Area;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.Sensor;
import org.harbinger.lab.evidence.Geometry;

/** Made-up demand: listings of the sensors around one of them, where a few places are far busier than the rest. */
final class Searches {
    private static final int USUAL_SENSORS = 10;
    private static final int MEASURED_PLACES = 200;

    /** As in the lab's city: the n-th place gets searches in proportion to n to the minus this. */
    private static final double SKEW = 1.1;

    private final List<Query> byPopularity;
    private final double[] cumulative;
    private final long radiusMeters;

    /** With a radius of 0, it takes one at which a usual search holds about ten sensors. */
    Searches(Fleet fleet, Range range, long chosenMeters) {
        List<Sensor> places =
                new ArrayList<>(fleet.sensors().stream().map(Recording::sensor).toList());
        Collections.shuffle(places, new Random(1));
        radiusMeters = chosenMeters > 0
                ? chosenMeters
                : Fleet.median(places.stream().limit(MEASURED_PLACES).mapToLong(centre -> reachMeters(centre, places)));
        byPopularity = places.stream()
                .map(centre -> Query.of(
                        fleet.kind().name(),
                        new Area.Circle(centre.lat(), centre.lon(), (double) radiusMeters),
                        range,
                        Mode.RELIABLE))
                .toList();
        cumulative = new double[places.size()];
        Arrays.setAll(cumulative, rank -> StrictMath.pow(rank + 1, -SKEW));
        for (int rank = 1; rank < cumulative.length; rank++) {
            cumulative[rank] += cumulative[rank - 1];
        }
    }

    private static long reachMeters(Sensor centre, List<Sensor> all) {
        Area point = new Area.Circle(centre.lat(), centre.lon(), 1);
        double[] meters = all.stream()
                .mapToDouble(other -> Geometry.metersOutside(point, other.lat(), other.lon()))
                .sorted()
                .toArray();
        return 2 + (long) Math.max(0, meters[Math.min(USUAL_SENSORS, meters.length) - 1]);
    }

    long radiusMeters() {
        return radiusMeters;
    }

    Query next(RandomGenerator random) {
        int found = Arrays.binarySearch(cumulative, random.nextDouble(cumulative[cumulative.length - 1]));
        return byPopularity.get(found >= 0 ? found : -found - 1);
    }
}
