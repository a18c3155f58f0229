package org.harbinger.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Now and then a start finds the log's last segment full, and the log asks an idle group for a checkpoint just as it opens. */
@Tag("fast")
class LoneRestartTest {
    private static final long IDLE = 1;
    private static final long BUSY = 2;

    /** Server b has two loops, so each group has one to itself. */
    @Test
    void aLoneVoterElectsItselfAfterEachRestart() {
        RegisterCluster cluster = new RegisterCluster(1, 2, 256);
        cluster.create(IDLE, "b");
        cluster.create(BUSY, "b");

        for (int restart = 0; restart < 200; restart++) {
            for (int left = restart % 5; left > 0; left--) {
                cluster.write("b", BUSY, left);
            }
            cluster.crash("b");
            cluster.boot("b");

            boolean led = cluster.simulation.runUntil(
                    () -> cluster.leader(IDLE).isPresent()
                            && cluster.leader(BUSY).isPresent(),
                    RegisterCluster.PATIENCE);
            assertThat(led).as("after restart %d: %s", restart, cluster).isTrue();
        }
    }
}
