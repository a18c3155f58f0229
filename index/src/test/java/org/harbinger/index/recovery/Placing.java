package org.harbinger.index.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.assertj.core.util.introspection.FieldSupport;
import org.harbinger.index.TestCluster;
import org.harbinger.index.metadata.Entries;
import org.harbinger.index.metadata.MetadataCache;
import org.harbinger.index.metadata.Topology;

/** Puts a group where a test needs it. The metadata stays there. The balancer soon takes any other group back to a crew. */
final class Placing {
    private Placing() {}

    /** Returns once every running server knows of the move, and the metadata's new leader has heard from all. */
    static void moveMetadata(TestCluster cluster, List<String> servers) {
        move(cluster, Topology.METADATA_GROUP, servers);
        cluster.runSeconds(10);
        assertThat(cluster.node().topology().membersOf(Topology.METADATA_GROUP))
                .containsExactlyInAnyOrderElementsOf(servers);
    }

    /** Returns at the moment when the group is on just these servers. */
    static void move(TestCluster cluster, long group, List<String> servers) {
        MetadataCache metadata = FieldSupport.extraction().fieldValue("metadata", MetadataCache.class, cluster.node());
        cluster.await(metadata.edit(seen ->
                List.of(Entries.of(seen.group(group).toBuilder().clearWanted().addAllWanted(servers)))));
        assertThat(cluster.sim.runUntil(
                        () -> Set.copyOf(metadata.topology().membersOf(group)).equals(Set.copyOf(servers)),
                        Duration.ofMinutes(1)))
                .as("group %d is on %s", group, servers)
                .isTrue();
    }
}
