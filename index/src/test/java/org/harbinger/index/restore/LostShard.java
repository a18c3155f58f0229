package org.harbinger.index.restore;

import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.harbinger.index.TestCluster;
import org.harbinger.index.metadata.Topology;

/** Finds servers whose loss takes every copy of a shard of docks, and leaves the metadata its majority. */
final class LostShard {
    private LostShard() {}

    /** As few as will do. They strand a partition of the directory exactly if {@code withAPartition}. */
    static List<String> servers(TestCluster cluster, boolean withAPartition) {
        cluster.await(cluster.admin().changeSettings(old -> old.withReplicas(3, 5)));
        cluster.runSeconds(30);
        cluster.settle();
        Topology metadata = cluster.node().topology();
        List<String> all = cluster.running();
        return IntStream.range(0, 1 << all.size())
                .mapToObj(bits -> all.stream()
                        .filter(server -> (bits & (1 << all.indexOf(server))) != 0)
                        .toList())
                .filter(lost -> !strands(lost, metadata.membersOf(Topology.METADATA_GROUP)))
                .filter(lost -> metadata.shardsOf(TestCluster.KIND).stream()
                        .anyMatch(shard -> lost.containsAll(shard.members())))
                .filter(lost -> withAPartition
                        == metadata.directoryGroups().stream().anyMatch(group -> strands(lost, group.getMembersList())))
                .min(Comparator.comparingInt(List::size))
                .orElseThrow();
    }

    private static boolean strands(List<String> lost, List<String> members) {
        return 2 * members.stream().filter(lost::contains).count() >= members.size();
    }
}
