package org.harbinger.core.search;

import org.harbinger.core.table.RowReader;
import org.harbinger.core.table.SensorTable;

/**
 * The entries of a scope that are being labelled, with a copy of what is known of their sensors. A sensor's label and the reading in
 * its row both come from that copy, so they agree whatever is written meanwhile. Each thread has one, and uses it for all its searches.
 *
 * <p>Sensor {@code n} of the batch is entry {@code first + n} of the scope.
 */
final class Batch {
    private static final int ROOM = RowReader.MOST_SENSORS;
    private static final ThreadLocal<Batch> OWN = ThreadLocal.withInitial(Batch::new);

    final RowReader sensors = new RowReader();

    /** When each sensor's newest evidence dates from, history included, or {@link Long#MIN_VALUE}. */
    final long[] readMillis = new long[ROOM];

    final boolean[] stuck = new boolean[ROOM];

    // Verdicts fills these.
    final int[] agesSeconds = new int[ROOM];
    final byte[] verdicts = new byte[ROOM];

    int first;
    int size;

    private Batch() {}

    /** This thread's batch, placed before a scope's first entry. */
    static Batch take() {
        Batch batch = OWN.get();
        batch.first = 0;
        batch.size = 0;
        return batch;
    }

    /** Moves on to the next entries of a scope. False if there are none. */
    boolean advance(Scope scope, SensorTable table, ShardSearch.Odds odds) {
        first += size;
        size = Math.min(ROOM, scope.size - first);
        if (size > 0) {
            copy(scope, table, odds);
        }
        return size > 0;
    }

    /** Takes a new copy of the same sensors. */
    void copy(Scope scope, SensorTable table, ShardSearch.Odds odds) {
        sensors.read(table, scope.slots, first, first + size);
        odds.lastReads(scope.slots, first, first + size, readMillis, stuck);
    }
}
