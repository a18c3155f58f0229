package org.harbinger.core.search;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.harbinger.api.Label;
import org.harbinger.api.Query;
import org.harbinger.api.Rows;

/**
 * The one order of {@code top}: matches before long shots, then the nearest or, in an area without distances, the likeliest, then by id.
 *
 * <p>It depends only on what a shard has put in a row, and nobody changes that later. So the first n rows of an area are among the
 * first n of each of its parts, however it is divided.
 */
public record TopOrder(Query query, Rows rows) {

    /** The numbers of all rows, the best first. */
    public IntStream ranked() {
        int[] order = IntStream.range(0, rows.size()).toArray();
        IntArrays.stableSort(order, this::compare);
        return Arrays.stream(order);
    }

    /** Whether a row is verified or likely. Any other is a long shot. */
    public boolean isMatch(int row) {
        return rows.label(row) == Label.VERIFIED_MATCH || QueryRules.isLikely(query, rows.probability(row));
    }

    /** A sensor with no evidence comes after any that has some. */
    static int likelierFirst(float probability, float other) {
        return Float.compare(Float.isNaN(other) ? -1 : other, Float.isNaN(probability) ? -1 : probability);
    }

    private int compare(int row, int other) {
        int order = Boolean.compare(isMatch(other), isMatch(row));
        if (order == 0) {
            order = query.area().hasDistances()
                    ? Double.compare(rows.distanceMeters(row), rows.distanceMeters(other))
                    : likelierFirst(rows.probability(row), rows.probability(other));
        }
        return order != 0 ? order : Arrays.compareUnsigned(rows.idUtf8(row), rows.idUtf8(other));
    }
}
