package org.harbinger.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

/** What it costs a server to catch up with a group after an absence. */
class CatchingUpTest {
    private static final long GROUP = 1;
    private static final int TAIL_BYTES = 16 << 10;

    private final RegisterCluster cluster = new RegisterCluster(1, 3, TAIL_BYTES);
    private final String leader;
    private final String absent;
    private long written;

    CatchingUpTest() {
        cluster.create(GROUP, "a", "b", "c");
        cluster.simulation.runFor(Duration.ofSeconds(20));
        leader = cluster.leader(GROUP).orElseThrow();
        absent = leader.equals("c") ? "b" : "c";
        write();
        cluster.simulation.runFor(Duration.ofSeconds(1));
        cluster.machine(absent).pause();
        cluster.simulation.runFor(Duration.ofSeconds(1));
    }

    @Test
    void aLeaderKeepsTwiceTheUsualLogForAnAbsentVoter() {
        while (cluster.replica(leader, GROUP).status().tailBytes() < 3 * TAIL_BYTES / 2) {
            write();
            assertThat(cluster.register(leader, GROUP).snapshots).isZero();
        }
        writeUntilSnapshot();
    }

    @Test
    void aSnapshotIsReadOffTheLoop() {
        while (written < 600) {
            write();
        }
        cluster.simulation.runFor(Duration.ofSeconds(5));
        takeBack();

        assertThat(cluster.read(absent, GROUP)).isEqualTo(written);
        assertThat(cluster.register(absent, GROUP).preparedRestores).isOne();
    }

    @Test
    void aVoterThatWasDroppedGoesOnFromItsState() {
        Register before = cluster.register(absent, GROUP);
        write();
        cluster.simulation.runFor(Duration.ofSeconds(10));
        takeBack();

        assertThat(cluster.read(absent, GROUP)).isEqualTo(written);
        Register after = cluster.register(absent, GROUP);
        assertThat(after).isNotSameAs(before);
        assertThat(after.commands).as("only the write that it missed").isOne();
        assertThat(after.history).isEqualTo(cluster.register(leader, GROUP).history);
    }

    private void takeBack() {
        cluster.machine(absent).resume();
        cluster.place(leader, GROUP, "a", "b", "c");
    }

    private void writeUntilSnapshot() {
        while (cluster.register(leader, GROUP).snapshots == 0) {
            assertThat(cluster.replica(leader, GROUP).status().tailBytes()).isLessThan(3 * TAIL_BYTES);
            write();
        }
    }

    private void write() {
        cluster.write(leader, GROUP, ++written);
        cluster.simulation.runFor(Duration.ofMillis(20));
    }
}
