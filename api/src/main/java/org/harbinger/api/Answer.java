package org.harbinger.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The answer to a {@link Query}, or one page of it.
 *
 * @param counts the whole scope as of the first page; for {@code top}, just the rows
 * @param expectedMatches the sum of the probabilities behind {@code counts}
 * @param complete false if some shard could not confirm that it was current, or gave no answer
 * @param missing parts of the area for which no replica answered, so that their sensors are absent
 * @param nextCursor where the next page starts, or null on the last
 * @param sentAtMillis Unix time; the HTTP layer sets it again as it sends
 */
public record Answer(
        Counts counts,
        double expectedMatches,
        Rows rows,
        boolean complete,
        List<Area.Box> missing,
        @Nullable String nextCursor,
        long sentAtMillis) {

    /**
     * Relabels, in place, each verified row that has run out by {@code nowNanos}, as {@code query} would label its
     * forecast. A row that the forecast would reject stays a candidate, unchecked.
     *
     * @return this answer with counts to match
     */
    public Answer demoteExpired(Query query, long nowNanos) {
        Counts updated = counts;
        for (int row = 0; row < rows.size(); row++) {
            if (rows.label(row) == Label.VERIFIED_MATCH && rows.verifiedUntilNanos(row) - nowNanos <= 0) {
                Label label = query.labelOnExpiry(rows.probability(row), nowNanos - rows.verifiedUntilNanos(row));
                rows.setLabel(row, label);
                rows.setReason(row, Reason.NOT_WAITED);
                // Later pages carry the first page's counts, which need not include this row as verified.
                if (query.cursor() == null && updated.verifiedMatch() > 0) {
                    updated = updated.plus(Label.VERIFIED_MATCH, -1).plus(label, 1);
                }
            }
        }
        return new Answer(updated, expectedMatches, rows, complete, missing, nextCursor, sentAtMillis);
    }

    public Answer sentAt(long unixMillis) {
        return new Answer(counts, expectedMatches, rows, complete, missing, nextCursor, unixMillis);
    }
}
