package org.harbinger.index.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.harbinger.index.TestCluster.KIND;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.harbinger.api.Refusal.Code;
import org.harbinger.api.Sensor;
import org.harbinger.core.geo.Cells;
import org.harbinger.core.ledger.Ledger;
import org.harbinger.index.Founding;
import org.harbinger.index.MetadataWaits;
import org.harbinger.index.TestCluster;
import org.harbinger.index.TestCluster.Transmission;
import org.harbinger.index.admin.ClusterStatus;
import org.harbinger.index.admin.ClusterStatus.Health;
import org.harbinger.index.directory.Registry.Registered;
import org.harbinger.index.metadata.Topology;
import org.harbinger.sim.SimDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Restarts, lost disks, lost majorities and restores, on a simulated cluster. */
class RecoveryTest {
    @Test
    void shouldServeAgainSoonAfterEveryServerLosesPower() {
        TestCluster cluster = new TestCluster(1, 5);
        List<Sensor> sensors = cluster.register(200);
        List<String> servers = cluster.running();

        servers.forEach(server -> cluster.machine(server).losePower());
        servers.forEach(cluster::start);
        cluster.runSeconds(10);

        cluster.assertHolds(sensors);
    }

    @ParameterizedTest
    @CsvSource({"3, 10", "3, 100", "5, 10"})
    void shouldNeedNoOperatorWhenOneServerIsDeadAndOthersRestart(int servers, int silentSeconds) {
        TestCluster cluster = new TestCluster(9, servers);
        List<Sensor> sensors = new ArrayList<>(cluster.register(200));
        cluster.settle();
        cluster.machine("s0").losePower();
        cluster.runSeconds(silentSeconds);

        for (String server : List.of("s1", "s2")) {
            cluster.machine(server).losePower();
            cluster.start(server);
            cluster.runSeconds(3);
            sensors.add(TestCluster.sensor("after-" + server, new Random(1)));
            cluster.await(cluster.registry().put(sensors.getLast()));
            cluster.assertHolds(sensors);
        }

        cluster.start("s0");
        cluster.settle();
        cluster.assertHolds(sensors);
    }

    @Test
    void shouldRepairEachServerThatReturnsWithAWipedOrOldDisk() {
        TestCluster cluster = new TestCluster(2, 3);
        SimDisk.Image old = cluster.machine("s1").disk().copy();
        List<Sensor> sensors = cluster.register(200);

        for (String server : List.of("s0", "s1", "s2")) {
            cluster.settle();
            cluster.machine(server).crash();
            cluster.machine(server).disk().wipe();
            if (server.equals("s1")) {
                cluster.machine(server).disk().restore(old);
            }
            cluster.start(server);
            // An operator's script may well ask for this at every start.
            cluster.await(cluster.node(server).createCluster(Founding.withDefaults("another hash")));
        }

        cluster.settle();
        cluster.assertHolds(sensors);
        assertThat(cluster.node().topology().operatorTokenHash()).isEqualTo("hash");
    }

    @Test
    void shouldNotCreateASecondClusterOnAWipedServerThatHasNoSeeds() {
        TestCluster cluster = new TestCluster(7, 1);
        List<Sensor> sensors = cluster.register(20);
        cluster.letGrow();
        List.of("s1", "s2").forEach(cluster::start);
        cluster.settle();

        cluster.machine("s0").crash();
        cluster.machine("s0").disk().wipe();
        cluster.runSeconds(60);
        cluster.start("s0", List.of());
        cluster.refusal(cluster.node("s0").createCluster(Founding.withDefaults("another hash")));
        MetadataWaits.restart(cluster, List.of("s0"), 0);

        assertThat(cluster.node("s0").topology().operatorTokenHash()).isEqualTo("hash");
        cluster.settle();
        cluster.assertHolds(sensors);
    }

