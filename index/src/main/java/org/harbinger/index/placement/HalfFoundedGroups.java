package org.harbinger.index.placement;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.metadata.wire.GroupEntry;

/**
 * Finds new groups that will never have a leader. A founder that missed the founding looks like one that has lost its data,
 * and two such stop the group. It holds nothing until the metadata calls it created, so it can be made again under a new id.
 */
final class HalfFoundedGroups {
    private static final long TIMEOUT_NANOS = 30_000_000_000L;

    private Map<Long, Long> unledSinceNanos = Map.of();

    /** Call it once a round. A group with no replica yet is only waiting for its turn. */
    void note(Topology topology, Map<Long, GroupLoad> loads, long nowNanos) {
        Map<Long, Long> unled = new HashMap<>();
        for (GroupEntry group : topology.groups()) {
            GroupLoad load = loads.get(group.getId());
            if (!group.getCreated() && load != null && !load.hasLeader()) {
                unled.put(group.getId(), unledSinceNanos.getOrDefault(group.getId(), nowNanos));
            }
        }
        unledSinceNanos = unled;
    }

    /** Those of the last {@link #note} that have waited too long. */
    List<GroupEntry> overdue(Topology topology, long nowNanos) {
        return topology.groups().stream()
                .filter(group -> nowNanos - unledSinceNanos.getOrDefault(group.getId(), nowNanos) > TIMEOUT_NANOS)
                .toList();
    }
}
