package org.harbinger.index.time;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.harbinger.api.Label;
import org.harbinger.api.PushedReading;
import org.harbinger.api.Query;
import org.harbinger.api.Rows;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Pushes with true times, beside a server whose clock is off by too little for the others to outvote it. */
@Tag("fast")
class PushesUnderSmallErrorsTest {
    private static final Sensor DOCK = Sensor.of("d", TestCluster.KIND, "north", 51.5, -0.12);

    @ParameterizedTest
    @CsvSource({"0", "1", "2"})
    void shouldKeepAReadAgainstAnEarlierPushWhicheverServerIsBehind(int server) {
        TestCluster cluster = new TestCluster(1, 3);
        cluster.await(cluster.registry().put(DOCK));
        cluster.machine(cluster.running().get(server)).clock().jump(Duration.ofMillis(-900));
        cluster.runSeconds(900); // Its time slews by 1 ms a second.
        PushedReading delayed = PushedReading.of(DOCK.id(), 0, cluster.sim.nowMillis() - 1);
        assertThat(cluster.demand(DOCK).rows().label(0)).isEqualTo(Label.VERIFIED_MATCH);

        cluster.await(cluster.registry().push(List.of(delayed), ""));

        assertThat(cluster.await(cluster.registry().get(DOCK.id())).reading().value())
                .isEqualTo(7);
    }

    /** The gateway is as far ahead as the servers were, so it shows nothing. */
    @ParameterizedTest
    @CsvSource({"1, 4", "3, 4", "3, 60"})
    void shouldDoubtAReadAgainstAPushWhileServersKeepTheTimeThatTheirClocksHaveLeft(int servers, int seconds) {
        TestCluster cluster = new TestCluster(1, servers);
        cluster.running().forEach(server -> cluster.machine(server).clock().jump(Duration.ofSeconds(-seconds)));
        cluster.runSeconds(15);
        cluster.await(cluster.registry().put(DOCK));
        assertThat(cluster.demand(DOCK).rows().label(0)).isEqualTo(Label.VERIFIED_MATCH);

        cluster.await(cluster.registry()
                .push(List.of(PushedReading.of("d", 0, cluster.clock("s0").wallMillis())), ""));

        assertThat(cluster.demand(DOCK).rows().label(0)).isEqualTo(Label.UNCHECKED);
    }

    /** The gateways are as far ahead as the servers were. */
    @ParameterizedTest
    @CsvSource({"1, 4", "3, 4", "3, 60"})
    void shouldDoubtAReadAgainstAPushThatIsSavedDuringItAfterTheClocksAreMended(int servers, int seconds) {
        TestCluster cluster = new TestCluster(1, servers);
        cluster.running().forEach(server -> cluster.machine(server).clock().jump(Duration.ofSeconds(-seconds)));
        cluster.runSeconds(15);
        cluster.await(cluster.registry().put(DOCK));
        cluster.replyDelay = Duration.ofMillis(350);
        var _ = cluster.startSearch("s0", TestCluster.verifying(DOCK));
        cluster.sim.runFor(Duration.ofMillis(200));
        assertThat(cluster.transmissions.get(DOCK.id())).hasSize(1);

        cluster.await(cluster.registry()
                .push(List.of(PushedReading.of("d", 0, cluster.clock("s0").wallMillis())), ""));
        cluster.runSeconds(1);

        Query unwaiting = TestCluster.verifying(DOCK).withThresholds(0.9, 0).withWaitMillis(0);
        assertThat(cluster.search("s0", unwaiting).rows().label(0)).isEqualTo(Label.UNCHECKED);
    }

    @Test
    void shouldNotTakeASmallStepBackForTheGreatOneThatCameBeforeTheShardsLeader() {
        TestCluster cluster = new TestCluster(1, 1);
        cluster.machine("s0").clock().jump(Duration.ofSeconds(-30));
        cluster.runSeconds(1_000);
        Sensor unread = DOCK.withDevice("", 0);
        cluster.await(cluster.registry().put(unread));
        cluster.await(cluster.registry()
                .push(List.of(PushedReading.of("d", 25, cluster.clock("s0").wallMillis())), ""));
        cluster.runSeconds(5);

        cluster.machine("s0").clock().jump(Duration.ofSeconds(-3));
        cluster.runSeconds(15);

        assertThat(cluster.demand(unread).rows().ageSeconds(0)).isNotEqualTo(Rows.NO_AGE);
    }

