package org.harbinger.index.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.harbinger.index.TestCluster.KIND;
import static org.harbinger.index.TestCluster.SHARD_SENSORS;

import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.harbinger.api.Answer;
import org.harbinger.api.Area;
import org.harbinger.api.Refusal.Code;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.harbinger.index.TestCluster.Transmission;
import org.harbinger.index.admin.ClusterStatus;
import org.harbinger.index.admin.ClusterStatus.ServerStatus;
import org.harbinger.index.metadata.Topology;
import org.harbinger.sim.NetworkConditions;
import org.junit.jupiter.api.Test;

/** Shards split, and replicas follow servers as they come and go, on a simulated cluster. */
class PlacementTest {
    @Test
    void shouldSplitALoadedShardAndAnswerAsAScanWould() {
        TestCluster cluster = new TestCluster(1, 5);
        List<Sensor> sensors = cluster.register(400);

        ClusterStatus status = cluster.settle();

        assertThat(status.groups())
                .filteredOn(group -> group.holds().equals(KIND))
                .hasSize(8)
                .allMatch(group -> group.sensors() == SHARD_SENSORS);
        cluster.assertHolds(sensors);
        Random random = new Random(1);
        for (int query = 0; query < 20; query++) {
            Sensor corner = TestCluster.sensor("corner", random);
            Area.Box box = new Area.Box(corner.lon() - 0.04, corner.lat() - 0.03, corner.lon(), corner.lat());
            assertThat(TestCluster.ids(cluster.search(
                            "s" + query % 5, TestCluster.everything().withArea(box))))
                    .containsExactlyInAnyOrderElementsOf(sensors.stream()
                            .filter(one -> box.west() <= one.lon()
                                    && one.lon() <= box.east()
                                    && box.south() <= one.lat()
                                    && one.lat() <= box.north())
                            .map(Sensor::id)
                            .toList());
        }
    }

    @Test
    void shouldFinishASplitWheneverItsDriverCrashes() {
        TestCluster cluster = new TestCluster(2, 4);
        List<Sensor> sensors = cluster.register(280);
        for (int delayMillis = 0; delayMillis < 100; delayMillis += 12) {
            String driver = cluster.settle().groups().getFirst().leader();
            cluster.node(driver).admin().splitBusiest(1);
            cluster.sim.runFor(Duration.ofMillis(delayMillis));
            cluster.machine(driver).losePower();
            cluster.runSeconds(5);
            cluster.start(driver);
        }

        cluster.settle();

        assertThat(cluster.node().topology().shardsOf(KIND)).hasSizeGreaterThan(8);
        cluster.assertHolds(sensors);
    }

    @Test
    void shouldListEverySensorThroughoutASplit() {
        TestCluster cluster = new TestCluster(3, 5);
        cluster.register(120);
        cluster.settle();

        CompletableFuture<Integer> split = cluster.admin().splitBusiest(2);
        for (int query = 0; !split.isDone(); query++) {
            Answer answer = cluster.search("s" + query % 5, TestCluster.everything());
            assertThat(TestCluster.ids(answer)).hasSize(120).doesNotHaveDuplicates();
            cluster.sim.runFor(Duration.ofMillis(1));
        }

        assertThat(split.join()).isEqualTo(2);
    }

    @Test
    void shouldKeepTheChargesMadeWhileAShardIsBeingSplit() {
        TestCluster cluster = new TestCluster(9, 3);
        List<Sensor> sensors = cluster.register(60);
        cluster.settle();
        // A slow network leaves time for charges between the steps.
        cluster.sim
                .network()
                .setConditions(new NetworkConditions(Duration.ofMillis(15), Duration.ZERO, 0, 0, 0, Duration.ZERO));

        CompletableFuture<Integer> split = cluster.admin().splitBusiest(1);
        cluster.sim.runUntil(
                () -> cluster.node().topology().groups().stream()
                        .anyMatch(
                                group -> group.getCreated() && group.getShard().getParent() != 0),
                Duration.ofSeconds(5));
        for (Sensor sensor : sensors) {
            cluster.startSearch("s0", TestCluster.verifying(sensor));
            cluster.sim.runFor(Duration.ofMillis(5));
        }
        assertThat(cluster.await(split)).isOne();
        cluster.runSeconds(12);
        sensors.forEach(cluster::demand);

        assertThat(cluster.transmissions.values())
                .hasSize(60)
                .allSatisfy(
                        sent -> assertThat(sent).extracting(Transmission::seq).doesNotHaveDuplicates());
    }

