package org.harbinger.index.shard;

import org.harbinger.core.table.SensorTable;
import org.harbinger.core.table.TimeInterval;

/** Stores what answers show of a sensor that has given a value. */
public final class ShownReadings {
    private ShownReadings() {}

    /**
     * Makes a value the reading that answers show. A push that was waiting goes on doing so only if it is later.
     *
     * @param sentTickMillis 0 unless it may verify
     */
    public static void store(
            ShardState state, int slot, double value, long seq, long takenMillis, long sentTickMillis) {
        // A search that sees the reading must not see the "out of service" that it replaces.
        storeHeardFrom(state.table, slot);
        state.table.setReading(slot, value, seq, takenMillis, sentTickMillis);
        if (state.contents.forecaster().lastReadMillis(slot) <= takenMillis) {
            state.pushNumbers.setWaiting(slot, false);
        }
        state.feed.numbered();
    }

    /** The sensor has sent a value that the forecasts have taken. */
    static void storeHeardFrom(SensorTable table, int slot) {
        storeInService(table, slot);
        table.setMisses(slot, 0);
    }

    /** The newest that is known of the sensor is the last value in its model. */
    static void storeInService(SensorTable table, int slot) {
        table.setFlag(slot, SensorTable.ANSWERED_OUT | SensorTable.MISSED_SINCE_OUT | SensorTable.OUTDATED, false);
        table.setOutOfServiceTime(slot, TimeInterval.UNKNOWN);
    }
}
