package org.harbinger.lab.burn;

import static org.assertj.core.api.Assertions.assertThat;
import static org.harbinger.lab.burn.Drill.letPass;

import java.util.List;
import java.util.SplittableRandom;
import org.harbinger.index.admin.ClusterStatus;
import org.harbinger.lab.replay.Replay;
import org.harbinger.lab.replay.Rig;
import org.harbinger.lab.replay.SimServer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** When the burn's operator gives an empty server new seeds. The first three of five servers are the seeds. */
class FleetTest {
    private final Replay replay = BurnTown.replay(BurnTown.scenario(1, 60_000), 5, 1 << 20);
    private final Rig rig = replay.rig();
    private final Fleet fleet = new Fleet(rig, new Plan(Plan.FIRST_WIDE_SEED, List.of()), new SplittableRandom(1));
    private final List<SimServer> servers = List.copyOf(rig.servers());
    private long sensors;

    @BeforeEach
    void setUp() {
        replay.setUp();
        sensors = status().sensors();
    }

    @Test
    void shouldRenewSeedsWhenOneIsGoneAndTheOtherIsEmpty() {
        loseFirstSeed();
        wipe(1, 2);
        letPass(rig, 15);

        assertThat(fleet.renewSeeds(servers.get(1))).isTrue();

        assertClusterHeals();
    }

    @Test
    void shouldKeepSeedsWhileOneStillHasTheCluster() {
        loseFirstSeed();
        wipe(1);

        assertThat(servers).noneMatch(fleet::renewSeeds);

        assertClusterHeals();
    }

    private void loseFirstSeed() {
        rig.retire(servers.getFirst());
        fleet.fillUp().forEach(SimServer::start);
        letPass(rig, 120);
    }

    private void wipe(int... numbers) {
        for (int number : numbers) {
            SimServer server = servers.get(number);
            server.crash();
            server.machine().disk().wipe();
            server.start();
        }
    }

    private void assertClusterHeals() {
        letPass(rig, 60);
        ClusterStatus status = status();
        assertThat(status.groups()).isNotEmpty().allMatch(group -> group.copies() == 5);
        assertThat(status.sensors()).isPositive().isEqualTo(sensors);
    }

    private ClusterStatus status() {
        return replay.client().await(replay.client().status());
    }
}
