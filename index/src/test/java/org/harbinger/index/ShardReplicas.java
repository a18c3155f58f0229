package org.harbinger.index;

import java.lang.reflect.Field;
import java.util.List;
import org.harbinger.cluster.Group;
import org.harbinger.cluster.Replicas;
import org.harbinger.index.metadata.MetadataCache;
import org.harbinger.index.shard.ShardMachine;

/** Looks inside the servers of a {@link TestCluster}. */
public final class ShardReplicas {
    private ShardReplicas() {}

    public static List<Group> groups(TestCluster cluster, String server) {
        return of(cluster, server).groups();
    }

    public static Replicas of(TestCluster cluster, String server) {
        return (Replicas) part(cluster.node(server), "replicas");
    }

    public static MetadataCache metadata(TestCluster cluster, String server) {
        return (MetadataCache) part(cluster.node(server), "metadata");
    }

    private static Object part(IndexNode node, String name) {
        try {
            Field part = IndexServer.class.getDeclaredField(name);
            part.setAccessible(true);
            return part.get(node);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError(e.getMessage(), e);
        }
    }

    /** A server's replicas of {@link TestCluster#KIND}. */
    public static List<ShardMachine> docks(TestCluster cluster, String server) {
        return docks(cluster.node(server));
    }

    public static List<ShardMachine> docks(IndexNode node) {
        return ((Replicas) part(node, "replicas"))
                .groups().stream()
                        .map(Group::machine)
                        .filter(ShardMachine.class::isInstance)
                        .map(ShardMachine.class::cast)
                        .filter(shard -> shard.contents() != null
                                && shard.contents().kind().name().equals(TestCluster.KIND))
                        .toList();
    }

    /** With the dead ones. */
    public static int slots(TestCluster cluster, String server) {
        return docks(cluster, server).stream()
                .mapToInt(shard -> shard.contents().table().slots())
                .sum();
    }
}
