package org.harbinger.index.placement;

import java.util.Comparator;
import java.util.List;
import java.util.Set;
import org.harbinger.index.metadata.Settings;
import org.harbinger.index.metadata.wire.GroupEntry;
import org.harbinger.index.metadata.wire.ShardEntry;
import org.harbinger.index.placement.wire.Heartbeat;

/** Decides which shards to split, and adds their new halves to a draft. {@link Split} carries that out. */
final class SplitPolicy {
    private static final double SPLIT_SIZE_FACTOR = 1.4;
    /** Halving a shard smaller than this part of the usual size mostly makes each query touch more shards. */
    private static final double SMALLEST_BUSY_SPLIT = 0.25;

    private final PlacementDraft layout;

    SplitPolicy(PlacementDraft layout) {
        this.layout = layout;
    }

    /** Whether a server leads a shard that is too large. */
    static boolean wantsSplit(Heartbeat heartbeat, Settings settings) {
        return heartbeat.getReplicasList().stream()
                .anyMatch(replica -> replica.getLeading() && isOversized(replica.getSensors(), settings));
    }

    private static boolean isOversized(int sensors, Settings settings) {
        return sensors > settings.shardSensors() * SPLIT_SIZE_FACTOR;
    }

    /** Begins to split the shards that are too large or too busy, other than those in {@code uncuttable}. */
    void splitOverloaded(Set<Long> uncuttable) {
        layout.groups().stream()
                .filter(group -> shouldSplit(group) && !uncuttable.contains(group.getId()))
                .filter(group -> !Split.lacksHeap(
                        layout.topology(),
                        group,
                        layout.load(group).sensors(),
                        layout.available().size()))
                .forEach(this::split);
    }

    /** Begins to split the {@code count} busiest shards that can be, and gives the new groups. */
    List<Long> splitBusiest(int count) {
        List<GroupEntry> busiestFirst = layout.groups().stream()
                .filter(this::canSplit)
                .sorted(Comparator.comparing(
                        layout::load,
                        Comparator.comparingDouble(GroupLoad::queriesPerSecond)
                                .thenComparingInt(GroupLoad::sensors)
                                .reversed()))
                .toList();
        return busiestFirst.stream().limit(count).map(this::split).toList();
    }

    private boolean canSplit(GroupEntry group) {
        GroupLoad load = layout.load(group);
        return group.hasShard()
                && !layout.isSplitting(group)
                && group.getCreated()
                && layout.canCreate()
                && load.hasLeader()
                && load.toCell() == group.getShard().getToCell()
                && load.sensors() >= 2;
    }

    /** Adds the group that will take the upper half of {@code parent}, and gives its id. */
    private long split(GroupEntry parent) {
        return layout.add(GroupEntry.newBuilder()
                .setShard(ShardEntry.newBuilder()
                        .setKind(parent.getShard().getKind())
                        .setParent(parent.getId())));
    }

    private boolean shouldSplit(GroupEntry group) {
        Settings settings = layout.topology().settings();
        GroupLoad load = layout.load(group);
        boolean busy = load.queriesPerSecond() > settings.shardQueriesPerSecond()
                && load.sensors() > settings.shardSensors() * SMALLEST_BUSY_SPLIT
                && layout.available().size() > layout.policy().votersOf(group);
        return canSplit(group) && (busy || isOversized(load.sensors(), settings));
    }
}
