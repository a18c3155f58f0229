package org.harbinger.index.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.harbinger.index.TestCluster.KIND;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.assertj.core.util.introspection.FieldSupport;
import org.harbinger.api.Refusal.Code;
import org.harbinger.api.Sensor;
import org.harbinger.core.geo.Cells;
import org.harbinger.index.KindModels;
import org.harbinger.index.MetadataWaits;
import org.harbinger.index.TestCluster;
import org.harbinger.index.admin.ClusterStatus.Health;
import org.harbinger.index.directory.BackedUp;
import org.harbinger.index.metadata.BackupMark;
import org.harbinger.index.metadata.MetadataCache;
import org.harbinger.index.metadata.Server;
import org.harbinger.index.metadata.ShardRange;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.metadata.wire.GroupEntry;
import org.harbinger.index.metadata.wire.ShardEntry;
import org.harbinger.index.placement.PlacementDraft;
import org.junit.jupiter.api.Test;

/** What the metadata keeps of a forced recovery: that it is unfinished, what it did, and what is missing since. */
class RecoveryStateTest {
    private static final List<String> LOST = List.of("s0", "s1");

    private long mark;

    @Test
    void shouldStayClosedAfterAnInterruptionAndThenTellOfEveryRun() {
        TestCluster cluster = new TestCluster(1, 3);
        List<Sensor> sensors = cluster.register(120);
        loseTwo(cluster);
        cluster.admin().forceRecoveryOfCopies(LOST);
        assertThat(cluster.sim.runUntil(() -> hasSurvivors(cluster.node().topology()), Duration.ofMinutes(1)))
                .isTrue();
        cluster.machine("s2").losePower();
        cluster.start("s2");
        for (String server : LOST) {
            cluster.machine(server).disk().wipe();
            cluster.start(server);
        }
        cluster.runSeconds(10);
        assertThat(cluster.status().problems())
                .anyMatch(problem -> problem.what().contains("gone on from s0"));
        // The metadata needs the operator's confirmation. The run that gives it is interrupted too.
        cluster.node("s0").admin().forceRecovery(List.of());
        assertThat(cluster.sim.runUntil(
                        () -> cluster.node("s2").groups().getFirst().isSound(), Duration.ofSeconds(10)))
                .isTrue();
        cluster.machine("s0").crash();
        cluster.start("s0");
        cluster.runSeconds(40);

        assertThat(cluster.status().groups()).allMatch(group -> group.copies() == 3);
        assertThat(cluster.status().problems().getFirst().what()).contains("recovery has not finished");
        assertThat(cluster.search("s2", TestCluster.everything()).complete()).isFalse();
        assertThat(cluster.refusal(cluster.registry().delete("d0")).code()).isEqualTo(Code.UNAVAILABLE);
        assertThat(cluster.refusal(cluster.registry().putKindModel(KIND, KindModels.of(1)))
                        .code())
                .isEqualTo(Code.UNAVAILABLE);
        assertThat(cluster.refusal(cluster.registry().list(null, 10, false)).code())
                .isEqualTo(Code.UNAVAILABLE);
        assertThat(cluster.refusal(cluster.admin().markRestore(false)).code()).isEqualTo(Code.CONFLICT);
        assertThat(cluster.refusal(cluster.admin().splitBusiest(1)).code()).isEqualTo(Code.UNAVAILABLE);

        // The second of these stands for a client that repeats its request after the reply was lost.
        for (int run = 0; run < 2; run++) {
            assertThat(cluster.await(cluster.admin().forceRecovery(List.of())))
                    .filteredOn(line -> line.contains("goes on from its replica on s2"))
                    .hasSameSizeAs(cluster.node().topology().groups());
        }
        cluster.assertHolds(sensors);
    }

