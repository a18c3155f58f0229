package org.harbinger.core.search;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.Rows;

/**
 * The rule of {@code mode=any}. Its <em>reach</em> ends the query's slack past the last of the {@code limit} nearest matches, and it
 * takes the surest matches within that.
 *
 * <p>This is applied once, to the first rows of the whole area. Shards and merges know only the {@link TopOrder}, so the answer does not
 * depend on how the area is divided.
 */
public final class SurestMatches {
    private SurestMatches() {}

    /** The answer comes from this many of the nearest matches at most, however great the slack. */
    public static int contenders(Query query) {
        return 4 * query.limit() + 20;
    }

    /** Without distances, {@code top} lists the surest already. If only readings count, all matches are equally sure. */
    public static Query simplified(Query query) {
        return query.mode() == Mode.ANY && (!query.area().hasDistances() || query.confidence() == 1)
                ? query.withMode(Mode.TOP)
                : query;
    }

    /** Picks the answer from the first rows in the {@link TopOrder}, and keeps that order. */
    public static Rows answer(Query query, Rows contenders) {
        if (contenders.size() <= query.limit()) {
            return contenders;
        }
        TopOrder order = new TopOrder(query, contenders);
        int[] chosen = choose(
                query,
                IntStream.range(0, contenders.size()).filter(order::isMatch).toArray(),
                contenders::distanceMeters,
                row -> contenders.probability(row) - contenders.label(row).ordinal());
        return contenders.select(
                chosen.length == query.limit()
                        ? chosen
                        : IntStream.range(0, query.limit()).toArray());
    }

    /**
     * The surest of some matches that lie within reach, or all of them if they are too few. Of two that are equally sure, the nearer wins.
     *
     * @param matches in rising order, which is that of distance. So is the result.
     */
    public static int[] choose(Query query, int[] matches, IntToDoubleFunction meters, IntToDoubleFunction sureness) {
        int limit = query.limit();
        if (matches.length <= limit) {
            return matches;
        }
        double reachMeters = meters.applyAsDouble(matches[limit - 1]) + query.slackMeters();
        int end = limit;
        while (end < Math.min(matches.length, contenders(query)) && meters.applyAsDouble(matches[end]) <= reachMeters) {
            end++;
        }
        int[] surest = Arrays.copyOf(matches, end);
        IntArrays.stableSort(surest, (a, b) -> Double.compare(sureness.applyAsDouble(b), sureness.applyAsDouble(a)));
        Arrays.sort(surest, 0, limit);
        return Arrays.copyOf(surest, limit);
    }
}