    @Test
    void shouldNotDoSoInAShardThatHasBeenSplitOffSinceTheGreatStep() {
        TestCluster cluster = new TestCluster(1, 1);
        cluster.machine("s0").clock().jump(Duration.ofSeconds(-30));
        cluster.runSeconds(1_000);
        Random random = new Random(1);
        List<Sensor> unread = IntStream.range(0, 120)
                .mapToObj(n -> TestCluster.sensor("d" + n, random).withDevice("", 0))
                .toList();
        cluster.await(cluster.registry().putAll(unread));
        cluster.runSeconds(30);
        cluster.settle();
        long takenMillis = cluster.clock("s0").wallMillis();
        cluster.await(cluster.registry()
                .push(
                        unread.stream()
                                .map(one -> PushedReading.of(one.id(), 25, takenMillis))
                                .toList(),
                        ""));
        cluster.runSeconds(5);

        cluster.machine("s0").clock().jump(Duration.ofSeconds(-3));
        cluster.runSeconds(15);

        assertThat(unread).allMatch(one -> cluster.demand(one).rows().ageSeconds(0) != Rows.NO_AGE);
    }

    /** Its source may share the server's clock. One from long before the step is surely earlier. */
    @ParameterizedTest
    @CsvSource({"2500, true", "20000, false"})
    void shouldDoubtAPushAgainstOneThatASmallStepBackMayHaveDatedEarlier(long earlierMillis, boolean doubted) {
        TestCluster cluster = new TestCluster(1, 1);
        cluster.await(cluster.registry().put(DOCK.withDevice("", 0)));
        long takenMillis = cluster.sim.nowMillis();
        cluster.await(cluster.registry().push(List.of(PushedReading.of("d", 25, takenMillis)), ""));
        cluster.machine(cluster.running().getFirst()).clock().jump(Duration.ofSeconds(-4));
        cluster.sim.runFor(Duration.ofMillis(1_500));

        cluster.await(cluster.registry().push(List.of(PushedReading.of("d", 0, takenMillis - earlierMillis)), ""));

        cluster.runSeconds(10);
        assertThat(cluster.search("s0", TestCluster.verifying(DOCK).withThresholds(0.9, 0))
                        .rows()
                        .label(0))
                .isEqualTo(doubted ? Label.UNCHECKED : Label.PREDICTED_MATCH);
    }

    @ParameterizedTest
    @CsvSource({"4, false", "30, true"})
    void shouldKeepAPushThroughARestartAfterOnlyASmallStepBack(int seconds, boolean undated) {
        TestCluster cluster = new TestCluster(1, 1);
        Sensor unread = DOCK.withDevice("", 0);
        cluster.await(cluster.registry().put(unread));
        cluster.machine("s0").clock().jump(Duration.ofSeconds(-seconds));
        cluster.runSeconds(12);
        cluster.await(cluster.registry().push(List.of(PushedReading.of("d", 25, cluster.sim.nowMillis())), ""));
        cluster.runSeconds(60);

        cluster.machine("s0").crash();
        cluster.start("s0");
        cluster.runSeconds(15);

        assertThat(cluster.demand(unread).rows().ageSeconds(0) == Rows.NO_AGE).isEqualTo(undated);
    }

    @ParameterizedTest
    @CsvSource({"3, false", "30, true"})
    void shouldKeepAPushThroughOnlyASmallStepBack(int seconds, boolean undated) {
        TestCluster cluster = new TestCluster(1, 1);
        Sensor unread = DOCK.withDevice("", 0);
        cluster.await(cluster.registry().put(unread));
        cluster.await(cluster.registry().push(List.of(PushedReading.of("d", 25, cluster.sim.nowMillis())), ""));

        cluster.machine(cluster.running().getFirst()).clock().jump(Duration.ofSeconds(-seconds));
        cluster.runSeconds(15);

        assertThat(cluster.demand(unread).rows().ageSeconds(0) == Rows.NO_AGE).isEqualTo(undated);
    }
}
