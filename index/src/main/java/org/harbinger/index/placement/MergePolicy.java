package org.harbinger.index.placement;

import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.harbinger.api.Kind;
import org.harbinger.index.feed.Retention;
import org.harbinger.index.metadata.ShardRange;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.metadata.wire.Entry;
import org.harbinger.index.metadata.wire.GroupEntry;
import org.harbinger.index.placement.wire.Heartbeat;
import org.harbinger.index.placement.wire.ReplicaReport;

/**
 * Decides which shards to merge, for one spell of leading the metadata. {@link Merge} carries that out.
 *
 * <p>It merges only neighbours that have the same servers and the same leader, so that no server's share of anything changes.
 * For one thread at a time.
 */
final class MergePolicy {
    /** A new leader of the metadata does not know what has just happened, so it watches for this long first. */
    static final long FIRST_REST_NANOS = 600_000_000_000L;

    /** After a shard was made, split or busy. It outlasts a bulk load that shards were made for, and a quiet night. */
    static final long REST_NANOS = 24 * 3_600_000_000_000L;

    /** A donor takes no writes while it is copied, so it is no larger than a shard of the usual size gets. */
    private static final int MOST_DONOR_SENSORS = 35_000;

    /** Of the load at which a shard is split. Two that are under this make one that is far from it. */
    private static final double BUSY_PART = 0.25;

    /** By shard. */
    private Map<Long, Rest> rests = Map.of();

    private record Rest(long toCell, long untilNanos) {}

    /** Call it in every round. */
    void watch(PlacementDraft layout, long nowNanos) {
        double busy = BUSY_PART * layout.topology().settings().shardQueriesPerSecond();
        Map<Long, Rest> next = new HashMap<>();
        for (GroupEntry group : layout.groups()) {
            Rest last = rests.get(group.getId());
            long toCell = group.getShard().getToCell();
            long untilNanos;
            if (layout.load(group).queriesPerSecond() > busy) {
                untilNanos = nowNanos + REST_NANOS;
            } else if (last == null) {
                untilNanos = nowNanos + (rests.isEmpty() ? FIRST_REST_NANOS : REST_NANOS);
            } else {
                untilNanos = toCell < last.toCell ? nowNanos + REST_NANOS : last.untilNanos;
            }
            next.put(group.getId(), new Rest(toCell, untilNanos));
        }
        rests = next;
    }

    /** The entries that begin one merge, if any is due. A server takes part in one at a time, and in none beside a split or a move. */
    List<Entry> next(PlacementDraft layout, Collection<Heartbeat> heartbeats, long nowNanos) {
        Topology topology = layout.topology();
        ShardSizes sizes = layout.sizes();
        if (!sizes.allowMerges() || topology.cluster().getRestoring()) {
            return List.of();
        }
        Set<String> occupied = new HashSet<>();
        heartbeats.stream()
                .filter(server -> HeapBudget.isLow(server) || server.getDiskSlow() || server.getWarmingUp())
                .forEach(server -> occupied.add(server.getServer()));
        layout.groups().stream()
                .filter(group -> !layout.isMovable(group))
                .forEach(group -> occupied.addAll(group.getMembersList()));
        Set<Long> inStorm = heartbeats.stream()
                .flatMap(server -> server.getReplicasList().stream())
                .filter(ReplicaReport::getInStorm)
                .map(ReplicaReport::getGroup)
                .collect(Collectors.toSet());
        Map<Long, Long> feedBytes = heartbeats.stream()
                .flatMap(server -> server.getReplicasList().stream())
                .collect(Collectors.toMap(ReplicaReport::getGroup, ReplicaReport::getFeedBytes, Math::max));
        for (Kind kind : topology.kinds()) {
            List<GroupEntry> shards = topology.shardsOf(kind.name()).stream()
                    .map(ShardRange::group)
                    .map(layout::group)
                    .toList();
            double most = sizes.mostAfterMerge(
                    shards.stream()
                            .mapToLong(shard -> layout.load(shard).sensors())
                            .sum(),
                    shards.size());
            for (int i = 1; i < shards.size(); i++) {
                GroupEntry lower = shards.get(i - 1);
                GroupEntry donor = shards.get(i);
                int moving = layout.load(donor).sensors();
                // One small shard may keep only half as much of the feed as two.
                boolean keepsFeed =
                        feedBytes.getOrDefault(lower.getId(), 0L) + feedBytes.getOrDefault(donor.getId(), 0L)
                                <= Retention.keptBytes(
                                        topology.settings(), layout.load(lower).sensors() + moving);
                if (moving <= MOST_DONOR_SENSORS
                        && keepsFeed
                        && layout.load(lower).sensors() + moving < most
                        && Members.isSameSet(lower.getWantedList(), donor.getWantedList())
                        && lower.getWanted(0).equals(donor.getWanted(0))
                        && Collections.disjoint(occupied, donor.getWantedList())
                        && Stream.of(lower, donor)
                                .allMatch(shard ->
                                        isAtRest(layout, shard, nowNanos) && !inStorm.contains(shard.getId()))) {
                    return Merge.beginning(topology, donor.getId());
                }
            }
        }
        return List.of();
    }

    /** A count from before the shard's last merge does not count. */
    private boolean isAtRest(PlacementDraft layout, GroupEntry shard, long nowNanos) {
        Rest rest = rests.get(shard.getId());
        return rest != null
                && nowNanos - rest.untilNanos >= 0
                && layout.load(shard).toCell() == shard.getShard().getToCell();
    }
}
