package org.harbinger.core.search;

import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.harbinger.api.Label;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.Reason;
import org.harbinger.api.Rows;

/**
 * What a {@code top} query for verified matches does with a likely match whose reply has not come.
 *
 * <p>Such a match gives its place to a farther one that is verified, or a slow radio would fill the answer with unchecked rows. But one
 * lost packet must not hide a nearer sensor that almost surely matches, such as the nearest gauge in flood. So if that is the only
 * late one, it keeps its place, and is labelled unchecked. A sensor that was never asked, since it sleeps or has no budget, is not late.
 *
 * <p>This is applied once, to the first rows of the whole area. Shards and merges know only the {@link TopOrder}. See journal/one-order-for-top.md.
 */
public final class LateMatches {

    public static final int NONE = -1;

    private static final float ALMOST_SURE = 0.99f;

    private static final int SPARE_CONTENDERS = 20;

    private LateMatches() {}

    /** How many of an area's first rows decide the answer. With no bound, a very distant match could replace a near one. */
    public static int contenders(Query query) {
        if (query.mode() == Mode.ANY) {
            return SurestMatches.contenders(query);
        }
        return QueryRules.takesOnlyReadings(query) ? 2 * query.limit() + SPARE_CONTENDERS : query.limit();
    }

    /** Picks the answer from the {@link #contenders}, and keeps their order. The best stand-ins replace the worst late matches. */
    public static Rows answer(Query query, Rows contenders) {
        int limit = query.limit();
        if (contenders.size() <= limit) {
            return contenders;
        }
        IntPredicate isLate = row -> contenders.label(row) == Label.UNCHECKED
                && contenders.reason(row) != Reason.BUDGET
                && contenders.reason(row) != Reason.ASLEEP;
        int[] late = IntStream.range(0, limit).filter(isLate).toArray();
        boolean keepsItsPlace =
                keepingItsPlace(query, IntStream.range(0, limit), isLate, contenders::probability) != NONE;
        int[] standIns = IntStream.range(limit, contenders.size())
                .filter(row -> contenders.label(row) == Label.VERIFIED_MATCH)
                .limit(keepsItsPlace ? 0 : late.length)
                .toArray();
        IntStream staying = IntStream.range(0, limit)
                .filter(row -> Arrays.binarySearch(late, late.length - standIns.length, late.length, row) < 0);
        return contenders.select(
                IntStream.concat(staying, Arrays.stream(standIns)).toArray());
    }

    /** The lone late match that keeps its place among some {@code ranked} ones, or {@link #NONE}. */
    public static int keepingItsPlace(
            Query query, IntStream ranked, IntPredicate isLate, IntToDoubleFunction probability) {
        int[] late = ranked.limit(query.limit()).filter(isLate).toArray();
        return late.length == 1 && probability.applyAsDouble(late[0]) >= ALMOST_SURE ? late[0] : NONE;
    }
}
