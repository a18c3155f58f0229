package org.harbinger.index.shard;

import org.harbinger.api.Names;
import org.harbinger.core.forecast.Forecaster;
import org.harbinger.core.table.SensorTable;
import org.harbinger.index.feed.FeedLog;

/** The heap that a shard's state takes, or will once its sensors are read and asked about. Each figure is rounded up. */
final class Footprint {
    /** Its columns, its model and the planner's notes. */
    private static final long SLOT_BYTES = 424;

    private static final long ARM_BYTES = 110;
    private static final long DEPARTURE_BYTES = 64;
    private static final long INTERVAL_BYTES = 96;
    private static final long MOVER_BYTES = 250 + Names.MAX_ID_BYTES;
    private static final long WAITING_BYTES = 150 + Names.MAX_ID_BYTES;
    private static final long GATEWAY_BYTES = 400;

    private Footprint() {}

    static long of(ShardState state) {
        SensorTable table = state.table;
        FeedLog feed = state.feed.log();
        return table.slots() * (SLOT_BYTES + (table.mayHave(SensorTable.REPORTS) ? ARM_BYTES : 0))
                + (long) table.slots() * Forecaster.USUAL_CACHE_BYTES
                + table.textBytes()
                + (table.slots() - table.size()) * DEPARTURE_BYTES
                + table.outOfServiceTimes() * INTERVAL_BYTES
                + (feed == null ? 0 : feed.heapBytes())
                + state.latestPushes.heapBytes()
                + state.recentPushes.heapBytes()
                + state.fences.heapBytes()
                + state.locationEpochs.heapBytes()
                + state.partings.heapBytes()
                + state.contents.movers().size() * MOVER_BYTES
                + (state.unanchored.size() + state.openCharges.size()) * WAITING_BYTES
                + table.gatewayIds().size() * GATEWAY_BYTES;
    }
}
