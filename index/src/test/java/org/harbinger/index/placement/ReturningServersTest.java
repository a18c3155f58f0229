package org.harbinger.index.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.harbinger.api.Refusal;
import org.harbinger.api.Sensor;
import org.harbinger.cluster.Group;
import org.harbinger.index.TestCluster;
import org.harbinger.index.admin.ClusterStatus;
import org.harbinger.index.metadata.wire.GroupEntry;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Servers that were away keep their data, and say that they are ready only when the next may be stopped. */
class ReturningServersTest {
    private TestCluster cluster;
    private List<Sensor> sensors;
    private String zones;

    /** Each letter is a server's zone, and a dash is none. */
    private void begin(String letters) {
        zones = letters;
        cluster = new TestCluster(1, letters.length());
        for (int n = 0; n < letters.length() && letters.charAt(n) != '-'; n++) {
            cluster.zones.put("s" + n, letters.substring(n, n + 1));
            cluster.machine("s" + n).crash();
            cluster.start("s" + n);
            cluster.runSeconds(3);
        }
        sensors = new ArrayList<>(cluster.register(600));
        cluster.runSeconds(70);
        cluster.settle();
    }

    @ParameterizedTest
    @CsvSource({"aabbc, a, b, 40", "aabbc, a, b, 300", "aabbc, c, a, 40", "aabbcc, b, c, 40", "abcabcabca, a, b, 40"})
    void shouldOutliveASecondZoneAsSoonAsTheFirstIsReady(String letters, char first, char second, int awaySeconds) {
        begin(letters);
        List<List<String>> places = places();

        zone(first).forEach(server -> cluster.machine(server).losePower());
        cluster.runSeconds(awaySeconds);
        write("while away");
        assertThat(places()).isEqualTo(places);
        assertThat(cluster.status().problems())
                .noneMatch(problem -> problem.what().contains("three copies, since"));
        zone(first).forEach(cluster::start);
        zone(first).forEach(this::awaitReady);
        zone(second).forEach(server -> cluster.machine(server).losePower());
        cluster.runSeconds(3);

        write("after the second");
        cluster.assertHolds(sensors);
    }

    /** With zones, the group also does without a second server meanwhile, so that no zone has half of its votes. */
    @ParameterizedTest
    @ValueSource(strings = {"----", "-----", "aabbc"})
    void shouldKeepEveryReplicaThroughAnAbsence(String letters) {
        begin(letters);
        int groups = places().size();

        cluster.machine("s1").losePower();
        cluster.runSeconds(400);
        assertThat(places()).allMatch(servers -> !servers.contains("s1"));
        cluster.start("s1");
        cluster.await(cluster.node("s1").ready());

        for (int step = 0; step < 1_000; step++) {
            assertThat(cluster.running())
                    .allSatisfy(server -> assertThat(cluster.node(server).groups())
                            .as("the replicas of %s", server)
                            .hasSize(groups));
            cluster.sim.runFor(Duration.ofMillis(10));
        }
        assertThat(cluster.node("s1").groups()).allMatch(Group::isSound);
        cluster.assertHolds(sensors);
    }

    @Test
    void shouldDeleteKeptReplicasOnceTheAbsentServerIsRemoved() {
        begin("aabbc");
        cluster.machine("s1").losePower();
        cluster.runSeconds(60);

        cluster.await(cluster.admin().removeServer("s1"));
        cluster.runSeconds(5);

        assertThat(cluster.running())
                .allSatisfy(server -> assertThat(cluster.node(server).groups()).allMatch(Group::isSound));
    }

    @Test
    void shouldLetTheOperatorGiveUpAZoneForGood() {
        begin("aabbc");
        cluster.machine("s4").losePower();
        cluster.runSeconds(60);
        assertThat(cluster.status().problems())
                .anyMatch(problem -> problem.action().contains("harbinger servers drain s4"));

        assertThat(cluster.refusal(cluster.admin().removeServer("s4")).code()).isEqualTo(Refusal.Code.CONFLICT);
        cluster.runSeconds(20);
        cluster.await(cluster.admin().removeServer("s4"));

        assertThat(cluster.status().health()).isEqualTo(ClusterStatus.Health.HEALTHY);
        cluster.assertHolds(sensors);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldGiveUpAZoneAfterTenMinutesOrWhenAServerIsAdded(boolean added) {
        begin("aabbc");
        cluster.machine("s4").losePower();
        if (added) {
            cluster.zones.put("s5", "a");
            cluster.start("s5");
        }

        cluster.runSeconds(added ? 70 : 630);

        assertThat(places()).allMatch(servers -> !servers.contains("s4") && servers.size() == (added ? 5 : 3));
    }

    /** Burn seed 31300194. */
    @Test
    void shouldReplaceADeadServerAsUsualThoughItWasItsZonesOnlyOne() {
        begin("aaabbbc");

        cluster.machine("s6").losePower();
        cluster.runSeconds(90);

        assertThat(places()).allMatch(servers -> !servers.contains("s6"));
        assertThat(cluster.status().groups()).allMatch(group -> group.copies() == 5);
    }

    @Test
    void shouldStillReplaceAServerThatDiesWhileAZoneIsAway() {
        begin("abcabcabc");
        zone('a').forEach(server -> cluster.machine(server).losePower());
        cluster.runSeconds(60);

        cluster.machine("s1").losePower();
        cluster.runSeconds(90);

        assertThat(cluster.status().groups()).allMatch(group -> group.copies() >= 3);
        cluster.assertHolds(sensors);
    }

    @ParameterizedTest
    @CsvSource({"1, false", "8, false", "40, false", "8, true"})
    void shouldStopNoGroupInARollingRestartThatGoesByReadiness(int awaySeconds, boolean wiped) {
        begin("---");
        for (String server : cluster.running()) {
            cluster.machine(server).crash();
            cluster.runSeconds(awaySeconds);
            write("without " + server);
            if (wiped) {
                cluster.machine(server).disk().wipe();
            }
            cluster.start(server);
            awaitReady(server);
        }

        cluster.assertHolds(sensors);
    }

    @Test
    void shouldBecomeReadyBesideGroupsThatHaveNoMajority() {
        cluster = TestCluster.withThreeCopies(1, 6);
        cluster.register(300);
        cluster.runSeconds(40);
        cluster.settle();
        List<String> seats = places().getFirst();
        List<String> stranded = places().stream()
                .filter(servers -> servers.stream().noneMatch(seats::contains))
                .findFirst()
                .orElseThrow();

        stranded.forEach(server -> cluster.machine(server).losePower());
        cluster.start(stranded.getFirst());

        awaitReady(stranded.getFirst());
        assertThat(cluster.node(stranded.getFirst()).groups()).isNotEmpty().noneMatch(Group::isSound);
    }

    private void awaitReady(String server) {
        assertThat(cluster.sim.runUntil(() -> !cluster.node(server).isRejoining(), Duration.ofSeconds(10)))
                .as("whether %s is ready", server)
                .isTrue();
    }

    private void write(String id) {
        Sensor sensor = TestCluster.sensor(id.replace(' ', '-'), new Random(id.hashCode()));
        cluster.await(cluster.registry().put(sensor));
        sensors.add(sensor);
    }

    private List<String> zone(char letter) {
        return cluster.zones.keySet().stream()
                .filter(server -> zones.charAt(Integer.parseInt(server.substring(1))) == letter)
                .sorted()
                .toList();
    }

    private List<List<String>> places() {
        return cluster.node().topology().groups().stream()
                .map(GroupEntry::getWantedList)
                .map(servers -> servers.stream().sorted().toList())
                .toList();
    }
}