    @Test
    void shouldFinishInOneRunAfterAPowerCutThatLeavesTheMapWaiting() {
        TestCluster cluster = new TestCluster(1, 3);
        List<Sensor> sensors = cluster.register(20);
        loseTwo(cluster);
        cluster.admin().forceRecoveryOfCopies(LOST);
        assertThat(cluster.sim.runUntil(() -> hasSurvivors(cluster.node().topology()), Duration.ofMinutes(1)))
                .isTrue();
        LOST.forEach(server -> cluster.machine(server).disk().wipe());
        MetadataWaits.powerCut(cluster, List.of("s0", "s1", "s2"), 0);

        cluster.await(cluster.admin().forceRecovery(List.of()));

        cluster.assertHolds(sensors);
    }

    @Test
    void shouldGiveOutNoVersionAgainAndEndAListingOfTheRegistry() {
        TestCluster cluster = new TestCluster(2, 3);
        cluster.register(40);
        cluster.settle();
        cluster.machine("s2").crash();
        Random random = new Random(1);
        long seen = 0;
        for (int change = 0; change < 5; change++) {
            seen = cluster.await(cluster.registry().put(TestCluster.sensor("d0", random)))
                    .version();
        }
        String cursor = cluster.await(cluster.registry().list(null, 5, false)).next();
        LOST.forEach(server -> cluster.machine(server).crash());
        cluster.start("s2");
        cluster.runSeconds(10);
        cluster.await(cluster.admin().forceRecoveryOfCopies(LOST));

        long version = cluster.await(cluster.registry().put(TestCluster.sensor("d0", random)))
                .version();
        assertThat(version).isGreaterThan(seen).isLessThan(1L << 53);
        assertThat(cluster.await(cluster.registry().get("d0")).version()).isEqualTo(version);
        assertThat(cluster.refusal(cluster.registry().list(cursor, 5, false)).code())
                .isEqualTo(Code.EXPIRED);
    }

    @Test
    void shouldNameWhatIsMissingUntilABackupBringsItAllBack() {
        TestCluster cluster = new TestCluster(4, 9);
        List<Sensor> sensors = cluster.register(400);
        cluster.settle();
        Topology metadata = cluster.node().topology();
        List<String> lost = sensors.stream()
                .map(one -> holders(metadata, one))
                .filter(servers -> !servers.containsAll(metadata.membersOf(Topology.METADATA_GROUP)))
                .filter(servers -> metadata.directoryGroups().stream()
                        .noneMatch(partition -> servers.containsAll(partition.getMembersList())))
                .findFirst()
                .orElseThrow();
        List<Sensor> gone = sensors.stream()
                .filter(one -> lost.containsAll(holders(metadata, one)))
                .toList();
        lost.forEach(server -> cluster.machine(server).crash());

        assertThat(String.join("\n", cluster.await(cluster.admin().forceRecovery(lost))))
                .contains("missing: "
                        + String.join(
                                ", ", gone.stream().map(Sensor::id).sorted().toList()) + "\n");

        assertThat(restore(cluster, gone.subList(1, gone.size())).getFirst())
                .endsWith("still missing: " + gone.getFirst().id());
        assertThat(cluster.search(cluster.running().getFirst(), TestCluster.everything())
                        .complete())
                .isFalse();
        assertThat(cluster.status().health()).isEqualTo(Health.IMPAIRED);
        assertThat(cluster.status().problems().getFirst().what())
                .contains("1 sensor (" + gone.getFirst().id() + ")");

        assertThat(restore(cluster, gone)).isEmpty();
        cluster.assertHolds(sensors);
    }

    @Test
    void shouldStillOwnUpToMissingSensorsOnceTheRowsThatNamedThemAreLost() {
        TestCluster cluster = TestCluster.withThreeCopies(6, 10);
        List<Sensor> sensors = cluster.register(150);
        mark = cluster.await(cluster.admin().beginBackup());
        cluster.settle();
        Topology metadata = cluster.node().topology();
        List<String> ofShard = sensors.stream()
                .map(one -> holders(metadata, one))
                .filter(servers -> !servers.containsAll(metadata.membersOf(Topology.METADATA_GROUP)))
                .filter(servers -> metadata.directoryGroups().stream()
                        .allMatch(partition -> partition.getMembersList().stream()
                                        .filter(servers::contains)
                                        .count()
                                < 2))
                .findFirst()
                .orElseThrow();
        recoverWithout(cluster, ofShard);
        Topology later = cluster.node().topology();
        assertThat(later.cluster().getRepairs().getLoss().getUnnamed()).isFalse();

        List<String> apart = threeThatShareNoGroup(later);
        Placing.move(cluster, later.directoryGroups().getFirst().getId(), apart);
        recoverWithout(cluster, apart);

        assertThat(cluster.status().problems().getFirst().what()).contains("the directory may not know of");
        assertThat(restore(cluster, sensors)).isEmpty();
        cluster.assertHolds(sensors);
    }

