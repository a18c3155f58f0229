package org.harbinger.index.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.harbinger.api.Family;
import org.harbinger.api.Kind;
import org.harbinger.index.TestCluster;
import org.harbinger.index.admin.ClusterStatus;
import org.junit.jupiter.api.Test;

/** The survivor of a forced recovery has a replica of a new group, and a map from before that group. */
class ReusedGroupIdTest {
    @Test
    void shouldStillBeAbleToCreateAGroup() {
        TestCluster cluster = new TestCluster(1, 3);
        cluster.register(40);
        cluster.settle();
        cluster.runSeconds(60);
        String leader = cluster.status().groups().getFirst().leader();
        List<String> others = new ArrayList<>(cluster.running());
        others.remove(leader);
        String survivor = others.getLast();
        List<String> lost = List.of(leader, others.getFirst());

        cluster.sim.network().cut(cluster.machine(leader), cluster.machine(survivor));
        cluster.node(lost.getLast()).admin().putKind(new Kind("first", "", Family.COUNT, 0, 10));
        cluster.runSeconds(1);
        lost.forEach(server -> cluster.machine(server).crash());
        cluster.sim.network().heal();
        cluster.runSeconds(12);
        cluster.await(cluster.admin().forceRecoveryOfCopies(lost));
        cluster.runSeconds(60);

        CompletableFuture<Void> added = cluster.admin().putKind(new Kind("second", "", Family.COUNT, 0, 10));
        cluster.runSeconds(60);
        for (String server : lost) {
            cluster.machine(server).disk().wipe();
            cluster.start(server);
        }
        cluster.runSeconds(600);

        assertThat(cluster.status().problems())
                .extracting(ClusterStatus.Problem::what)
                .isEmpty();
        assertThat(added).isCompleted();
    }
}
