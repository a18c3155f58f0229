package org.harbinger.core.plan;

import org.harbinger.core.table.SensorTable;

/** The planner's bounds on work and memory are stated for a usual shard. A larger one gets as much for each sensor. */
final class ShardSize {
    /** A usual shard is split at this size. */
    private static final float USUAL_SENSORS = 35_000;

    private ShardSize() {}

    /** How many usual shards a table is worth, and at least one. Any thread. */
    static float of(SensorTable table) {
        return Math.max(1, table.size() / USUAL_SENSORS);
    }
}
