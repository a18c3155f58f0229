package org.harbinger.index.placement;

/**
 * Notices that sensors are being registered in bulk. A load fills one district after another, so the burdens that it has made so far say
 * little about those that it will leave. For one thread at a time.
 */
final class BulkLoads {
    /** A load is under way while the cluster grows by {@link #GROWTH} in this time. At that pace it would double in twelve minutes. */
    private static final long WINDOW_NANOS = 5_000_000_000L;

    private static final double GROWTH = 0.005;

    /** Less than this part of a shard changes no burden, however small the cluster is. */
    private static final double LEAST_GROWTH_IN_SHARDS = 0.1;

    private long sensorsAtStart = -1;
    private long windowStartNanos;
    private boolean grewInLastWindow;

    /** Call it in every round. */
    boolean isUnderWay(PlacementDraft layout, long nowNanos) {
        long sensors = layout.groups().stream()
                .filter(group -> group.hasShard() && group.getShard().getParent() == 0)
                .mapToLong(group -> layout.load(group).sensors())
                .sum();
        double step = Math.max(
                GROWTH * sensors,
                LEAST_GROWTH_IN_SHARDS * layout.topology().settings().shardSensors());
        boolean grown = sensorsAtStart >= 0 && sensors - sensorsAtStart > step;
        if (grown || sensorsAtStart < 0 || nowNanos - windowStartNanos >= WINDOW_NANOS) {
            grewInLastWindow = grown;
            sensorsAtStart = sensors;
            windowStartNanos = nowNanos;
        }
        return grewInLastWindow;
    }
}
