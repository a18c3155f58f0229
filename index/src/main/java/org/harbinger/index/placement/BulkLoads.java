package org.harbinger.index.placement;

import java.util.HashMap;
import java.util.Map;
import org.harbinger.index.metadata.wire.GroupEntry;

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

    private Map<Long, GroupLoad> before = Map.of();
    private long addedInWindow;
    private long windowStartNanos;
    private boolean grewInLastWindow;

    /** Call it in every round. */
    boolean isUnderWay(PlacementDraft layout, long nowNanos) {
        Map<Long, GroupLoad> loads = new HashMap<>();
        long sensors = 0;
        for (GroupEntry group : layout.groups()) {
            GroupLoad load = layout.load(group);
            GroupLoad old = before.get(group.getId());
            // Sensors that pass from one shard to another are not new, and nor are those of a shard that was unheard.
            if (group.getShard().getParent() == 0 && load.hasLeader() && load.toCell() != 0) {
                addedInWindow += old != null && old.toCell() == load.toCell() ? load.sensors() - old.sensors() : 0;
                sensors += load.sensors();
                loads.put(group.getId(), load);
            }
        }
        before = loads;
        double step = Math.max(
                GROWTH * sensors,
                LEAST_GROWTH_IN_SHARDS * layout.topology().settings().shardSensors());
        if (addedInWindow > step || Math.abs(nowNanos - windowStartNanos) >= WINDOW_NANOS) {
            grewInLastWindow = addedInWindow > step;
            addedInWindow = 0;
            windowStartNanos = nowNanos;
        }
        return grewInLastWindow;
    }
}
