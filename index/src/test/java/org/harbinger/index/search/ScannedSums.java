package org.harbinger.index.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collection;
import java.util.stream.DoubleStream;
import org.harbinger.core.search.EnoughMatches;

/**
 * What a plain scan allows as the chance of enough matches.
 *
 * @param chances one for each sensor in scope, which is NaN unless a listing would go by it
 */
record ScannedSums(Collection<Float> chances, int atLeast, boolean complete) {
    /** A scan cannot tell how far a storm has moved a district. */
    private DoubleStream figures() {
        EnoughMatches enough = new EnoughMatches();
        chances.forEach(chance -> enough.add(chance, 1));
        enough.add(Double.NaN, complete ? 0 : atLeast);
        return DoubleStream.iterate(0, storm -> storm <= 1, storm -> storm + 0.125)
                .map(storm -> enough.probability(atLeast, (float) storm));
    }

    /** A count sorts its chances into bins, so its figure is a little off. */
    void assertAllows(float stated, String what) {
        assertThat(figures().boxed())
                .as("%s is stated for %s", stated, what)
                .anyMatch(figure -> Float.isNaN(stated) ? figure.isNaN() : Math.abs(figure - stated) < 0.03);
    }

    boolean surelyReaches(double confidence) {
        return figures().allMatch(figure -> figure > confidence + 0.01);
    }
}