    @Test
    void shouldNotEndARestoreWhoseSensorsARecoveryHasLostSince() {
        TestCluster cluster = new TestCluster(3, 3);
        long epoch = cluster.node().topology().epoch();
        cluster.await(cluster.admin().markRestore(true));
        cluster.await(cluster.admin().beginRestore(0));
        cluster.runSeconds(5);
        cluster.machine("s2").crash();
        BackedUp saved = new BackedUp(TestCluster.sensor("d0", new Random(1)), null, 0, false, ByteString.EMPTY);
        cluster.await(cluster.admin().restoreSensors(List.of(saved)));
        LOST.forEach(server -> cluster.machine(server).crash());
        cluster.start("s2");
        cluster.runSeconds(5);
        cluster.await(cluster.admin().forceRecoveryOfCopies(LOST));
        assertThat(cluster.listAll()).isEmpty();

        assertThat(cluster.refusal(cluster.admin().endRestore("", BackupMark.NONE, epoch))
                        .code())
                .isEqualTo(Code.CONFLICT);
        assertThat(cluster.search("s2", TestCluster.everything()).complete()).isFalse();
    }

    @Test
    void shouldGoOnFromASurvivorThatWasBeingDrained() {
        TestCluster cluster = TestCluster.withThreeCopies(5, 4);
        List<Sensor> sensors = cluster.register(120);
        mark = cluster.await(cluster.admin().beginBackup());
        cluster.settle();
        String survivor =
                cluster.node().topology().membersOf(Topology.METADATA_GROUP).getLast();
        cluster.await(cluster.admin().drain(survivor, true));
        List<String> lost = cluster.running().stream()
                .filter(server -> !server.equals(survivor))
                .toList();
        lost.forEach(server -> cluster.machine(server).crash());

        assertThat(cluster.await(cluster.admin().forceRecoveryOfCopies(lost)))
                .anyMatch(line -> line.contains("starts empty"));

        // Metadata that was forced cannot show that no sensor was added after the backup.
        assertThat(restore(cluster, sensors)).first().asString().startsWith("Sensors may still be missing");
        cluster.await(cluster.admin().markRestore(false));
        cluster.assertHolds(sensors);
    }

    @Test
    void shouldKeepNothingOnOneDiskBesideAServerThatWasBeingDrained() {
        TestCluster cluster = new TestCluster(5, 5);
        List<Sensor> sensors = cluster.register(120);
        mark = cluster.await(cluster.admin().beginBackup());
        cluster.settle();
        String survivor =
                cluster.node().topology().membersOf(Topology.METADATA_GROUP).getLast();
        List<String> lost = new ArrayList<>(cluster.running());
        lost.remove(survivor);
        String drained = lost.removeLast();
        cluster.await(cluster.admin().drain(drained, true));
        cluster.runSeconds(60);
        lost.forEach(server -> cluster.machine(server).crash());
        cluster.await(cluster.admin().forceRecoveryOfCopies(lost));
        assertThat(restore(cluster, sensors)).isEmpty();
        cluster.runSeconds(60);

        assertThat(cluster.status().groups()).allMatch(group -> group.copies() == 2);
        cluster.machine(survivor).crash();
        cluster.await(cluster.admin().forceRecoveryOfCopies(List.of(survivor)));
        cluster.assertHolds(sensors);
    }

