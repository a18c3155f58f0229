package org.harbinger.api;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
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
 * @param countedUntilNanos if {@code counts} has verified matches that are not among the rows: the moment until which
 *     they are all taken as verified
 * @param kindMaxAgeSeconds the kind's {@code max_age_s}; 0 if it is unknown, and then no forecast is trusted after a
 *     verification has run out
 * @param forecastForMillis the Unix time that the chances are for, if the query named a {@link LaterTime}
 */
public record Answer(
        Counts counts,
        double expectedMatches,
        Rows rows,
        boolean complete,
        List<Area.Box> missing,
        @Nullable String nextCursor,
        long sentAtMillis,
        OptionalLong countedUntilNanos,
        int kindMaxAgeSeconds,
        OptionalLong forecastForMillis,
        Extras extras) {

    public Answer(
            Counts counts,
            double expectedMatches,
            Rows rows,
            boolean complete,
            List<Area.Box> missing,
            @Nullable String nextCursor,
            long sentAtMillis) {
        this(
                counts,
                expectedMatches,
                rows,
                complete,
                missing,
                nextCursor,
                sentAtMillis,
                OptionalLong.empty(),
                0,
                OptionalLong.empty(),
                Extras.NONE);
    }

    /**
     * Relabels, in place, each verified row that has run out by {@code nowNanos}, as {@code query} would label its
     * forecast. A row that the forecast would reject stays a candidate, unchecked, and so does one whose reading is
     * older than {@code max_age_s}. Matches that are only counted become unchecked together, since their forecasts are
     * not here.
     *
     * @return this answer with counts to match
     */
    public Answer demoteExpired(Query query, long nowNanos) {
        Counts updated = counts;
        Extras rest = extras.groups().isEmpty() ? extras : extras.withGroups(groupsAt(query, nowNanos));
        for (int row = rows.nextVerified(0); row < rows.size(); row = rows.nextVerified(row + 1)) {
            // Later pages carry the first page's counts, which need not include this row as verified.
            if (rows.demoteIfExpired(row, query, kindMaxAgeSeconds, nowNanos)
                    && query.cursor() == null
                    && updated.verifiedMatch() > 0) {
                updated = updated.plus(Label.VERIFIED_MATCH, -1).plus(rows.label(row), 1);
            }
        }
        OptionalLong until = countedUntilNanos;
        if (until.isPresent() && until.getAsLong() - nowNanos <= 0) {
            int unlisted = Math.max(0, updated.verifiedMatch() - rows.counts().verifiedMatch());
            updated = updated.plus(Label.VERIFIED_MATCH, -unlisted).plus(Label.UNCHECKED, unlisted);
            until = OptionalLong.empty();
        }
        return new Answer(
                updated,
                expectedMatches,
                rows,
                complete,
                missing,
                nextCursor,
                sentAtMillis,
                until,
                kindMaxAgeSeconds,
                forecastForMillis,
                rest);
    }

    /** The groups, with their counts changed as {@link #demoteExpired} is about to change the totals. */
    private List<SensorGroup> groupsAt(Query query, long nowNanos) {
        boolean countedRanOut = countedUntilNanos.isPresent() && countedUntilNanos.getAsLong() - nowNanos <= 0;
        List<SensorGroup> groups = new ArrayList<>(extras.groups().size());
        for (SensorGroup group : extras.groups()) {
            int best = group.best();
            int listed = rows.label(best) == Label.VERIFIED_MATCH ? 1 : 0;
            int lapsed = countedRanOut ? group.counts().verifiedMatch() - listed : 0;
            Counts own = group.counts().plus(Label.VERIFIED_MATCH, -lapsed).plus(Label.UNCHECKED, lapsed);
            long agoNanos = nowNanos - rows.verifiedUntilNanos(best);
            if (listed > 0 && agoNanos >= 0) {
                own = own.plus(Label.VERIFIED_MATCH, -1)
                        .plus(query.labelOnExpiry(rows.probability(best), agoNanos, kindMaxAgeSeconds), 1);
            }
            groups.add(group.with(own, best));
        }
        return groups;
    }

    /** This answer, whose verified matches that are counted and not listed may run out at {@code nanos}. */
    public Answer countedUntil(long nanos) {
        if (counts.verifiedMatch() == 0
                || counts.verifiedMatch() <= rows.counts().verifiedMatch()) {
            return this;
        }
        return new Answer(
                counts,
                expectedMatches,
                rows,
                complete,
                missing,
                nextCursor,
                sentAtMillis,
                OptionalLong.of(nanos),
                kindMaxAgeSeconds,
                forecastForMillis,
                extras);
    }

    /** This answer, with no word on whether the sensors of some areas are in it. */
    public Answer lacking(List<Area.Box> areas) {
        return new Answer(
                counts,
                expectedMatches,
                rows,
                false,
                areas,
                nextCursor,
                sentAtMillis,
                countedUntilNanos,
                kindMaxAgeSeconds,
                forecastForMillis,
                extras);
    }

    public Answer withKindMaxAgeSeconds(int seconds) {
        return new Answer(
                counts,
                expectedMatches,
                rows,
                complete,
                missing,
                nextCursor,
                sentAtMillis,
                countedUntilNanos,
                seconds,
                forecastForMillis,
                extras);
    }

    public Answer withForecastFor(OptionalLong unixMillis) {
        return new Answer(
                counts,
                expectedMatches,
                rows,
                complete,
                missing,
                nextCursor,
                sentAtMillis,
                countedUntilNanos,
                kindMaxAgeSeconds,
                unixMillis,
                extras);
    }

    public Answer sentAt(long unixMillis) {
        return new Answer(
                counts,
                expectedMatches,
                rows,
                complete,
                missing,
                nextCursor,
                unixMillis,
                countedUntilNanos,
                kindMaxAgeSeconds,
                forecastForMillis,
                extras);
    }

    public Answer withExtras(Extras others) {
        return new Answer(
                counts,
                expectedMatches,
                rows,
                complete,
                missing,
                nextCursor,
                sentAtMillis,
                countedUntilNanos,
                kindMaxAgeSeconds,
                forecastForMillis,
                others);
    }
}
