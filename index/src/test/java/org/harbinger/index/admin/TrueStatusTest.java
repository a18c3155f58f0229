package org.harbinger.index.admin;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.harbinger.index.TestCluster;
import org.harbinger.index.metadata.BackupMark;
import org.junit.jupiter.api.Test;

/** The status at moments when the metadata that a server has is behind what has happened. */
class TrueStatusTest {
    @Test
    void shouldNotBeHealthyUntilAServerThatWasDeadHasItsCopies() {
        TestCluster cluster = new TestCluster(5, 4);
        cluster.settle();
        cluster.machine("s3").crash();
        cluster.runSeconds(90);
        cluster.start("s3");

        for (int look = 0; look < 200; look++) {
            ClusterStatus status = cluster.status();
            if (status.problems().isEmpty()) {
                assertThat(status.groups()).allMatch(group -> group.members().size() == 4);
            }
            cluster.sim.runFor(Duration.ofMillis(100));
        }
        cluster.settle();
    }

    @Test
    void shouldBeHealthyInADrainOnlyWhileEveryGroupHasAllItsCopies() {
        TestCluster cluster = TestCluster.withThreeCopies(5, 5);
        cluster.register(1_000);
        cluster.runSeconds(60);
        cluster.settle();
        cluster.await(cluster.admin().drain("s4", true));

        for (int look = 0; look < 600; look++) {
            ClusterStatus status = cluster.status();
            if (status.problems().isEmpty()) {
                assertThat(status.groups()).allMatch(group -> group.copies() >= 3);
            }
            cluster.sim.runFor(Duration.ofMillis(100));
        }
        assertThat(cluster.settle().servers().getLast().state()).isEqualTo("drained");
    }

    @Test
    void shouldNotCallARestoreUnfinishedThatEndedJustBeforeAPowerCut() {
        TestCluster cluster = new TestCluster(5, 3);
        cluster.await(cluster.admin().markRestore(true));
        cluster.runSeconds(5);
        cluster.await(cluster.admin().endRestore(BackupMark.NONE));
        cluster.running().forEach(server -> cluster.machine(server).losePower());

        List.of("s0", "s1").forEach(cluster::start);
        cluster.runSeconds(5);

        assertThat(cluster.status().problems())
                .isNotEmpty()
                .noneMatch(problem -> problem.what().contains("restore"));
    }
}
