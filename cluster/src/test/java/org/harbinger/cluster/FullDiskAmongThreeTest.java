package org.harbinger.cluster;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** All three voters lose power. Only a has the last entry, which was never acknowledged. */
@Tag("fast")
class FullDiskAmongThreeTest {
    private static final long GROUP = 1;

    private final RegisterCluster cluster = new RegisterCluster(3);

    @BeforeEach
    void leaveOneLogLonger() {
        cluster.create(GROUP, "a", "b", "c");
        cluster.write("a", GROUP, 7);
        List.of("b", "c").forEach(name -> cluster.machine(name).losePower());
        var _ = cluster.replica("a", GROUP).propose(Register.write(8, 0));
        cluster.simulation.runFor(Duration.ofMillis(100));
        cluster.machine("a").losePower();
    }

    @Test
    void aLeaderIsElectedIfThatDiskHasRoom() {
        assertElectsAfterBoot();
    }

    @Test
    void aLeaderIsElectedIfThatDiskIsFull() {
        cluster.machine("a").disk().setFull(true);

        assertElectsAfterBoot();
    }

    private void assertElectsAfterBoot() {
        cluster.names.forEach(cluster::boot);
        cluster.runUntil(() -> cluster.leader(GROUP).isPresent());
    }
}
