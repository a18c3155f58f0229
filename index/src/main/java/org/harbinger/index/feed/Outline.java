package org.harbinger.index.feed;

import java.util.List;
import org.harbinger.index.feed.wire.Chunk;
import org.harbinger.index.feed.wire.FeedReply;
import org.harbinger.index.metadata.ShardRange;

/**
 * What one shard has said of its feed, before any of it is read.
 *
 * @param firstGroup stands for its kind, as in a {@link Cursor}
 */
record Outline(ShardRange shard, long firstGroup, FeedReply reply) {
    /** The stamp up to which all the shards together have about {@code wanted} readings that follow the cursor. */
    static long endOfPage(List<Outline> outlines, Cursor cursor, int wanted, long newest) {
        long low = cursor.earliest() + 1;
        long high = newest;
        while (low < high) {
            long middle = (low + high) >>> 1;
            double readings = outlines.stream()
                    .mapToDouble(outline -> outline.estimate(cursor, middle))
                    .sum();
            if (readings >= wanted) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return high;
    }

    Cursor.Place placeIn(Cursor cursor) {
        return cursor.placeOf(firstGroup);
    }

    /** About how many readings lie between the cursor and a stamp, if each chunk's came evenly. */
    double estimate(Cursor cursor, long until) {
        long after = placeIn(cursor).after();
        double readings = 0;
        for (Chunk span : reply.getSpansList()) {
            long covered = Math.min(until, span.getLast()) - Math.max(after, span.getFirst() - 1);
            readings += (double) span.getReadings() * Math.max(0, covered) / (span.getLast() - span.getFirst() + 1);
        }
        return readings;
    }

    /** The stamp up to which it surely has nothing for the cursor, and never will. */
    long emptyThrough(Cursor cursor) {
        long after = placeIn(cursor).after();
        return reply.getSpansCount() == 0 || reply.getNewest() <= after
                ? reply.getClock()
                : Math.max(after, reply.getSpans(0).getFirst() - 1);
    }
}
