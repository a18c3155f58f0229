package org.harbinger.core.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.harbinger.api.Area;
import org.junit.jupiter.api.Test;

/** A shard four times as large has four times as many places, which must not pass for each other. */
class PlacesGrowthTest {
    private static final long NOW_MILLIS = 1_700_000_000_000L;

    private static Area place(int number) {
        return new Area.Circle(45 + 0.005 * Math.floorDiv(number, 200), 7 + 0.007 * (number % 200), 200);
    }

    @Test
    void aPlaceKeepsItsCount() {
        Places places = new Places();
        IntStream.range(0, 20).forEach(number -> places.count(place(number), number));

        places.grow(4);

        assertThat(IntStream.range(0, 20)).allMatch(number -> places.count(place(number), 0) == number);
    }

    @Test
    void queriesAboutDifferentPlacesAreNoMoreOftenTakenForAHerd() {
        assertThat(shareAdmitted(4, 12_000)).isGreaterThan(0.95 * shareAdmitted(1, 3000));
        assertThat(shareAdmitted(1, 12_000)).isLessThan(0.5 * shareAdmitted(1, 3000));
    }

    private static double shareAdmitted(float size, int queries) {
        Places places = new Places();
        places.grow(size);
        long admitted = IntStream.range(0, queries)
                .filter(number -> places.admit(place(number), NOW_MILLIS))
                .count();
        return (double) admitted / queries;
    }
}
