package org.harbinger.index.search;

import java.util.List;
import org.harbinger.api.Query;
import org.harbinger.index.search.wire.PagePosition;
import org.jspecify.annotations.Nullable;

/**
 * What a coordinator asks of one shard.
 *
 * @param toCell the shard answers for as much of the range as it covers, and says how much that was
 * @param rowLimit the most rows to return, the first in page order; 0 for totals alone
 * @param asOfChange the change that a listing is pinned to, or {@link #NOW}
 * @param after the last row of the page before, if any
 * @param waitLeftMillis how much longer the query could wait for sensors
 * @param demandShare this shard's part of the query's weight; 0 if it has been counted already
 * @param app whose demand it is
 * @param asker the query's number in {@link RecentRefusals}
 * @param metadataVersion that of the metadata that the query goes by
 * @param onlyIds unless empty, the scope is cut down to these
 * @param onlyCells for a search by id, the leaf cells in which to look for those, each once
 * @param sinceEntry for a watch, the entry of the log after which a sensor must have been written to, or {@link #wholeWatch}.
 *     Otherwise {@link #NO_WATCH}.
 */
record PartRequest(
        Query query,
        long group,
        long fromCell,
        long toCell,
        int rowLimit,
        long asOfChange,
        @Nullable PagePosition after,
        int waitLeftMillis,
        float demandShare,
        String app,
        int asker,
        long metadataVersion,
        List<String> onlyIds,
        List<Long> onlyCells,
        long sinceEntry) {
    static final int NOW = -1;

    static final long NO_WATCH = 0;

    /** A watch wants every sensor in scope, and has not followed this shard's log. */
    static final long WHOLE_WATCH = wholeWatch(0);

    /** For a search of an area. */
    PartRequest(
            Query query,
            long group,
            long fromCell,
            long toCell,
            int rowLimit,
            long asOfChange,
            @Nullable PagePosition after,
            int waitLeftMillis,
            float demandShare,
            String app,
            int asker,
            long metadataVersion,
            List<String> onlyIds,
            long sinceEntry) {
        this(
                query,
                group,
                fromCell,
                toCell,
                rowLimit,
                asOfChange,
                after,
                waitLeftMillis,
                demandShare,
                app,
                asker,
                metadataVersion,
                onlyIds,
                List.of(),
                sinceEntry);
    }

    /** A watch wants every sensor in scope, and has followed this shard's log through an entry. */
    static long wholeWatch(long followedEntry) {
        return -1 - followedEntry;
    }

    /** For a watch, the entry after which it wants the shard's trail, or 0 for all that is kept. */
    long followedEntry() {
        return sinceEntry > 0 ? sinceEntry : -1 - sinceEntry;
    }

    PartRequest withoutWait() {
        return new PartRequest(
                query,
                group,
                fromCell,
                toCell,
                rowLimit,
                asOfChange,
                after,
                0,
                demandShare,
                app,
                asker,
                metadataVersion,
                onlyIds,
                onlyCells,
                sinceEntry);
    }

    /** The other group's log has numbers of its own, so a watch gets all of its sensors. */
    PartRequest forRange(long otherGroup, long from, long to) {
        return new PartRequest(
                query,
                otherGroup,
                from,
                to,
                rowLimit,
                asOfChange,
                after,
                waitLeftMillis,
                demandShare,
                app,
                asker,
                metadataVersion,
                onlyIds,
                onlyCells,
                sinceEntry == NO_WATCH ? NO_WATCH : WHOLE_WATCH);
    }
}
