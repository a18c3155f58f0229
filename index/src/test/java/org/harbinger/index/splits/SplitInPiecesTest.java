package org.harbinger.index.splits;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.harbinger.api.Area;
import org.harbinger.api.Family;
import org.harbinger.api.Gateway;
import org.harbinger.api.Kind;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.Sensor;
import org.harbinger.core.geo.Cells;
import org.harbinger.index.TestCluster;
import org.harbinger.index.directory.Registry.Registered;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A half of about 2 MB, on links that take a second for 500 kB. */
class SplitInPiecesTest {
    private final TestCluster cluster = new TestCluster(1, 3);
    private final Random random = new Random(1);
    private final List<Sensor> sensors = IntStream.range(0, 3_000)
            .mapToObj(n -> {
                String text = (n + " ").repeat(200).substring(0, 240);
                return TestCluster.sensor("d" + n, random)
                        .withAttributes(Map.of("a", text, "b", text, "c", text, "d", text));
            })
            .toList();

    @BeforeEach
    void load() {
        cluster.await(cluster.admin().changeSettings(settings -> settings.withShardSensors(25_000)));
        assertThat(cluster.await(cluster.registry().putAll(sensors)).refused()).isEmpty();
        cluster.runSeconds(60);
        cluster.settle();
        cluster.sim.network().limitUplinks(500_000);
    }

    @Test
    void shouldTakeNoGroupsLeaderAwayOnASlowNetwork() {
        Map<Long, String> before = leaders();
        beginSplit();

        for (int look = 0; look < 120 && !isSplit(); look++) {
            cluster.sim.runFor(Duration.ofMillis(500));
            assertThat(isSplit() ? before : leaders()).containsAllEntriesOf(before);
        }

        assertThat(isSplit()).isTrue();
    }

    /** By then the child has logged some pieces and put others in a snapshot, and a new leader's image is another. */
    @ParameterizedTest
    @ValueSource(strings = {"s0", "s1 s2", "s0 s1 s2"})
    void shouldGoOnAfterServersRestartHalfWay(String restarted) {
        beginSplit();
        cluster.runSeconds(7);
        assertThat(isSplit()).isFalse();

        for (String server : restarted.split(" ", -1)) {
            cluster.machine(server).crash();
            cluster.start(server);
        }
        cluster.sim.network().limitUplinks(0);
        cluster.settle();

        assertThat(isSplit()).isTrue();
        assertThat(cluster.listAll().stream().map(Registered::sensor).collect(Collectors.toSet()))
                .isEqualTo(Set.copyOf(sensors));
    }

    /** What the parent will keep is built from its state at the seal, when the app had all its 240 saved reads. */
    @Test
    void shouldNotRefundWhatAnAppHasSpentMeanwhile() {
        Query verifying = Query.of(TestCluster.KIND, Area.EVERYWHERE, Range.atLeast(5), Mode.COUNT)
                .withThresholds(1, 0)
                .withWaitMillis(2_000);
        beginSplit();
        cluster.runSeconds(4);
        cluster.search("s0", verifying);
        assertThat(isSplit()).isFalse();
        assertThat(cluster.transmissions).hasSizeGreaterThan(230);

        cluster.sim.network().limitUplinks(0);
        cluster.settle();
        assertThat(isSplit()).isTrue();
        cluster.transmissions.clear();
        cluster.search("s0", verifying);

        long endCell = cluster.node().topology().shardAt(TestCluster.KIND, 0).toCell();
        assertThat(sensors.stream()
                        .filter(sensor -> Cells.of(sensor.lat(), sensor.lon()) < endCell)
                        .filter(sensor -> cluster.transmissions.containsKey(sensor.id()))
                        .count())
                .isLessThan(120);
    }

    /** Either is sent to the parent again and again, until the split has ended and the child can have it too. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldGoOnWhileAChangeOfTheMapWaitsForIt(boolean pauseBesideADeadServer) {
        if (pauseBesideADeadServer) {
            cluster.machine("s2").crash();
            cluster.runSeconds(15);
        }
        beginSplit();
        cluster.runSeconds(4);
        assertThat(isSplit()).isFalse();

        cluster.await(
                pauseBesideADeadServer
                        ? cluster.admin().putGateways(List.of(new Gateway("north", "north:1", 1_000, true)))
                        : cluster.admin().putKind(new Kind(TestCluster.KIND, "bikes", Family.COUNT, 0, 900)));

        assertThat(isSplit()).isTrue();
    }

    private void beginSplit() {
        cluster.await(cluster.admin().changeSettings(settings -> settings.withShardSensors(2_000)));
    }

    private boolean isSplit() {
        return cluster.node().topology().shardsOf(TestCluster.KIND).size() == 2;
    }

    private Map<Long, String> leaders() {
        return cluster.status().groups().stream()
                .collect(Collectors.toMap(group -> group.id(), group -> String.valueOf(group.leader())));
    }
}
