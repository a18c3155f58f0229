package org.harbinger.index.time;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.harbinger.api.PushedReading;
import org.harbinger.api.Rows;
import org.harbinger.api.Sensor;
import org.harbinger.index.MetadataWaits;
import org.harbinger.index.TestCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Servers stop on machines that stay up, and their wall clocks are set meanwhile. */
class ClockAcrossRestartTest {
    @ParameterizedTest
    @ValueSource(ints = {7, 60, 86400})
    void shouldKeepAgesTrueWhenEveryClockIsSetBack(int backSeconds) {
        TestCluster cluster = withOneReading(3);

        restart(cluster, 120, -backSeconds);

        assertThat(age(cluster)).isBetween(138, 145);
    }

    @Test
    void shouldNotLetSmallStepsAddUp() {
        TestCluster steady = withOneReading(3);
        TestCluster stepped = withOneReading(3);

        for (int i = 0; i < 10; i++) {
            restart(steady, 0, 0);
            restart(stepped, 0, -1);
        }

        assertThat(age(stepped)).isBetween(age(steady) - 2, age(steady) + 2);
    }

    /** Each process carries on the time of the last, and not its own wall clock's. */
    @Test
    void shouldKeepThemThroughASecondRestart() {
        TestCluster cluster = withOneReading(3);
        restart(cluster, 120, -60);
        cluster.runSeconds(60);

        restart(cluster, 0, 0);

        assertThat(age(cluster)).isBetween(218, 225);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void shouldTakeTheWallClocksTimeInTheEndAndDropTheDatesThatThisSpoils(int servers) {
        TestCluster cluster = withOneReading(servers);
        restart(cluster, 120, -60);

        cluster.runSeconds(16 * 60);
        restart(cluster, 0, 0);

        assertThat(cluster.node().clock().wallMillis() - cluster.clock("s0").wallMillis())
                .isBetween(-100L, 100L);
        assertThat(age(cluster)).isEqualTo(Rows.NO_AGE);
    }

    @ParameterizedTest
    @ValueSource(ints = {7, 60, 86400})
    void shouldGiveNoAgeWhenALoneServersClockIsSetBack(int backSeconds) {
        TestCluster cluster = withOneReading(1);

        restart(cluster, 120, -backSeconds);
        assertThat(age(cluster)).isEqualTo(Rows.NO_AGE);

        restart(cluster, 0, 0);
        assertThat(age(cluster)).isEqualTo(Rows.NO_AGE);
    }

    /** It crashes before the shard has dropped its dates. */
    @Test
    void shouldNotForgetInARestartThatAStepBackHidASuspend() {
        TestCluster cluster = withOneReading(1);
        cluster.runSeconds(60);
        cluster.machine("s0").suspend();
        cluster.machine("s0").clock().jump(Duration.ofSeconds(-130));
        cluster.runSeconds(120);
        cluster.machine("s0").resume();
        cluster.sim.runFor(Duration.ofMillis(1));

        restart(cluster, 0, 0);

        assertThat(age(cluster)).isEqualTo(Rows.NO_AGE);
    }

    @Test
    void shouldNotOverstateAnAgeOnceAClockThatWasAheadIsPutRight() {
        TestCluster cluster = withOneReading(1);
        restart(cluster, 0, 300);

        restart(cluster, 0, -300);

        assertThat(age(cluster)).isEqualTo(Rows.NO_AGE);
    }

    /** The time that s0 saved is still two hours ahead, and s2 is too late for the others' first round. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void shouldKeepAgesTrueWhenAServerThatOnceStartedAheadRestartsBesideOneOther(long seed) {
        TestCluster cluster = new TestCluster(seed, 3);
        List<String> servers = cluster.running();
        cluster.await(cluster.registry().put(new Sensor("d", TestCluster.KIND, "north", 51.5, -0.12, "", 0, 0, false)));
        cluster.settle();
        cluster.machine("s0").crash();
        cluster.machine("s0").clock().jump(Duration.ofHours(2));
        cluster.start("s0");
        cluster.runSeconds(61);
        cluster.await(cluster.registry().push(List.of(PushedReading.of("d", 7, cluster.sim.nowMillis())), ""));
        cluster.machine("s0").clock().jump(Duration.ofHours(-2));

        servers.forEach(server -> cluster.machine(server).crash());
        List.of("s0", "s1").forEach(cluster::start);
        cluster.sim.runFor(Duration.ofMillis(500));
        cluster.start("s2");

        for (int look = 0; look < 100; look++) {
            cluster.sim.runFor(Duration.ofMillis(50));
            for (String server : servers) {
                Rows rows = cluster.search(server, TestCluster.everything().withThresholds(0.9, 0))
                        .rows();
                if (rows.size() > 0) {
                    assertThat(rows.ageSeconds(0))
                            .as("look %d on %s", look, server)
                            .isLessThan(60);
                }
            }
        }
        cluster.await(cluster.registry().push(List.of(PushedReading.of("d", 8, cluster.sim.nowMillis())), ""));
        cluster.runSeconds(10);
        assertThat(age(cluster)).isBetween(9, 11);
    }

    /** To s0 and s1 this looks like the case above, but here the time that s0 saved is the true one. The shard's leader is s1. */
    @Test
    void shouldDropTheDatesWhenTheOtherServerRebootsAsFarBehind() {
        TestCluster cluster = withOneReading(3);
        cluster.runSeconds(200);
        List.of("s0", "s2").forEach(server -> cluster.machine(server).crash());
        cluster.machine("s1").losePower();

        for (String server : List.of("s0", "s1")) {
            cluster.machine(server).clock().jump(Duration.ofMinutes(-1));
            cluster.start(server);
        }
        cluster.sim.runFor(Duration.ofMillis(500));
        cluster.start("s2");
        cluster.runSeconds(10);

        assertThat(age(cluster)).isEqualTo(Rows.NO_AGE);
    }

    @Test
    void shouldIgnoreADamagedRecordOfTheTime() throws Exception {
        TestCluster cluster = withOneReading(1);
        cluster.machine("s0").crash();
        var disk = cluster.machine("s0").boot().disk();
        byte[] bytes;
        try (var in = disk.read("clock")) {
            bytes = in.readAllBytes();
        }
        bytes[2 * Long.BYTES + 1] ^= 1;
        try (var file = disk.append("clock")) {
            file.truncate(0);
            file.write(bytes);
        }

        restart(cluster, 120, 0);

        assertThat(age(cluster)).isBetween(138, 145);
    }

    private static TestCluster withOneReading(int servers) {
        TestCluster cluster = new TestCluster(1, servers);
        Sensor dock = cluster.register(1).getFirst();
        cluster.settle();
        cluster.demand(dock);
        cluster.runSeconds(2);
        cluster.gateway(dock.gateway()).crash();
        return cluster;
    }

    private static void restart(TestCluster cluster, int stoppedSeconds, int jumpSeconds) {
        List<String> servers = cluster.running();
        servers.forEach(server -> cluster.machine(server).crash());
        servers.forEach(server -> cluster.machine(server).clock().jump(Duration.ofSeconds(jumpSeconds)));
        MetadataWaits.startAfter(cluster, servers, stoppedSeconds);
    }

    private static int age(TestCluster cluster) {
        return cluster.search("s0", TestCluster.nearby()).rows().ageSeconds(0);
    }
}