    @Test
    void shouldGoOnFromASurvivorThatIsNoLongerAmongItsGroupsMembers() {
        TestCluster cluster = TestCluster.withThreeCopies(4, 9);
        cluster.register(400);
        cluster.settle();
        Topology metadata = cluster.node().topology();
        List<String> ofMetadata = metadata.membersOf(Topology.METADATA_GROUP);
        ShardRange shard = metadata.shardsOf(KIND).stream()
                .filter(one -> Collections.disjoint(one.members(), ofMetadata))
                .findFirst()
                .orElseThrow();
        String former = shard.members().getFirst();
        cluster.machine(former).crash();
        cluster.runSeconds(90);
        List<String> lost = cluster.node().topology().membersOf(shard.group());
        assertThat(lost).doesNotContain(former);
        lost.forEach(server -> cluster.machine(server).losePower());
        cluster.start(former);
        cluster.runSeconds(5);

        assertThat(cluster.await(cluster.admin().forceRecovery(lost)))
                .contains("Group " + shard.group() + " (" + KIND + ") goes on from its replica on " + former + ".");
    }

    @Test
    void shouldNotWaitForASplitThatWasPlannedJustBeforeItBegan() {
        TestCluster cluster = new TestCluster(1, 3);
        List<Sensor> sensors = cluster.register(120);
        loseTwo(cluster);
        Topology before = cluster.node().topology();
        PlacementDraft plan = new PlacementDraft(before, Map.of(), "s2"::equals);
        plan.add(GroupEntry.newBuilder()
                .setShard(ShardEntry.newBuilder()
                        .setKind(KIND)
                        .setParent(before.shardAt(KIND, 0).group())));
        MetadataCache metadata = FieldSupport.extraction().fieldValue("metadata", MetadataCache.class, cluster.node());

        CompletableFuture<?> recovery = cluster.admin().forceRecoveryOfCopies(LOST);
        // A leader of 0.3.0 writes only the child, so its plan does not conflict with the recovery's changes.
        cluster.await(metadata.when(
                        now -> now.cluster().getRepairs().getRecovery().getGroupsCount() > 1)
                .thenCompose(_ -> metadata.write(before, List.of(plan.changes().getFirst()))));

        cluster.await(recovery);
        cluster.assertHolds(sensors);
    }

    private static List<String> threeThatShareNoGroup(Topology metadata) {
        List<String> apart = new ArrayList<>();
        for (Server server : metadata.servers()) {
            if (metadata.groups().stream()
                    .map(GroupEntry::getMembersList)
                    .noneMatch(members -> members.contains(server.name()) && !Collections.disjoint(members, apart))) {
                apart.add(server.name());
            }
        }
        return apart.subList(0, 3);
    }

    private static void recoverWithout(TestCluster cluster, List<String> lost) {
        lost.forEach(server -> cluster.machine(server).crash());
        cluster.await(cluster.admin().forceRecovery(lost));
        lost.forEach(cluster::start);
        cluster.runSeconds(120);
    }

    private List<String> restore(TestCluster cluster, List<Sensor> sensors) {
        cluster.await(cluster.admin().markRestore(true));
        cluster.await(cluster.admin().beginRestore(0));
        CompletableFuture<?> loaded = cluster.admin()
                .restoreSensors(sensors.stream()
                        .map(one -> new BackedUp(one, null, 0, false, ByteString.EMPTY))
                        .toList());
        cluster.await(loaded);
        return cluster.await(cluster.admin().endRestore(mark));
    }

    private static List<String> holders(Topology metadata, Sensor sensor) {
        return metadata.shardAt(KIND, Cells.of(sensor.lat(), sensor.lon())).members();
    }

    private static boolean hasSurvivors(Topology metadata) {
        return metadata.cluster().getRepairs().getRecovery().getGroupsList().stream()
                .anyMatch(forced -> !forced.getSurvivor().isEmpty());
    }

    private static void loseTwo(TestCluster cluster) {
        cluster.settle();
        LOST.forEach(server -> cluster.machine(server).crash());
        cluster.runSeconds(10);
    }
}
