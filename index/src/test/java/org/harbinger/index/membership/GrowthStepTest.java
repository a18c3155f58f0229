package org.harbinger.index.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.harbinger.api.Sensor;
import org.harbinger.cluster.Group;
import org.harbinger.index.MetadataWaits;
import org.harbinger.index.Minorities;
import org.harbinger.index.Rescues;
import org.harbinger.index.SeedsMissing;
import org.harbinger.index.TestCluster;
import org.harbinger.index.metadata.Forks;
import org.harbinger.index.metadata.Topology;
import org.harbinger.sim.SimDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A cluster grows from one server to three. At each point, its founder is copied or crashes. The credentials are read-only. */
class GrowthStepTest {
    private static final List<String> ALL = List.of("s0", "s1", "s2");
    private static final List<String> NEWCOMERS = List.of("s1", "s2");

    /** In the order in which they are reached. */
    enum Point {
        WAITS_WITH_SEEDS,
        NEWCOMERS_HAVE_THE_ID,
        TOLD_TO_GO_ON,
        LISTS_A_NEWCOMER,
        HAS_SAVED_THAT,
        NEWCOMER_HAS_A_REPLICA,
        HAS_A_SECOND_VOTER,
        HAS_NOTED_THE_FORK
    }

    private final TestCluster cluster = new TestCluster(3, 1);
    private final List<Sensor> sensors = cluster.register(20);
    private final Sensor late = TestCluster.sensor("late", new Random(1));

    @ParameterizedTest
    @EnumSource
    void shouldNeverServeFromACopy(Point point) {
        growUntil(point);
        SimDisk.Image copy = cluster.machine("s0").disk().copy();
        finishGrowing();
        cluster.await(cluster.registry().put(late));
        cutPower();
        cluster.machine("s0").disk().restore(copy);

        cluster.start("s0", ALL);

        for (int second = 0; second < 20; second++) {
            cluster.runSeconds(1);
            assertThat(cluster.completeIds("s0")).isEmpty();
        }
        cluster.refusal(cluster.registry().delete("d0"));
        NEWCOMERS.forEach(server -> cluster.start(server, ALL));
        cluster.runSeconds(20);
        cluster.settle();
        cluster.assertHolds(Stream.concat(sensors.stream(), Stream.of(late)).toList());
    }

    @ParameterizedTest
    @EnumSource
    void shouldLoseNothingInAPowerCut(Point point) {
        growUntil(point);

        cutPower();
        cluster.start("s0", ALL);
        finishGrowing();

        cluster.assertHolds(sensors);
    }

    /** If it did, its folder from before could be put back under the same command line, and would serve. */
    @ParameterizedTest
    @EnumSource
    void shouldShareNoDataWhileItsSeedsAreTakenAwayAgain(Point point) {
        growUntil(point);
        cluster.machine("s0").losePower();
        cluster.marks.clear();

        try {
            cluster.start("s0", List.of());
            if (cluster.sim.runUntil(cluster.node("s0").seedsMissing()::isDone, Duration.ofSeconds(40))) {
                assertThat(point).isGreaterThanOrEqualTo(Point.LISTS_A_NEWCOMER);
            } else {
                assertThat(cluster.node("s0").topology().serverNames()).containsExactly("s0");
                assertThat(cluster.completeIds("s0").orElseThrow()).hasSameSizeAs(sensors);
            }
        } catch (SeedsMissing refusal) {
            assertThat(point).isGreaterThanOrEqualTo(Point.LISTS_A_NEWCOMER);
        }

        cluster.machine("s0").crash();
        cluster.start("s0", ALL);
        finishGrowing();
        cluster.assertHolds(sensors);
    }

    @Test
    void shouldNotTakeTheOperatorsWordWhileAServerThatItListsIsSilent() {
        growUntil(Point.HAS_SAVED_THAT);
        cutPower();
        cluster.start("s0", ALL);
        cluster.runSeconds(20);

        assertThat(cluster.refusal(cluster.admin().forceRecovery(List.of())))
                .hasMessageContaining("may have later data");

        assertThat(cluster.completeIds("s0")).isEmpty();
        finishGrowing();
        cluster.assertHolds(sensors);
    }

