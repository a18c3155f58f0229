package org.harbinger.core.search;

import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.harbinger.api.Query;
import org.harbinger.api.Reason;

/**
 * What a {@code top} query for verified matches does with a likely match whose reply has not come.
 *
 * <p>Such a match gives its place to a farther one that is verified, or a slow radio would fill the answer with unchecked rows. But one
 * lost packet must not hide a nearer sensor that almost surely matches, such as the nearest gauge in flood. So if that is the only
 * late one, it keeps its place, and is labelled unchecked.
 */
public final class LateMatches {
    public static final int NONE = -1;

    private static final float ALMOST_SURE = 0.99f;

    private LateMatches() {}

    /** Whether a likely match that is unchecked for this reason counts as late. It does not if a budget left it unread. */
    public static boolean isLate(Query query, Reason uncheckedFor) {
        return ShardSearch.takesOnlyReadings(query) && uncheckedFor != Reason.BUDGET;
    }

    /**
     * The late match that keeps its place, or {@link #NONE}.
     *
     * @param matches the verified and the likely matches, in the order of their rank
     */
    public static int keepingItsPlace(
            Query query, IntStream matches, IntPredicate isLate, IntToDoubleFunction probability) {
        int[] late = matches.limit(query.limit()).filter(isLate).toArray();
        return late.length == 1 && probability.applyAsDouble(late[0]) >= ALMOST_SURE ? late[0] : NONE;
    }
}
