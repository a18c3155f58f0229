package org.harbinger.index;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;
import org.harbinger.api.Query;
import org.harbinger.api.Sensor;
import org.harbinger.core.geo.Cells;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.metadata.wire.GroupEntry;

/**
 * A loss of servers that strands some groups of three, but not the metadata.
 *
 * @param holders those of one group; all but the first {@code survivors} are lost
 */
public record StrandedGroups(Topology metadata, List<String> holders, int survivors) {
    /** Picks such a loss at random, among those that pass {@code test}. */
    public static StrandedGroups any(
            TestCluster cluster, int survivors, Random random, Predicate<StrandedGroups> test) {
        List<StrandedGroups> losses = all(cluster, survivors, test);
        return losses.get(random.nextInt(losses.size()));
    }

    public static List<StrandedGroups> all(TestCluster cluster, int survivors, Predicate<StrandedGroups> test) {
        Topology metadata = cluster.node().topology();
        List<StrandedGroups> losses = new ArrayList<>();
        for (GroupEntry group : metadata.groups()) {
            for (int turn = 0; turn < group.getMembersCount(); turn++) {
                List<String> holders = new ArrayList<>(group.getMembersList());
                Collections.rotate(holders, turn);
                losses.add(new StrandedGroups(metadata, holders, survivors));
            }
        }
        losses.removeIf(loss -> loss.includesTheMetadata() || !test.test(loss));
        return losses;
    }

    public List<String> lost() {
        return holders.subList(survivors, holders.size());
    }

    /** A split cuts at a sensor's own cell, so even the smallest area around that one touches two shards. */
    public boolean touches(Query query) {
        Cells.Footprint footprint = new Cells.Footprint(query.area());
        return metadata.shardsOf(query.kind()).stream()
                .anyMatch(shard -> includes(shard.members()) && footprint.touches(shard.fromCell(), shard.toCell()));
    }

    public boolean isOnItsHolders(Sensor sensor) {
        return holders.containsAll(holdersOf(sensor));
    }

    /** Whether a server is all that is left of some group. */
    public boolean isNeededByAGroup(String server) {
        return metadata.groups().stream()
                .map(GroupEntry::getMembersList)
                .anyMatch(members -> includes(members) && members.contains(server));
    }

    public boolean includesTheMetadata() {
        return includes(metadata.membersOf(Topology.METADATA_GROUP));
    }

    public boolean includesAPartition() {
        return metadata.directoryGroups().stream().anyMatch(partition -> includes(partition.getMembersList()));
    }

    private List<String> holdersOf(Sensor sensor) {
        return metadata.shardAt(sensor.kind(), Cells.of(sensor.lat(), sensor.lon()))
                .members();
    }

    private boolean includes(List<String> members) {
        return members.stream().filter(lost()::contains).count() >= 2;
    }
}
