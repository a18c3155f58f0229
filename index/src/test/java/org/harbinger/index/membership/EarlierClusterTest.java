package org.harbinger.index.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.harbinger.api.Answer;
import org.harbinger.api.Gateway;
import org.harbinger.api.Sensor;
import org.harbinger.index.Founding;
import org.harbinger.index.MetadataWaits;
import org.harbinger.index.TestCluster;
import org.harbinger.index.metadata.Settings;
import org.harbinger.sim.NetworkConditions;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The metadata's three servers lose their disks, so the operator creates a new cluster on them, with the same credentials.
 * The other two were never lost, and are started again on their folders.
 */
class EarlierClusterTest {
    private static final List<String> EMPTIED = List.of("s0", "s1", "s2");
    private static final List<String> KEPT = List.of("s3", "s4");

    @ParameterizedTest
    @CsvSource({"1, false", "1, true", "2, true", "3, true"})
    void shouldNotLetAFolderOfTheEarlierClusterHarmTheNewOne(long seed, boolean onceRecovered) {
        TestCluster cluster = new TestCluster(seed, 5);
        cluster.register(300);
        cluster.settle();
        if (onceRecovered) {
            recoverOnce(cluster);
        }
        cluster.runSeconds(60);
        cluster.running().forEach(server -> cluster.machine(server).crash());
        List<Sensor> saved = createAnew(cluster);

        for (String server : KEPT) {
            try {
                cluster.start(server);
            } catch (UncheckedIOException refused) {
                cluster.machine(server).crash(); // That would be right.
            }
        }
        cluster.runSeconds(60);
        for (String server : EMPTIED) {
            cluster.machine(server).crash();
            cluster.start(server);
        }
        cluster.runSeconds(60);
        KEPT.forEach(server -> cluster.machine(server).crash());
        cluster.runSeconds(120);

        for (String server : EMPTIED) {
            Answer answer = cluster.search(server, TestCluster.everything());
            List<String> ids = TestCluster.ids(answer);
            long kept = saved.stream().filter(one -> ids.contains(one.id())).count();
            assertThat(List.of(answer.complete(), kept, ids.size() - kept))
                    .as("on %s: complete, the new cluster's sensors, and the earlier cluster's", server)
                    .isEqualTo(List.of(true, (long) saved.size(), 0L));
        }
    }

    @ParameterizedTest(name = "with the seeds {0}, and {1} wiped")
    @CsvSource({"s0 s1 s2, s2", "s2, s2", "s1 s2, s1 s2"})
    void shouldNotLetAWipedServerJoinTheEarlierClusterWhileNoSeedHasData(String seeds, String wipedServers) {
        TestCluster cluster = new TestCluster(1, 5);
        List<Sensor> saved = replaceAndStop(cluster);
        List<String> wiped = List.of(wipedServers.split(" ", -1));
        wiped.forEach(server -> cluster.machine(server).disk().wipe());

        wiped.forEach(server -> cluster.start(server, List.of(seeds.split(" ", -1))));
        KEPT.forEach(cluster::start);
        cluster.runSeconds(15);

        assertThat(wiped).allMatch(server -> cluster.node(server).topology().version() == 0);
        cluster.running().forEach(server -> cluster.machine(server).crash());
        MetadataWaits.startAfter(cluster, EMPTIED, 0);
        if (wiped.size() > 1) {
            cluster.await(cluster.admin().forceRecoveryOfCopies(List.of()));
        }
        cluster.settle();
        cluster.assertHolds(saved);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void shouldGoWithMostOfItsSeedsIfOneIsBackOnAFolderOfTheEarlierCluster(long seed) {
        TestCluster cluster = new TestCluster(seed, 5);
        List<Sensor> saved = replaceAndStop(cluster);
        cluster.machine("s2").disk().wipe();
        List.of("s0", "s1", "s3").forEach(cluster::start);
        NetworkConditions slow = new NetworkConditions(Duration.ofMillis(50), Duration.ZERO, 0, 0, 0, Duration.ZERO);
        List.of("s0", "s1").forEach(server -> cluster.sim.network().setConditions(cluster.machine(server), slow));

        cluster.start("s2", List.of("s0", "s1", "s3"));
        cluster.runSeconds(5);

        cluster.machine("s3").crash();
        cluster.settle();
        cluster.assertHolds(saved);
    }

    private static List<Sensor> replaceAndStop(TestCluster cluster) {
        cluster.register(20);
        cluster.running().forEach(server -> cluster.machine(server).crash());
        List<Sensor> saved = createAnew(cluster);
        cluster.runSeconds(10);
        EMPTIED.forEach(server -> cluster.machine(server).crash());
        return saved;
    }

    /** A power cut after which one machine does not boot. */
    private static void recoverOnce(TestCluster cluster) {
        cluster.running().forEach(server -> cluster.machine(server).losePower());
        List.of("s0", "s1", "s3", "s4").forEach(cluster::start);
        cluster.runSeconds(10);
        cluster.await(cluster.admin().forceRecovery(List.of("s2")));
        cluster.machine("s2").disk().wipe();
        cluster.start("s2");
        cluster.settle();
    }

    private static List<Sensor> createAnew(TestCluster cluster) {
        for (String server : EMPTIED) {
            cluster.machine(server).disk().wipe();
            cluster.start(server);
        }
        Settings settings = Settings.DEFAULT.withShardSensors(TestCluster.SHARD_SENSORS);
        cluster.await(cluster.node("s0").createCluster(new Founding("hash", settings, 2)));
        cluster.await(cluster.admin()
                .putGateways(TestCluster.GATEWAYS.stream()
                        .map(id -> new Gateway(id, id + ":1", 1_000, false))
                        .toList()));
        Random random = new Random(5);
        List<Sensor> sensors = IntStream.range(0, 100)
                .mapToObj(n -> TestCluster.sensor("new" + n, random))
                .toList();
        assertThat(cluster.await(cluster.registry().putAll(sensors)).refused()).isEmpty();
        cluster.settle();
        return sensors;
    }
}