    @Test
    void shouldGoOnWithoutAMajorityOnlyWhenToldAndCountBudgetsAsSpent() {
        TestCluster cluster = new TestCluster(3, 3);
        List<Sensor> sensors = new ArrayList<>(cluster.register(120));
        cluster.settle();
        // The survivor misses a reading and a registration.
        cluster.sim.network().isolate(cluster.machine("s2"));
        cluster.machine("s2").pause();
        cluster.runSeconds(3);
        cluster.demand(sensors.getFirst());
        Sensor late = TestCluster.sensor("late", new Random(1));
        cluster.await(cluster.registry().put(late));
        cluster.demand(late);
        cluster.machine("s0").crash();
        cluster.machine("s1").crash();
        cluster.sim.network().heal();
        cluster.machine("s2").resume();
        cluster.runSeconds(10);

        ClusterStatus status = cluster.status();
        assertThat(status.health()).isEqualTo(Health.IMPAIRED);
        assertThat(status.problems().getFirst().action()).contains("recover --lost s0,s1");
        assertThat(cluster.refusal(cluster.admin().forceRecovery(List.of("s0"))).code())
                .isEqualTo(Code.CONFLICT);
        cluster.await(cluster.admin().forceRecoveryOfCopies(List.of("s0", "s1")));
        cluster.assertHolds(sensors);
        cluster.runSeconds(5);
        assertThat(cluster.status().groups()).allMatch(group -> group.members().equals(List.of("s2")));

        cluster.await(cluster.registry().put(late));
        sensors.add(late);
        assertSpentThenReadAboveTheOldNumbers(cluster, List.of(sensors.getFirst(), late));
        List.of("s0", "s1").forEach(cluster::start);
        cluster.settle();
        cluster.assertHolds(sensors);
    }

    @Test
    void shouldRebuildTheDirectoryAndReopenRangesWhoseReplicasAreAllLost() {
        TestCluster cluster = TestCluster.withThreeCopies(4, 7);
        List.of("s0", "s1", "s2")
                .forEach(server -> cluster.await(cluster.admin().drain(server, true)));
        List<Sensor> sensors = cluster.register(300);
        cluster.settle();
        for (int added = 7;
                partitionApartFromMetadata(cluster.node().topology()).isEmpty();
                added++) {
            assertThat(added).isLessThan(20);
            cluster.start("s" + added);
            cluster.settle();
        }
        Topology topology = cluster.node().topology();
        List<String> lost = partitionApartFromMetadata(topology).orElseThrow();
        List<Sensor> surviving = sensors.stream()
                .filter(one -> !lost.containsAll(
                        topology.shardAt(KIND, Cells.of(one.lat(), one.lon())).members()))
                .toList();

        lost.forEach(server -> cluster.machine(server).crash());
        cluster.runSeconds(2);
        cluster.await(cluster.admin().forceRecoveryOfCopies(lost));

        assertThat(cluster.await(cluster.admin().markRestore(false))).isEqualTo(surviving.size() < sensors.size());
        cluster.assertHolds(surviving);
        assertThat(cluster.await(cluster.registry().putAll(sensors)).unchanged())
                .isEqualTo(surviving.size());
        cluster.assertHolds(sensors);
    }

    @Test
    void shouldCallNoAnswerCompleteAfterLosingAWholeShardUntilTheOperatorSaysSo() {
        TestCluster cluster = new TestCluster(4, 7);
        List<Sensor> sensors = cluster.register(300);
        cluster.settle();
        Topology topology = cluster.node().topology();
        List<String> lost = sensors.stream()
                .map(one ->
                        topology.shardAt(KIND, Cells.of(one.lat(), one.lon())).members())
                .filter(members -> !members.containsAll(topology.membersOf(Topology.METADATA_GROUP)))
                .findFirst()
                .orElseThrow();

        lost.forEach(server -> cluster.machine(server).crash());
        cluster.runSeconds(2);
        cluster.await(cluster.admin().forceRecoveryOfCopies(lost));

        for (String server : cluster.running()) {
            assertThat(cluster.search(server, TestCluster.everything()).complete())
                    .isFalse();
        }
        cluster.await(cluster.registry().putAll(sensors));
        cluster.await(cluster.admin().markRestore(false));
        cluster.assertHolds(sensors);
    }