    @Test
    void shouldLeaveAloneAShardWhoseSensorsShareOnePlace() {
        TestCluster cluster = new TestCluster(4, 3);
        List<Sensor> stack = IntStream.range(0, 100)
                .mapToObj(n -> Sensor.of("d" + n, KIND, "north", 1, 1))
                .toList();

        cluster.await(cluster.registry().putAll(stack));
        cluster.settle();

        assertThat(cluster.node().topology().shardsOf(KIND)).hasSize(1);
        cluster.assertHolds(stack);
    }

    @Test
    void shouldGrowFromOneServerAndDrainItAway() {
        TestCluster cluster = new TestCluster(5, 1);
        List<Sensor> sensors = cluster.register(200);
        assertThat(cluster.refusal(cluster.admin().drain("s0", true)).code()).isEqualTo(Code.CONFLICT);
        cluster.letGrow();
        List.of("s1", "s2", "s3").forEach(cluster::start);
        assertThat(cluster.settle().servers()).hasSize(4).allMatch(server -> server.replicas() >= 4);

        cluster.await(cluster.admin().drain("s0", true));
        assertThat(cluster.settle().servers().getFirst())
                .extracting(ServerStatus::state)
                .isEqualTo("drained");
        cluster.machine("s0").crash();
        cluster.await(cluster.admin().removeServer("s0"));

        assertThat(cluster.settle().servers()).hasSize(3);
        cluster.assertHolds(sensors);
    }

    @Test
    void shouldAnswerEveryQueryWholeWhileServersAreAdded() {
        TestCluster cluster = new TestCluster(10, 3);
        cluster.register(600);
        cluster.settle();
        IntStream.range(3, 9).forEach(n -> cluster.start("s" + n));

        // Under load the new servers get their replicas over a minute.
        for (int query = 0; query < 3_600; query++) {
            Answer answer = cluster.search("s" + query % 3, TestCluster.nearby());
            assertThat(answer.complete()).as("query %d", query).isTrue();
            cluster.sim.runFor(Duration.ofMillis(17));
            if (query == 600) {
                assertThat(cluster.node().topology().groups())
                        .as("a first replica on each new server")
                        .flatMap(group -> group.getMembersList())
                        .contains("s3", "s4", "s5", "s6", "s7", "s8");
            }
        }

        assertThat(cluster.status().servers()).hasSize(9).allMatch(server -> server.replicas() >= 3);
    }

    @Test
    void shouldRebuildADeadServersReplicasSoThatASecondMayDie() {
        TestCluster cluster = new TestCluster(6, 5);
        List<Sensor> sensors = cluster.register(300);
        String first = cluster.settle().groups().getFirst().leader();

        cluster.machine(first).crash();
        cluster.runSeconds(2);
        cluster.assertHolds(sensors);
        assertThat(cluster.status().problems())
                .anyMatch(problem -> problem.what().contains(first + " does not answer"));
        cluster.runSeconds(60);
        cluster.await(cluster.admin().removeServer(first));
        cluster.machine(cluster.settle().groups().getFirst().leader()).crash();
        cluster.runSeconds(2);

        cluster.assertHolds(sensors);
    }

    @Test
    void shouldPlanAMoveAgainWhenOneOfItsServersDies() {
        for (int delayMillis = 0; delayMillis < 40; delayMillis += 23) {
            TestCluster cluster = new TestCluster(8, 5);
            List<Sensor> sensors = cluster.register(300);
            cluster.settle();

            cluster.await(cluster.admin().drain("s0", true));
            cluster.sim.runFor(Duration.ofMillis(delayMillis));
            cluster.machine("s3").crash();
            cluster.runSeconds(60);

            cluster.await(cluster.admin().removeServer("s3"));
            assertThat(cluster.settle().servers().getFirst().state()).isEqualTo("drained");
            cluster.assertHolds(sensors);
        }
    }

    @Test
    void shouldAnswerQueriesWhileTheMapIsDown() {
        TestCluster cluster = new TestCluster(7, 9);
        Sensor sensor = cluster.register(1).getFirst();
        cluster.settle();
        Topology topology = cluster.node().topology();
        List<String> shardServers = topology.shardsOf(KIND).getFirst().members();
        List<String> victims = topology.membersOf(Topology.METADATA_GROUP).stream()
                .filter(server -> !shardServers.contains(server))
                .toList();
        assertThat(victims).hasSizeGreaterThan(1);

        victims.forEach(server -> cluster.machine(server).crash());
        String restarted = cluster.running().getLast();
        cluster.machine(restarted).crash();
        cluster.start(restarted);
        cluster.await(cluster.node(restarted).ready());
        cluster.runSeconds(5);

        Answer answer = cluster.search(restarted, TestCluster.everything());
        assertThat(answer.complete()).isTrue();
        assertThat(TestCluster.ids(answer)).containsExactly(sensor.id());
    }
}
