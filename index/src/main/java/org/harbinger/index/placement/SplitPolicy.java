package org.harbinger.index.placement;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.harbinger.index.metadata.Settings;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.metadata.wire.GroupEntry;
import org.harbinger.index.metadata.wire.ShardEntry;
import org.harbinger.index.placement.wire.Heartbeat;

/** Decides which shards to split, and adds their new halves to a draft. {@link Split} carries that out. */
final class SplitPolicy {
    /** Halving a shard smaller than this part of the usual size mostly makes each query touch more shards. */
    private static final double SMALLEST_BUSY_SPLIT = 0.25;

    private final PlacementDraft layout;

    SplitPolicy(PlacementDraft layout) {
        this.layout = layout;
    }

    /** Whether a server leads a shard that is too large. */
    static boolean wantsSplit(Heartbeat heartbeat, Topology topology) {
        return new ShardSizes(topology, heartbeat.getVersion()).wantsSplit(heartbeat);
    }

    /** Begins to split the shards that are too large or too busy, other than those in {@code uncuttable}. */
    void splitOverloaded(Set<Long> uncuttable) {
        ShardSizes sizes = layout.sizes();
        Map<String, Integer> shards = new HashMap<>();
        layout.groups().forEach(group -> shards.merge(group.getShard().getKind(), 1, Integer::sum));
        Predicate<GroupEntry> isDue = group -> isBusy(group)
                || sizes.isOversized(
                        layout.load(group).sensors(),
                        shards.getOrDefault(group.getShard().getKind(), 0));
        // A kind that is only a few shards short gets them from its largest.
        List<GroupEntry> largestFirst = layout.groups().stream()
                .filter(group -> canSplit(group) && isDue.test(group) && !uncuttable.contains(group.getId()))
                .filter(group -> !Split.lacksHeap(
                        layout.topology(),
                        group,
                        layout.load(group).sensors(),
                        layout.available().size()))
                .sorted(Comparator.comparingInt(
                        group -> -layout.load(group).sensors() / Settings.DEFAULT.shardSensors()))
                .toList();
        for (GroupEntry group : largestFirst) {
            boolean isSmall = layout.load(group).sensors() < Split.SMALL_SHARD_SENSORS;
            if (isDue.test(group) && !(isSmall && layout.crowdsAServer())) {
                split(group);
                shards.merge(group.getShard().getKind(), 1, Integer::sum);
            }
        }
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

    private boolean isBusy(GroupEntry group) {
        Settings settings = layout.topology().settings();
        GroupLoad load = layout.load(group);
        return load.queriesPerSecond() > settings.shardQueriesPerSecond()
                && load.sensors() > settings.shardSensors() * SMALLEST_BUSY_SPLIT
                && layout.available().size() > layout.policy().votersOf(group);
    }
}
