package org.harbinger.index.writes;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.harbinger.index.TestCluster;
import org.harbinger.index.admin.ClusterStatus.ServerStatus;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A fifth server's disk fills, or fails, while a replica is moving to it. The four others are sound. */
class StuckMoveTest {
    private final TestCluster cluster = new TestCluster(1, 4);

    @BeforeEach
    void fillTheDiskOfANewServer() {
        cluster.register(300);
        cluster.settle();
        cluster.start("s4");
        cluster.sim.runUntil(() -> !moving().isEmpty(), Duration.ofSeconds(60));
        cluster.machine("s4").disk().setFull(true);
        cluster.runSeconds(60);
    }

    @Test
    void shouldDrainIt() {
        cluster.await(cluster.admin().drain("s4", true));
        cluster.runSeconds(600);

        assertThat(cluster.status().servers())
                .filteredOn(server -> server.name().equals("s4"))
                .extracting(ServerStatus::state)
                .containsExactly("drained");
    }

    @Test
    void shouldStillRebuildADeadServersReplicas() {
        List<String> members = moving().isEmpty() ? List.of("s1") : moving().getFirst();
        cluster.machine(members.getFirst()).losePower();
        cluster.runSeconds(600);

        assertThat(cluster.status().groups()).allMatch(group -> group.copies() == 3);
    }

    /** The members of each group that is on its way to s4. */
    private List<List<String>> moving() {
        return cluster.node().topology().groups().stream()
                .filter(group -> group.getWantedList().contains("s4"))
                .map(group -> List.copyOf(group.getMembersList()))
                .toList();
    }
}
