package org.harbinger.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.harbinger.index.admin.ClusterStatus;
import org.harbinger.index.metadata.Topology;

/** Steps for metadata that may have gone on somewhere else. */
public final class MetadataWaits {
    private MetadataWaits() {}

    public static void powerCut(TestCluster cluster, List<String> servers, int seconds) {
        servers.forEach(server -> cluster.machine(server).losePower());
        startAfter(cluster, servers, seconds);
    }

    /** Kills the processes, on machines that stay up. Their disks lose what was not synced, as in a power cut. */
    public static void restart(TestCluster cluster, List<String> servers, int seconds) {
        servers.forEach(server -> cluster.machine(server).crash());
        servers.forEach(server -> cluster.machine(server).disk().losePower());
        startAfter(cluster, servers, seconds);
    }

    public static void startAfter(TestCluster cluster, List<String> servers, int seconds) {
        cluster.runSeconds(seconds);
        servers.forEach(cluster::start);
        cluster.runSeconds(20);
    }

    /** The metadata has no leader, and {@code status} says for whom it waits and what to do. */
    public static void assertWaitsFor(TestCluster cluster, String whom) {
        assertWaitsFor(cluster.status(), whom);
    }

    public static void assertWaitsFor(ClusterStatus status, String whom) {
        assertThat(status.groups().getFirst().leader()).isEmpty();
        assertThat(status.problems().getFirst().what()).contains(whom);
        assertThat(status.problems().getFirst().action()).endsWith("harbinger servers recover");
    }

    /** Does as {@code status} says, and checks that nothing was forced. */
    public static void goOn(TestCluster cluster) {
        goOn(cluster, cluster.node());
    }

    public static void goOn(TestCluster cluster, IndexNode asked) {
        Topology before = asked.topology();
        assertThat(cluster.await(asked.admin().forceRecovery(List.of()))).contains("Every group has a leader.");
        Topology after = cluster.await(asked.admin().currentTopology());
        assertThat(after.epoch()).isEqualTo(before.epoch());
        assertThat(after.cluster().getSeqFloor()).isEqualTo(before.cluster().getSeqFloor());
    }
}
