package org.harbinger.core.search;

import org.harbinger.api.RowTile;
import org.harbinger.core.table.RowReader;
import org.harbinger.core.table.SensorTable;
import org.harbinger.core.table.TileVersions;

/**
 * All that answers need to know of some neighbouring sensors, apart from their forecasts. None of it depends on a query or on the
 * time, and none of it changes: a write to one of the sensors makes {@link Tiles} build another. Sensors are numbered from 0.
 */
final class SensorTile {
    static final int SIZE = RowTile.SHARED_ROWS;

    // Where each column of the evidence starts. Most sensors need only the first two.
    private static final int READ = 0;
    private static final int SENT_TICK = SIZE;
    private static final int FULL_AT = 2 * SIZE;
    /** This object, its evidence, and its entry in the cache. */
    private static final int OWN_BYTES = 160 + 3 * SIZE * Long.BYTES;

    /** Its number in the table. */
    final int number;
    /** {@link TileVersions#CHANGING} if it was built during a write, and so may serve only the search that built it. */
    final long version;

    final RowTile rows;
    private final long[] evidence = new long[3 * SIZE];

    // Each has a bit for each sensor.
    final int stuck;
    final int removed;
    final int frozen;
    final int markedOut;
    final int answeredOut;
    final int silent;
    /** The last contact got no answer, or the gateway gives none. */
    final int unanswered;

    final int paused;
    final int charged;
    /** Its evidence is newer than its reading, so the reading's tick does not date that. */
    final int newerThanReading;
    /** Those of which an age and a forecast may not be enough to give the label. */
    final int unusual;

    /** Whether a search has taken it since the cache last looked. A race here is harmless. */
    boolean used;

    /** {@code lines} has just read the sensors, and {@code readMillis} and {@code isStuck} are what the forecasts know of them. */
    SensorTile(int number, long version, RowTile rows, RowReader lines, long[] readMillis, boolean[] isStuck) {
        this.number = number;
        this.version = version;
        this.rows = rows;
        int stuckBits = 0;
        int newerBits = 0;
        int undated = 0;
        for (int n = 0; n < rows.size(); n++) {
            evidence[READ + n] = readMillis[n];
            evidence[SENT_TICK + n] = lines.sentTickMillis(n);
            evidence[FULL_AT + n] = lines.fullAtMillis(n);
            stuckBits |= isStuck[n] ? 1 << n : 0;
            newerBits |= lines.sentTickMillis(n) > 0 && readMillis[n] > rows.takenAtMillis(n) ? 1 << n : 0;
            undated |= readMillis[n] == Long.MIN_VALUE ? 1 << n : 0;
        }
        stuck = stuckBits;
        newerThanReading = newerBits;
        removed = lines.removed();
        frozen = lines.having(SensorTable.FROZEN);
        markedOut = lines.having(SensorTable.MARKED_OUT);
        answeredOut = lines.having(SensorTable.ANSWERED_OUT);
        silent = lines.missedAtLeast(EvidenceAge.SILENT_MISSES);
        unanswered = lines.missedAtLeast(1) | lines.having(SensorTable.CUT_OFF);
        paused = lines.having(SensorTable.PAUSED);
        charged = lines.having(SensorTable.CHARGED);
        unusual = stuck | removed | frozen | markedOut | answeredOut | silent | newerThanReading | undated;
    }

    /** A slot's number in its tile. */
    static int indexOf(int slot) {
        return slot & (SIZE - 1);
    }

    /** Whether one of the sets of bits has a sensor. */
    static boolean has(int sensors, int n) {
        return (sensors >>> n & 1) != 0;
    }

    /** When its newest evidence dates from, history included, or {@link Long#MIN_VALUE}. */
    long readMillis(int n) {
        return evidence[READ + n];
    }

    long sentTickMillis(int n) {
        return evidence[SENT_TICK + n];
    }

    long fullAtMillis(int n) {
        return evidence[FULL_AT + n];
    }

    /** Loads a word from each cache line that most searches need. See {@link org.harbinger.api.Prefetch}. */
    long prefetch() {
        long sum = rows.size();
        for (int at = READ; at <= FULL_AT; at += Long.BYTES) {
            sum += evidence[at];
        }
        return sum;
    }

    long heapBytes() {
        return OWN_BYTES + rows.heapBytes();
    }
}
