package org.harbinger.index.time;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.harbinger.api.PushedReading;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Some or all clocks are wrong for a while, in a cluster whose sensors only push. Each kind has one, and so a shard. */
class ClocksPutRightTest {
    private static final List<String> KINDS = List.of("bike-dock", "parking-bay", "air-monitor", "river-gauge");

    private TestCluster cluster;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldGiveNoAgeThatIsTooYoungOnceTheServersTakeTheRightTime(boolean withoutLeaders) {
        cluster = new TestCluster(1, 3);
        List<String> servers = cluster.running();
        reboot(servers, 120);
        cluster.settle();
        pushInEachShard(120_000);
        long pushedMillis = cluster.sim.nowMillis();
        for (String server : servers) {
            cluster.machine(server).clock().jump(Duration.ofMinutes(-2));
            cluster.runSeconds(6);
        }

        cluster.runSeconds(870);
        List<String> paused = withoutLeaders ? List.of("s1", "s2") : List.of();
        paused.forEach(server -> cluster.machine(server).pause());
        cluster.runSeconds(35);
        paused.forEach(server -> cluster.machine(server).resume());
        cluster.runSeconds(20);

        long trueSeconds = (cluster.sim.nowMillis() - pushedMillis) / 1_000;
        for (String kind : KINDS) {
            assertThat(ageSeconds(kind)).as(kind).matches(age -> age == null || age >= trueSeconds - 5);
        }
    }

    @Test
    void shouldDropTheDatesOfOneStepOnlyOnce() {
        shouldGiveNoAgeThatIsTooYoungOnceTheServersTakeTheRightTime(false);
        pushInEachShard(0);

        for (String server : cluster.running()) {
            cluster.machine(server).pause();
            cluster.runSeconds(5);
            cluster.machine(server).resume();
            cluster.settle();
        }

        assertThat(KINDS).allMatch(kind -> ageSeconds(kind) != null);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void shouldGoByTheTimeOfMostServersThoughThreeShareAWrongOne(long seed) {
        cluster = new TestCluster(seed, 7);
        cluster.settle();

        reboot(List.of("s4", "s5", "s6"), -120);
        cluster.runSeconds(10);

        for (int look = 0; look < 20; look++) {
            cluster.runSeconds(4);
            for (String server : cluster.running()) {
                assertThat(cluster.node(server).clock().wallMillis() - cluster.sim.nowMillis())
                        .as(server)
                        .isBetween(-2_000L, 2_000L);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {500, 4_100, 4_500, 8_300, 8_700, 9_100})
    void shouldKeepAllEvidenceWhenOneOfThreeBootsAheadAfterAPowerCut(long thirdAfterMillis) {
        cluster = new TestCluster(1, 3);
        pushInEachShard(0);
        cluster.machine("s2").losePower();
        cluster.machine("s0").losePower();
        reboot(List.of("s1"), 3_600);
        cluster.start("s0");
        cluster.sim.runFor(Duration.ofMillis(thirdAfterMillis));

        cluster.start("s2");
        cluster.settle();
        cluster.runSeconds(10);

        assertThat(KINDS).allMatch(kind -> ageSeconds(kind) != null);
    }

    @Test
    void shouldGiveNoAgeByTheTimeThatAPartnerHadBeforeItsReboot() {
        cluster = new TestCluster(1, 2);
        reboot(List.of("s1"), 78);
        cluster.runSeconds(30);
        ServerClock borrower = cluster.node("s0").clock();
        assertThat(borrower.wallMillis() - cluster.sim.nowMillis()).isGreaterThan(70_000);
        assertThat(borrower.givesAges()).isTrue();
        cluster.machine("s1").losePower();
        cluster.runSeconds(1);

        cluster.machine("s1").clock().jump(Duration.ofSeconds(-78));
        cluster.start("s1");

        for (int look = 0; look < 500; look++) {
            assertThat(borrower.givesAges() && borrower.wallMillis() - cluster.sim.nowMillis() > 2_000)
                    .isFalse();
            cluster.sim.runFor(Duration.ofMillis(20));
        }
        assertThat(borrower.givesAges()).isTrue();
    }

    private void reboot(List<String> servers, int jumpSeconds) {
        servers.forEach(server -> cluster.machine(server).losePower());
        servers.forEach(server -> cluster.machine(server).clock().jump(Duration.ofSeconds(jumpSeconds)));
        servers.forEach(cluster::start);
    }

    private void pushInEachShard(long aheadMillis) {
        for (String kind : KINDS) {
            cluster.await(cluster.registry().put(new Sensor(kind, kind, "north", 51.5, -0.12, "", 0, 0, false)));
        }
        cluster.settle();
        List<PushedReading> readings = KINDS.stream()
                .map(kind -> PushedReading.of(kind, 1, cluster.sim.nowMillis() + aheadMillis))
                .toList();
        assertThat(cluster.await(cluster.registry().push(readings, "")).created())
                .isEqualTo(KINDS.size());
    }

    private Long ageSeconds(String id) {
        return cluster.await(cluster.registry().estimate(id, null)).ageSeconds();
    }
}
