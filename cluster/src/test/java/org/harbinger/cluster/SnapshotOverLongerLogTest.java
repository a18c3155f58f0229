package org.harbinger.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.harbinger.sim.Machine;
import org.harbinger.sim.SimNetwork;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("fast")
class SnapshotOverLongerLogTest {
    private static final long GROUP = 1;

    private final RegisterCluster cluster = new RegisterCluster(3);
    private final SimNetwork network = cluster.simulation.network();
    private final Machine a = cluster.machine("a");
    private final Machine b = cluster.machine("b");
    private final Machine c = cluster.machine("c");

    @Test
    void aFollowerKeepsWhatItHasAcknowledgedBeyondAnOfferedSnapshot() {
        offerASnapshotToAFollowerWithALongerLog();
        runMillis(3_000);

        assertThat(cluster.read("b", GROUP)).isEqualTo(4);
    }

    @Test
    void itKeepsThatOnItsDiskToo() {
        offerASnapshotToAFollowerWithALongerLog();
        cluster.crash("b", "c");
        a.disk().wipe();
        network.heal();

        cluster.names.forEach(cluster::boot);

        assertThat(cluster.read("b", GROUP)).isEqualTo(4);
    }

    private void offerASnapshotToAFollowerWithALongerLog() {
        cluster.create(GROUP, "a", "b", "c");
        cluster.await(cluster.on("a").moveLeader(GROUP, cluster.names, "a", RegisterCluster.PATIENCE));
        cluster.write("a", GROUP, 1);
        runMillis(1_000);

        // Both followers' disks stall. b is sent every write, and c all but the last.
        b.disk().setHung(true);
        c.disk().setHung(true);
        for (int i = 0; i < 300; i++) {
            propose(3);
        }
        runMillis(450);
        network.cut(a, c);
        network.cut(c, b);
        CompletableFuture<?> last = propose(4);
        runMillis(400);

        // c saves its part. The leader takes a snapshot of that, and offers it to b.
        network.cut(a, b);
        c.disk().setHung(false);
        cluster.runUntil(() -> cluster.replica("a", GROUP).status().tailBytes() < 1_000);
        network.mend(a, b);
        runMillis(1_000);

        // b saves them all, which commits the last, but it never hears so.
        network.cut(a, b);
        b.disk().setHung(false);
        cluster.await(last);
        runMillis(50);
        a.crash();
        network.mend(c, b);
    }

    private CompletableFuture<?> propose(long value) {
        return cluster.replica("a", GROUP).propose(Register.write(value, 100));
    }

    private void runMillis(long millis) {
        cluster.simulation.runFor(Duration.ofMillis(millis));
    }
}