    @Test
    void shouldNotWriteOffAShardThatIsSplitOffWhileRecoveryLooksAround() {
        TestCluster cluster = new TestCluster(8, 5);
        List<Sensor> sensors = cluster.register(200);
        cluster.settle();
        // A silent server makes every survey wait, so its reports are old by the time that it ends.
        cluster.machine("s4").losePower();
        cluster.runSeconds(5);

        CompletableFuture<List<String>> recovery = cluster.admin().forceRecovery(List.of("s4"));
        while (!recovery.isDone()) {
            cluster.admin().splitBusiest(1);
            cluster.sim.runFor(Duration.ofMillis(400));
        }
        cluster.runSeconds(5);

        assertThat(recovery.join()).noneMatch(line -> line.startsWith("Group"));
        cluster.assertHolds(sensors);
    }

    @Test
    void shouldAlsoRecoverAGroupThatGetsStuckWhileRecoveryLooksAround() {
        TestCluster cluster = new TestCluster(9, 6);
        List<Sensor> sensors = cluster.register(400);
        cluster.settle();
        Topology topology = cluster.node().topology();
        List<String> others = cluster.running().stream()
                .filter(server -> !topology.membersOf(Topology.METADATA_GROUP).contains(server))
                .toList();
        String lost = others.getFirst();
        List<String> partners = topology.groups().stream()
                .filter(group -> group.getMembersList().contains(lost))
                .flatMap(group -> group.getMembersList().stream())
                .filter(server -> !server.equals(lost))
                .distinct()
                .toList();
        cluster.machine(lost).crash();
        restart(cluster, partners.getFirst());
        cluster.runSeconds(2);

        CompletableFuture<List<String>> recovery =
                cluster.node(partners.getFirst()).admin().forceRecovery(List.of(lost));
        cluster.runSeconds(1);
        restart(cluster, partners.getLast());
        cluster.await(recovery);

        cluster.assertHolds(sensors);
    }

    private static void restart(TestCluster cluster, String server) {
        cluster.machine(server).crash();
        cluster.start(server);
    }

    @Test
    void shouldNeitherRefillABudgetNorTurnANumberBackByRestoring() {
        TestCluster old = new TestCluster(5, 3);
        Sensor sensor = old.register(1).getFirst();
        old.demand(sensor);
        Registered backup = old.listAll().getFirst();
        old.runSeconds(6);
        old.demand(sensor);

        TestCluster restored = new TestCluster(6, 3);
        restored.transmissions.putAll(old.transmissions);
        restored.await(restored.admin().beginRestore(backup.reading().seq()));
        restored.await(restored.registry().put(backup.sensor()));

        assertSpentThenReadAboveTheOldNumbers(restored, List.of(sensor));
    }

    private static void assertSpentThenReadAboveTheOldNumbers(TestCluster cluster, List<Sensor> sensors) {
        List<Integer> before = sensors.stream()
                .map(one -> cluster.transmissions.get(one.id()).size())
                .toList();
        sensors.forEach(cluster::demand);
        assertThat(sensors)
                .extracting(one -> cluster.transmissions.get(one.id()).size())
                .isEqualTo(before);

        cluster.runSeconds((int) (Ledger.waitMillis(Ledger.spentMillis(30), 0) / 1000) + 10);
        sensors.forEach(cluster::demand);
        for (int i = 0; i < sensors.size(); i++) {
            assertThat(cluster.transmissions.get(sensors.get(i).id()))
                    .hasSizeGreaterThan(before.get(i))
                    .extracting(Transmission::seq)
                    .isSorted()
                    .doesNotHaveDuplicates();
        }
    }

    private static Optional<List<String>> partitionApartFromMetadata(Topology topology) {
        return topology.directoryGroups().stream()
                .map(group -> List.copyOf(group.getMembersList()))
                .filter(servers -> !servers.containsAll(topology.membersOf(Topology.METADATA_GROUP)))
                .findFirst();
    }
}
