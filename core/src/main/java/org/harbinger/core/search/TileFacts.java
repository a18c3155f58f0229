package org.harbinger.core.search;

import org.harbinger.core.table.RowReader;
import org.harbinger.core.table.SensorTable;

/**
 * What a shard knows of up to {@link RowReader#TILE} sensors, numbered from 0. None of it depends on a query or on the time.
 * It serves one search, and a thread has one in use at a time.
 */
final class TileFacts {
    private static final ThreadLocal<long[]> READ_MILLIS = ThreadLocal.withInitial(() -> new long[RowReader.TILE]);
    private static final ThreadLocal<boolean[]> STUCK = ThreadLocal.withInitial(() -> new boolean[RowReader.TILE]);

    /** Each sensor's flags, place and reading, as of one moment. */
    final RowReader lines;
    /** When its newest evidence dates from, history included. */
    final long[] readMillis = READ_MILLIS.get();

    final boolean[] stuck = STUCK.get();

    private final ShardSearch.Odds odds;

    TileFacts(SensorTable table, ShardSearch.Odds odds) {
        this.lines = table.reader();
        this.odds = odds;
    }

    void read(int[] slots, int from, int to) {
        lines.read(slots, from, to);
        odds.lastReads(slots, from, to, readMillis, stuck);
    }
}
