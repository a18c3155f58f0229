package org.harbinger.index.shard;

import java.nio.charset.StandardCharsets;
import org.harbinger.core.forecast.Forecaster;
import org.harbinger.core.table.SensorTable;
import org.harbinger.index.shard.wire.Contacts;

/**
 * Brings the rows of an entry's sensors into the processor's cache, all together, before the entry is applied. A sensor is read a few times
 * an hour, so each of its twenty lines would otherwise be waited for in turn. It changes nothing. See journal/cold-loops.md.
 */
final class ColdRows {
    /** The lines of many more would push the first out again. */
    private static final int MOST_SENSORS = 256;

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping the loads.
    private long prefetched;

    void prefetch(ShardState state, Contacts entry) {
        SensorTable table = state.table;
        Forecaster forecaster = state.contents.forecaster();
        int closes = Math.min(entry.getClosesCount(), MOST_SENSORS);
        byte[][] ids = new byte[Math.min(closes + entry.getChargesCount(), MOST_SENSORS)][];
        long sum = 0;
        for (int i = 0; i < ids.length; i++) {
            String id = i < closes ? entry.getCloses(i).getId() : entry.getCharges(i - closes).getId();
            ids[i] = id.getBytes(StandardCharsets.UTF_8);
            sum += table.prefetchSlotOf(ids[i]);
        }
        int[] slots = new int[ids.length];
        int found = 0;
        int closing = 0;
        for (int i = 0; i < ids.length; i++) {
            slots[found] = table.slotOf(ids[i]);
            found += slots[found] == SensorTable.NO_SLOT ? 0 : 1;
            closing = i < closes ? found : closing;
        }
        sum += table.prefetch(slots, 0, found);
        for (int i = 0; i < found; i++) {
            sum += table.prefetchLimits(slots[i]) + table.lastSeq(slots[i]) + state.pushNumbers.taken(slots[i]);
        }
        for (int i = 0; i < closing; i++) {
            sum += forecaster.prefetchModel(slots[i]) + forecaster.prefetchChances(slots[i]) + state.newest.prefetch(slots[i]) + state.uplinks.lastMillis(slots[i]);
        }
        prefetched = sum + forecaster.prefetchOutlooks(slots, closing);
    }
}
