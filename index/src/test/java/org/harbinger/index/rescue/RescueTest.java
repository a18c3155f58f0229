package org.harbinger.index.rescue;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.harbinger.api.PushedReading;
import org.harbinger.api.Refusal;
import org.harbinger.api.Sensor;
import org.harbinger.index.MetadataWaits;
import org.harbinger.index.Rescues;
import org.harbinger.index.TestCluster;
import org.harbinger.index.metadata.MetadataHolders;
import org.harbinger.index.metadata.RescueNote;
import org.harbinger.index.metadata.Server;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.rescue.Rescue.Aim;
import org.harbinger.knownbugs.KnownBug;
import org.harbinger.runtime.Disk;
import org.harbinger.sim.Machine;
import org.harbinger.sim.SimDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class RescueTest {
    private TestCluster cluster;
    private List<String> all;
    private List<Sensor> sensors;

    /** What becomes of the rescued servers before the whole old cluster is started by mistake. */
    enum Mistake {
        THEY_STAY_AWAY,
        THEY_START,
        ONE_STARTS_ON_AN_OLDER_COPY,
        ONE_STARTS_EMPTY_WITHOUT_A_MARK,
        THEY_START_WITHOUT_MARKS,
        ONE_STARTS_WITHOUT_A_MARK,
        ONE_STARTS_EMPTY,
        THEY_START_ON_OLDER_COPIES
    }

    private void loseAllOf(TestCluster created) {
        cluster = created;
        all = cluster.running();
        sensors = cluster.register(200);
        cluster.settle();
        all.forEach(server -> cluster.machine(server).losePower());
    }

    @ParameterizedTest
    @CsvSource({"1, 1", "2, 1", "3, 1", "3, 2", "3, 3", "4, 2", "5, 2", "5, 4"})
    void shouldGiveANewClusterEverySensorAndKeepNumbersRising(int servers, int left) {
        cluster = new TestCluster(1, servers);
        sensors = cluster.register(200);
        cluster.settle();
        long seq = cluster.demand(sensors.getFirst()).rows().seq(0);
        cluster.runSeconds(2);
        all = cluster.running();
        all.forEach(server -> cluster.machine(server).losePower());

        TestCluster next = Rescues.replace(cluster, all.subList(servers - left, servers));

        next.settle();
        next.assertHolds(sensors);
        next.runSeconds(700);
        assertThat(next.demand(sensors.getFirst()).rows().seq(0)).isGreaterThan(seq);
        assertThat(seq).isPositive();
    }

    @Test
    void shouldReachNoOtherMachineAndAddOnlyItsNoteToTheFolders() throws IOException {
        loseAllOf(new TestCluster(2, 5));
        Map<String, Integer> before = filesOf(cluster.machine("s3"));
        cluster.runSeconds(60);
        long bytesSent = cluster.sim.network().bytesSent();

        Rescues.rescue(cluster, List.of("s3", "s4"));

        assertThat(cluster.sim.network().bytesSent()).isEqualTo(bytesSent);
        Map<String, Integer> after = filesOf(cluster.machine("s3"));
        assertThat(after.remove(RescueNote.FILE)).isNotNull();
        assertThat(after).isEqualTo(before);
        assertThat(Rescues.rescue(cluster, List.of("s3", "s4")).sensors()).containsExactlyInAnyOrderElementsOf(sensors);
    }

    @ParameterizedTest
    @EnumSource
    void shouldKeepTheOldClusterFromServingUntilTheOperatorOverrulesIt(Mistake mistake) {
        loseAllOf(new TestCluster(3, 5));
        List<String> rescued = List.of("s3", "s4");
        List<SimDisk.Image> older =
                rescued.stream().map(one -> cluster.machine(one).disk().copy()).toList();
        Rescues.rescue(cluster, rescued);
        List<String> starting = switch (mistake) {
            case THEY_STAY_AWAY -> all.subList(0, 3);
            case ONE_STARTS_EMPTY,
                    ONE_STARTS_WITHOUT_A_MARK,
                    ONE_STARTS_ON_AN_OLDER_COPY,
                    ONE_STARTS_EMPTY_WITHOUT_A_MARK -> all.subList(0, 4);
            default -> all;
        };
        switch (mistake) {
            case THEY_START_WITHOUT_MARKS, ONE_STARTS_WITHOUT_A_MARK -> cluster.marks.clear();
            case ONE_STARTS_EMPTY -> cluster.machine("s3").disk().wipe();
            case ONE_STARTS_ON_AN_OLDER_COPY -> cluster.machine("s3").disk().restore(older.getFirst());
            case ONE_STARTS_EMPTY_WITHOUT_A_MARK -> {
                cluster.machine("s3").disk().wipe();
                cluster.marks.clear();
            }
            case THEY_START_ON_OLDER_COPIES -> {
                cluster.machine("s3").disk().restore(older.getFirst());
                cluster.machine("s4").disk().restore(older.getLast());
            }
            default -> {}
        }

        MetadataWaits.startAfter(cluster, starting, 1);

        assertServesNothing();
        if (starting.size() == all.size()) {
            MetadataWaits.assertWaitsFor(cluster, "s3 has been rescued");
            MetadataWaits.goOn(cluster);
            cluster.settle();
            MetadataWaits.powerCut(cluster, all, 60);
            cluster.assertHolds(sensors);
        }
    }

    @ParameterizedTest
    @CsvSource({"1", "3"})
    void shouldStopAClusterThatWasRescuedWholeAndStartsAtOnce(int servers) {
        cluster = new TestCluster(4, servers);
        sensors = cluster.register(20);
        cluster.runSeconds(20);
        cluster.marks.clear();
        all = cluster.running();
        Rescues.rescue(cluster, all);

        MetadataWaits.startAfter(cluster, all, 0);

        assertServesNothing();
        MetadataWaits.assertWaitsFor(cluster, "s0 has been rescued");
    }

    @Test
    @KnownBug(
            value = "nothing in the folder shows that the cluster grew: journal/rescue.md",
            failsWith = "Completed: Saved")
    void shouldStopAClusterThatGrewAfterItsOneRescuedServerDied() {
        cluster = new TestCluster(12, 3);
        sensors = cluster.register(20);
        cluster.settle();
        cluster.machine("s2").losePower();
        List.of("s3", "s4").forEach(cluster::start);
        cluster.runSeconds(120);
        all = cluster.running();
        all.forEach(server -> cluster.machine(server).losePower());
        Rescues.rescue(cluster, List.of("s2"));

        MetadataWaits.startAfter(cluster, all, 60);

        assertServesNothing();
    }

    private void assertServesNothing() {
        Sensor added = TestCluster.sensor("added", new Random(1));
        List<CompletableFuture<?>> writes = cluster.running().stream()
                .<CompletableFuture<?>>map(
                        server -> cluster.node(server).registry().put(added))
                .toList();
        cluster.transmissions.clear();
        cluster.running().forEach(server -> cluster.startSearch(server, TestCluster.verifying(sensors.getFirst())));
        cluster.runSeconds(90);
        assertThat(writes).allMatch(CompletableFuture::isCompletedExceptionally);
        assertThat(cluster.running())
                .allMatch(server -> cluster.completeIds(server).isEmpty());
        assertThat(cluster.transmissions).isEmpty();
    }

    @Test
    void shouldRefuseOneFolderOfFourAndChangeNothingUnlessItIsForAPlainBackup() throws IOException {
        loseAllOf(new TestCluster(5, 4));
        Map<String, Integer> before = filesOf(cluster.machine("s1"));
        var marks = Map.copyOf(cluster.marks);

        assertThat(refusalOf("s1")).hasMessageContainingAll("a cluster of 4", "only that of s1", "--as-plain-backup");
        Rescues.File plain = Rescues.await(cluster.sim, Rescues.start(cluster, List.of("s1"), Aim.PLAIN_BACKUP));

        assertThat(plain.sensors()).containsExactlyInAnyOrderElementsOf(sensors);
        assertThat(filesOf(cluster.machine("s1"))).isEqualTo(before);
        assertThat(cluster.marks).isEqualTo(marks);
    }

    @Test
    void shouldNotCountAServerThatNeverHeldTheMetadata() {
        loseAllOf(TestCluster.withThreeCopies(4, 9));
        List<String> holders = holders();
        String other =
                all.stream().filter(one -> !holders.contains(one)).findFirst().orElseThrow();

        assertThat(refusalOf(holders.getFirst(), other)).hasMessageContaining("only that of " + holders.getFirst());
    }

    @Test
    void shouldNotCountAFolderThatItsServerHasLeftBehind() {
        cluster = new TestCluster(6, 5);
        cluster.settle();
        SimDisk.Image left = cluster.machine("s4").disk().copy();
        cluster.machine("s4").crash();
        cluster.machine("s4").disk().wipe();
        cluster.start("s4");
        loseAllOf(cluster);
        cluster.machine("s4").disk().restore(left);

        assertThat(refusalOf("s3", "s4")).hasMessageContaining("only that of s3");
    }

    @Test
    void shouldRefuseFoldersOfTwoClustersOrOfOneServerOrOfNone() {
        loseAllOf(new TestCluster(7, 3));
        TestCluster other = cluster.successor(3);
        Machine twin = other.machine("n1");
        twin.crash();
        twin.disk().restore(cluster.machine("s0").disk().copy());
        Machine empty = other.machine("n2");
        empty.crash();
        empty.disk().wipe();

        assertThat(refusalOf(cluster.machine("s0"), other.machine("n0")))
                .hasMessageContaining("two different clusters");
        assertThat(refusalOf(cluster.machine("s0"), twin)).hasMessageContaining("both folders of s0");
        assertThat(refusalOf(cluster.machine("s0"), empty)).hasMessageContaining("n2 is not a server's data folder");
    }

    @Test
    void shouldLeaveTheNewClusterIncompleteWhileSensorsAreMissing() {
        loseAllOf(TestCluster.withThreeCopies(4, 9));
        Rescues.File file = Rescues.rescue(
                cluster,
                cluster.node("s0").topology().membersOf(Topology.METADATA_GROUP).subList(0, 2));
        assertThat(file.sensors()).hasSizeLessThan(sensors.size()).isSubsetOf(sensors);
        TestCluster next = cluster.successor(3);
        next.takeGateways();

        assertThat(next.await(Rescues.restore(next.node(), file))).isNotEmpty();

        assertThat(next.running()).allMatch(server -> next.completeIds(server).isEmpty());
        next.await(next.admin().markRestore(false));
        next.assertHolds(file.sensors());
    }

    @Test
    void shouldNotCountReplacementsThatNeverJoinedAmongTheServers() {
        loseAllOf(new TestCluster(10, 3));
        List.of("s0", "s3", "s4").forEach(cluster::start);
        cluster.runSeconds(20);

        assertThat(Rescues.rescue(cluster, List.of("s0", "s3", "s4")).sensors())
                .containsExactlyInAnyOrderElementsOf(sensors);
    }

    @ParameterizedTest
    @ValueSource(strings = {"log-", "snapshot-", "synced-", "map.cache"})
    void shouldGoOnPastAFileThatCannotBeReadAndHideNoLoss(String prefix) {
        loseAllOf(new TestCluster(11, 3));
        assertThat(cluster.machine("s0").disk().makeUnreadable(prefix)).isPresent();

        Rescues.File withAnother = Rescues.rescue(cluster, List.of("s0", "s1"));
        CompletableFuture<Rescues.File> alone = Rescues.start(cluster, List.of("s0"), Aim.REPLACE_CLUSTER);

        assertThat(withAnother.report().getFirst()).startsWith(prefix).contains("cannot be read");
        assertThat(withAnother.sensors()).containsExactlyInAnyOrderElementsOf(sensors);
        if (cluster.await(alone.handle((_, failure) -> failure != null))) {
            assertThat(cluster.refusal(alone)).hasMessageContaining("no replica of the metadata");
        } else if (!alone.join().lacksSensors()) {
            assertThat(alone.join().sensors()).containsExactlyInAnyOrderElementsOf(sensors);
        }
    }

    @ParameterizedTest
    @CsvSource({"3, 1", "5, 2"})
    void shouldNeedNoCacheOfTheMetadata(int servers, int left) {
        loseAllOf(new TestCluster(11, servers));
        List<String> folders = all.subList(0, left);
        folders.forEach(server -> assertThat(cluster.machine(server).disk().makeUnreadable("map.cache"))
                .isPresent());

        Rescues.File file = Rescues.rescue(cluster, folders);

        assertThat(file.sensors()).containsExactlyInAnyOrderElementsOf(sensors);
        assertThat(file.lacksSensors()).isFalse();
        assertThat(file.report()).anyMatch(line -> line.contains("map.cache"));
    }

    @Test
    void shouldSayThatSensorsAreMissingIfARestoreHadNotFinished() {
        cluster = new TestCluster(8, 3);
        cluster.await(cluster.admin().markRestore(true));
        cluster.runSeconds(2);
        cluster.running().forEach(server -> cluster.machine(server).losePower());

        assertThat(Rescues.rescue(cluster, List.of("s0")).lacksSensors()).isTrue();
    }

    @Test
    void shouldKeepLastReadingsIfTheFoldersCanGoOnUnforced() {
        cluster = new TestCluster(9, 5);
        cluster.register(20);
        cluster.settle();
        cluster.await(cluster.registry().push(List.of(PushedReading.of("d3", 11, cluster.sim.nowMillis())), ""));
        all = cluster.running();
        all.forEach(server -> cluster.machine(server).losePower());

        assertThat(Rescues.rescue(cluster, all.subList(0, 4)).rows())
                .anyMatch(row -> row.reading() != null && row.reading().value() == 11);
    }

    private List<String> holders() {
        return MetadataHolders.of(cluster.node("s0").topology()).stream()
                .map(Server::name)
                .toList();
    }

    private Refusal refusalOf(String... servers) {
        return cluster.refusal(Rescues.start(cluster, List.of(servers), Aim.REPLACE_CLUSTER));
    }

    private Refusal refusalOf(Machine... machines) {
        return cluster.refusal(Rescues.start(cluster.sim, List.of(machines), _ -> List.of(), Aim.REPLACE_CLUSTER));
    }

    /** A hash of each file. */
    private static Map<String, Integer> filesOf(Machine stopped) throws IOException {
        Disk disk = stopped.boot().disk();
        Map<String, Integer> files = new TreeMap<>();
        for (String name : disk.list()) {
            try (InputStream in = disk.read(name)) {
                files.put(name, Arrays.hashCode(in.readAllBytes()));
            }
        }
        stopped.crash();
        return files;
    }
}
