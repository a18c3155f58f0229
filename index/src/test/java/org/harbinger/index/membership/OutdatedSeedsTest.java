package org.harbinger.index.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.harbinger.index.admin.ClusterStatus.Problem;
import org.harbinger.knownbugs.KnownBug;
import org.junit.jupiter.api.Test;

/** The seeds are s0, s1 and s2. The last has died, and the other two then lose their disks. */
class OutdatedSeedsTest {
    private static final List<String> WIPED = List.of("s0", "s1");

    private final TestCluster cluster = new TestCluster(1, 6);
    private final List<Sensor> sensors = cluster.register(20);

    OutdatedSeedsTest() {
        cluster.settle();
        cluster.machine("s2").losePower();
        cluster.runSeconds(45);
    }

    /** An earlier cluster may have removed a server of that name too. */
    @Test
    void shouldJoinOnlyOnceOneHasARunningSeedEvenIfTheDeadOneHasBeenRemoved() {
        cluster.await(cluster.admin().removeServer("s2"));

        wipeTwo();

        assertThat(WIPED).allMatch(server -> cluster.node(server).topology().version() == 0);
        cluster.machine("s0").crash();
        cluster.start("s0", List.of("s3"));
        cluster.settle();
        cluster.assertHolds(sensors);
    }

    @Test
    void shouldBeNamedAsEmptyAndNotAsLost() {
        cluster.machine("s3").crash();
        cluster.machine("s4").crash();
        List.of("s3", "s4").forEach(cluster::start);

        wipeTwo();

        List<Problem> problems =
                cluster.await(cluster.node("s5").admin().status()).problems();
        assertThat(problems.getFirst().what()).contains("no leader");
        assertThat(problems.getFirst().action()).contains("s0 and s1", "--seed").doesNotContain("recover");
        assertThat(problems)
                .map(Problem::what)
                .anyMatch(what -> what.startsWith("Server s0 is running on an empty data folder"))
                .noneMatch(what -> what.contains("s0 does not answer"));
    }

    @Test
    @KnownBug(
            value =
                    "an empty folder cannot tell its cluster from an earlier one: journal/bugs/empty-server-waits-for-seeds.md",
            failsWith = "the wiped servers that have joined")
    void shouldJoinByThemselvesThoughNoSeedHasData() {
        wipeTwo();
        cluster.runSeconds(60);

        assertThat(WIPED)
                .as("the wiped servers that have joined")
                .allMatch(server -> cluster.node(server).topology().version() > 0);
    }

    private void wipeTwo() {
        for (String server : WIPED) {
            cluster.machine(server).losePower();
            cluster.machine(server).disk().wipe();
            cluster.start(server);
        }
        cluster.runSeconds(10);
    }
}
