package org.harbinger.index;

import java.util.List;
import java.util.Random;
import org.harbinger.index.metadata.ShardRange;
import org.harbinger.index.metadata.Topology;

/** Begins merges in a {@link TestCluster}, whatever the shards' sizes and servers. */
public final class Merges {
    private Merges() {}

    /** For any shard but the first, if the server knows of one. */
    public static void beginAny(TestCluster cluster, String server, Random random) {
        List<ShardRange> shards = cluster.node(server).topology().shardsOf(TestCluster.KIND);
        if (shards.size() > 1) {
            cluster.node(server)
                    .admin()
                    .beginMerge(shards.get(random.nextInt(1, shards.size())).group());
        }
    }

    public static boolean isAnyUnderWay(Topology topology) {
        return topology.groups().stream().anyMatch(group -> group.getShard().hasMerge());
    }
}
