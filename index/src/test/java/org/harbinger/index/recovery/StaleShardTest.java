package org.harbinger.index.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.harbinger.api.Kind;
import org.harbinger.api.PushedReading;
import org.harbinger.api.Sensor;
import org.harbinger.index.CappedSensors;
import org.harbinger.index.StrandedGroups;
import org.harbinger.index.TestCluster;
import org.harbinger.index.directory.Registry.Registered;
import org.harbinger.index.metadata.Topology;
import org.harbinger.protocol.Radio.Reply;
import org.harbinger.sim.SimDisk;
import org.junit.jupiter.api.Test;

/** The shard of one kind goes on from a replica that has missed some writes. That of another kind is intact. */
class StaleShardTest {
    private TestCluster cluster;
    private StrandedGroups stranded;
    private String survivor;
    private String forcedKind;
    private String intactKind;
    private Sensor giver;
    private Sensor taker;

    @Test
    void shouldKeepTheReadingsOfSensorsThatHadLeftItThoughTheirPartitionIsForcedToo() {
        setUp(true);
        cluster.await(cluster.registry().putAll(sensors(forcedKind)));
        cluster.runSeconds(1);
        cluster.machine(survivor).crash();
        cluster.await(cluster.registry().putAll(sensors(intactKind)));
        cluster.runSeconds(1);
        long takenMillis = cluster.sim.nowMillis();
        List<PushedReading> readings = sensors(intactKind).stream()
                .map(one -> PushedReading.of(one.id(), 1, takenMillis))
                .toList();
        cluster.await(cluster.registry().push(readings, ""));
        assertThat(cluster.listAll()).allMatch(one -> one.reading() != null);
        stranded.lost().forEach(server -> cluster.machine(server).crash());

        recover();

        assertThat(cluster.listAll())
                .allMatch(one -> one.reading() != null)
                .map(Registered::sensor)
                .containsExactlyInAnyOrderElementsOf(sensors(intactKind));
    }

    @Test
    void shouldCutABudgetThatIsTurnedBackToWhatItsDeviceHasLeft() {
        turnBackAShare();

        assertThat(recover()).anyMatch(line -> line.endsWith("as they were before it: d0"));
        cluster.runSeconds(10);

        assertThat(cluster.listAll())
                .map(Registered::sensor)
                .containsExactlyInAnyOrder(giver.withDevice("post", 5), taker.withDevice("post", 25));
    }

    @Test
    void shouldNotSpendAShareThatIsTurnedBackWhileTheRecountIsStuck() {
        turnBackAShare();
        recover();
        List<String> stopped = stallTheRecount();
        cluster.runSeconds(3_700);

        assertThat(contactsInABusyHour(giver, taker)).isBetween(19, 30);
        assertThat(cluster.transmissions).containsOnlyKeys(taker.id());

        stopped.forEach(cluster::start);
        cluster.runSeconds(60);
        assertThat(cluster.transmissions.get(giver.id())).hasSize(1);
        contactsInABusyHour(giver, taker);
        assertThat(cluster.transmissions.get(taker.id())).hasSizeBetween(23, 25);
        assertThat(cluster.transmissions.get(giver.id())).hasSizeBetween(4, 5);
    }

    /** Its device may still hold an arm of 0.4.0, and only its tombstone says so. */
    @Test
    void shouldKeepTheReadCapOfASensorWhoseRemovalItMissed() {
        setUp(false);
        Sensor capped = sensors(forcedKind).getFirst();
        cluster.reply = Reply.fresh(1); // Every kind can measure that.
        CappedSensors.register(cluster, List.of(capped));
        cluster.runSeconds(1);
        cluster.machine(survivor).crash();
        cluster.await(cluster.registry().delete(capped.id()));
        cluster.runSeconds(1);
        stranded.lost().forEach(server -> cluster.machine(server).crash());
        recover();

        cluster.await(cluster.registry().put(capped));

        assertThat(CappedSensors.capOf(cluster, capped)).isEqualTo(CappedSensors.CAP);
        cluster.runSeconds(1_000);
        assertThat(contactsInABusyHour(capped)).isBetween(12, CappedSensors.CAP);
    }

    @Test
    void shouldReportALossInItAsLocal() {
        setUp(false);
        cluster.machine(survivor).crash();
        cluster.await(cluster.registry().putAll(sensors(forcedKind)));
        stranded.lost().forEach(server -> cluster.machine(server).crash());

        assertThat(recover().getLast()).contains("lost 10 sensors", "no answer that touches the recovered shards");
    }