    /** The folder may be a copy, and the newcomers the real cluster, so it goes on only as a new cluster. */
    @ParameterizedTest
    @EnumSource(from = "LISTS_A_NEWCOMER")
    void shouldBeRescuedIfAllItsNewcomersDieForGood(Point point) {
        growUntil(point);
        NEWCOMERS.forEach(server -> cluster.machine(server).losePower());
        restartFounderAfterAMinute();

        Minorities.assertRefused(cluster.sim, cluster.node(), NEWCOMERS);

        assertThat(cluster.completeIds("s0")).isEmpty();
        Rescues.replace(cluster, List.of("s0")).assertHolds(sensors);
    }

    @Test
    void shouldGoOnWithoutANewcomerThatIsNamedAsLostIfMostServersAnswer() {
        growUntil(Point.HAS_SAVED_THAT);
        cutPower();
        cluster.start("s1", ALL);
        restartFounderAfterAMinute();

        cluster.await(cluster.node("s0").admin().forceRecovery(List.of("s2")));

        cluster.assertHolds(sensors);
    }

    private void restartFounderAfterAMinute() {
        cluster.runSeconds(2);
        cluster.machine("s0").crash();
        cluster.runSeconds(60);
        cluster.start("s0", ALL);
        cluster.runSeconds(20);
    }

    private void growUntil(Point last) {
        cluster.runSeconds(1);
        for (Point point : List.of(Point.values()).subList(0, last.ordinal() + 1)) {
            switch (point) {
                case WAITS_WITH_SEEDS -> {
                    cluster.machine("s0").crash();
                    cluster.start("s0", ALL);
                    cluster.runSeconds(4);
                }
                case NEWCOMERS_HAVE_THE_ID -> {
                    NEWCOMERS.forEach(server -> cluster.start(server, ALL));
                    cluster.runSeconds(4);
                }
                case TOLD_TO_GO_ON -> {
                    var _ = cluster.admin().forceRecovery(List.of());
                    runUntil(() -> cluster.node("s0").leadsMetadata());
                }
                case LISTS_A_NEWCOMER -> runUntil(() -> metadata().servers().size() > 1);
                case HAS_SAVED_THAT -> cluster.sim.runFor(Duration.ofMillis(20));
                case NEWCOMER_HAS_A_REPLICA ->
                    runUntil(() -> !cluster.node("s1").groups().isEmpty());
                case HAS_A_SECOND_VOTER -> runUntil(() -> voters() > 1);
                case HAS_NOTED_THE_FORK ->
                    runUntil(() -> !Forks.lackSecondVoter(metadata().cluster()));
            }
        }
    }

    private void finishGrowing() {
        NEWCOMERS.stream()
                .filter(server -> !cluster.running().contains(server))
                .forEach(server -> cluster.start(server, ALL));
        cluster.runSeconds(20);
        if (cluster.status().groups().getFirst().leader().isEmpty()) {
            MetadataWaits.goOn(cluster);
        }
        cluster.runSeconds(30);
        assertThat(cluster.settle().servers()).hasSize(3);
    }

    private void cutPower() {
        cluster.running().forEach(server -> cluster.machine(server).losePower());
        cluster.marks.clear();
    }

    private void runUntil(BooleanSupplier reached) {
        assertThat(cluster.sim.runUntil(reached, Duration.ofMinutes(1))).isTrue();
    }

    private Topology metadata() {
        return cluster.node("s0").topology();
    }

    private int voters() {
        return cluster.node("s0").groups().stream()
                .filter(group -> group.id() == Topology.METADATA_GROUP)
                .map(Group::status)
                .mapToInt(status -> status.voters().size())
                .sum();
    }
}