    /** The survivor goes back to when the giver had 20 of a device, though the taker has 25 of it by now. */
    private void turnBackAShare() {
        setUp(false);
        giver = sensors(forcedKind).get(0);
        taker = sensors(intactKind).get(1);
        cluster.await(cluster.registry().put(giver.withDevice("post", 20)));
        cluster.runSeconds(1);
        SimDisk.Image oldDisk = cluster.machine(survivor).disk().copy();
        cluster.await(cluster.registry().put(giver.withDevice("post", 5)));
        cluster.runSeconds(3_700);
        cluster.await(cluster.registry().put(taker.withDevice("post", 25)));
        stranded.holders().forEach(server -> cluster.machine(server).losePower());
        cluster.machine(survivor).disk().restore(oldDisk);
    }

    /** Stops the first partition of the directory, and neither sensor's shard. */
    private List<String> stallTheRecount() {
        Topology map = cluster.node().topology();
        List<String> partition = map.directoryGroups().getFirst().getMembersList();
        List<String> victims = partition.stream()
                .filter(cluster.running()::contains)
                .sorted(Comparator.comparingLong(server -> Stream.of(forcedKind, intactKind)
                        .filter(kind -> map.shardAt(kind, 0).members().contains(server))
                        .count()))
                .limit(partition.stream().filter(cluster.running()::contains).count() - 1)
                .toList();
        victims.forEach(server -> cluster.machine(server).crash());
        return victims;
    }

    private int contactsInABusyHour(Sensor... wanted) {
        cluster.transmissions.clear();
        for (long endMillis = cluster.sim.nowMillis() + 3_590_000; cluster.sim.nowMillis() < endMillis; ) {
            Stream.of(wanted).forEach(cluster::demand);
            cluster.runSeconds(5);
        }
        return cluster.transmissions.values().stream().mapToInt(List::size).sum();
    }

    /** Takes the first cluster whose placement allows such a loss. */
    private void setUp(boolean losesAPartition) {
        List<StrandedGroups> losses = List.of();
        for (int servers = 6; losses.isEmpty(); servers++) {
            assertThat(servers).isLessThan(12);
            cluster = TestCluster.withThreeCopies(1, servers);
            cluster.runSeconds(60);
            cluster.settle();
            losses = StrandedGroups.all(
                    cluster,
                    1,
                    loss -> loss.includesAPartition() == losesAPartition
                            && spares(loss, loss.metadata().membersOf(Topology.METADATA_GROUP))
                            && (losesAPartition
                                    || loss.metadata().directoryGroups().stream()
                                            .allMatch(partition -> spares(loss, partition.getMembersList())))
                            && forcedKindOf(loss).isPresent()
                            && intactKindOf(loss).isPresent());
        }
        stranded = losses.getFirst();
        survivor = stranded.holders().getFirst();
        forcedKind = forcedKindOf(stranded).orElseThrow();
        intactKind = intactKindOf(stranded).orElseThrow();
    }

    /** The survivor restarts, and so cannot make up a majority with just one other. */
    private static boolean spares(StrandedGroups loss, List<String> members) {
        return shareOneAtMost(loss.holders(), members);
    }

    private static boolean shareOneAtMost(List<String> servers, List<String> others) {
        return servers.stream().filter(others::contains).count() <= 1;
    }

    private static Optional<String> forcedKindOf(StrandedGroups loss) {
        return kindOn(loss.metadata(), loss.holders()::containsAll);
    }

    /** Its shard outlives the loss, and {@link #stallTheRecount} too. */
    private static Optional<String> intactKindOf(StrandedGroups loss) {
        List<String> partition = loss.metadata().directoryGroups().getFirst().getMembersList();
        return kindOn(loss.metadata(), members -> spares(loss, members) && shareOneAtMost(partition, members));
    }

    private static Optional<String> kindOn(Topology metadata, Predicate<List<String>> members) {
        return Kind.BUILT_IN.stream()
                .map(Kind::name)
                .filter(kind -> members.test(metadata.shardAt(kind, 0).members()))
                .findFirst();
    }

    private List<String> recover() {
        cluster.start(survivor);
        cluster.runSeconds(10);
        return cluster.await(cluster.admin().forceRecovery(stranded.lost()));
    }

    private static List<Sensor> sensors(String kind) {
        return IntStream.range(0, 10)
                .mapToObj(n -> Sensor.of("d" + n, kind, "north", 51.5, -0.12))
                .toList();
    }
}
