package org.harbinger.index.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.harbinger.api.PushedReading;
import org.harbinger.api.Rows;
import org.harbinger.api.Sensor;
import org.harbinger.index.Merges;
import org.harbinger.index.TestCluster;
import org.harbinger.index.shard.wire.Observe;
import org.harbinger.index.shard.wire.Push;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Every sequence of a few pushes with exact times and with spans, repeats included, beside a plain model of which may be the latest. */
class SpanOrdersTest {
    private static final int EXACT = -1;
    private static final List<Sent> TIMES = List.of(
            new Sent(300, EXACT, 0),
            new Sent(500, EXACT, 0),
            new Sent(700, EXACT, 0),
            new Sent(100, 400, 0),
            new Sent(150, 900, 0),
            new Sent(200, 600, 0),
            new Sent(450, 800, 0),
            new Sent(650, 950, 0));

    private record Sent(long from, long until, double value) {
        boolean isExact() {
            return until == EXACT;
        }

        PushedReading of(String id, long startMillis) {
            return PushedReading.of(id, value, startMillis + from).takenUntil(isExact() ? 0 : startMillis + until);
        }
    }

    @Test
    void noSureValueGoesAgainstAPushThatMayBeTheLatest() {
        sequences(4).forEach(SpanOrdersTest::assertHonest);
    }

    @Test
    void aReplicaThatKeepsRestartingReachesTheSameStateAndALaterPushEndsEveryDoubt() {
        for (List<Sent> order : sequences(3)) {
            OneDock steady = new OneDock();
            OneDock restarted = new OneDock();
            for (Sent one : order) {
                push(steady, one);
                push(restarted, one);
                restarted.restart();
            }

            assertThat(ShardImage.capture(restarted.state).get().rows())
                    .as("%s", order)
                    .isEqualTo(ShardImage.capture(steady.state).get().rows());
            push(restarted, new Sent(951, EXACT, 4));
            assertThat(restarted.evidence()).as("%s", order).isEqualTo("4");
        }
    }

    /** Each dock gets a sequence of its own. At version 9 a span counts as an exact push. */
    @ParameterizedTest
    @CsvSource({"1, 10", "2, 10", "3, 9"})
    void everyServerSaysWhatALoneShardDoesThroughFaults(long seed, int version) {
        TestCluster cluster = version == 9 ? TestCluster.upgradedFrom(9, seed, 3) : new TestCluster(seed, 3);
        List<Sensor> docks = cluster.register(120).stream()
                .map(dock -> new Sensor(dock.id(), dock.kind(), "", dock.lat(), dock.lon(), "", 0, 0, false))
                .toList();
        docks.forEach(dock -> cluster.await(cluster.registry().put(dock)));
        cluster.settle();
        cluster.runSeconds(30);
        long startMillis = cluster.sim.nowMillis() / 1_000 * 1_000 - 2_000;
        Random random = new Random(seed);
        List<List<Sent>> orders = new ArrayList<>(sequences(4));
        Collections.shuffle(orders, random);

        for (int step = 0; step < 4; step++) {
            int at = step;
            var pushed = cluster.node("s0")
                    .registry()
                    .push(
                            IntStream.range(0, docks.size())
                                    .mapToObj(n -> orders.get(n)
                                            .get(at)
                                            .of(docks.get(n).id(), startMillis))
                                    .toList(),
                            "");
            cluster.sim.runFor(Duration.ofMillis(random.nextInt(6)));
            cluster.machine("s1").crash();
            cluster.await(pushed);
            cluster.start("s1");
            cluster.settle();
            if (step % 2 == 0) {
                cluster.await(cluster.admin().splitBusiest(1));
            } else if (version > 9) {
                Merges.beginAny(cluster, "s0", random);
            }
            cluster.settle();
        }

        Map<String, String> expected = new HashMap<>();
        for (int n = 0; n < docks.size(); n++) {
            OneDock alone = new OneDock();
            orders.get(n).forEach(one -> push(alone, version > 9 ? one : new Sent(one.from, EXACT, one.value)));
            expected.put(docks.get(n).id(), alone.evidence());
        }
        for (String server : cluster.running()) {
            assertThat(evidenceAt(cluster, server)).isEqualTo(expected);
        }
    }

    private static Map<String, String> evidenceAt(TestCluster cluster, String server) {
        Rows rows = cluster.search(server, TestCluster.everything().withThresholds(0.9, 0))
                .rows();
        return IntStream.range(0, rows.size())
                .boxed()
                .collect(Collectors.toMap(
                        rows::id,
                        row -> Float.isNaN(rows.probability(row)) ? "unchecked" : OneDock.named(rows.value(row))));
    }

    private static void assertHonest(List<Sent> order) {
        OneDock dock = new OneDock();
        order.forEach(one -> push(dock, one));
        if (!dock.evidence().equals("unchecked")) {
            assertThat(mayBeLatest(order))
                    .as("what may be the latest of %s", order)
                    .map(OneDock::named)
                    .containsExactly(dock.evidence());
        }
    }

    private static List<Double> mayBeLatest(List<Sent> sent) {
        long latestStart = sent.stream().mapToLong(Sent::from).max().orElseThrow();
        Optional<Sent> span = sent.stream().filter(one -> !one.isExact()).max(Comparator.comparingLong(Sent::from));
        return Stream.concat(
                        sent.stream().filter(one -> one.from == latestStart),
                        span.filter(one -> one.until >= latestStart).stream())
                .map(Sent::value)
                .distinct()
                .toList();
    }

    private static List<List<Sent>> sequences(int length) {
        if (length == 0) {
            return List.of(List.of());
        }
        List<List<Sent>> all = new ArrayList<>();
        for (List<Sent> start : sequences(length - 1)) {
            for (Sent time : TIMES) {
                for (double value : length == 1 ? List.of(0.0) : List.of(0.0, 9.0)) {
                    if (start.stream().noneMatch(one -> one.from == time.from && one.value != value)) {
                        all.add(Stream.concat(start.stream(), Stream.of(new Sent(time.from, time.until, value)))
                                .toList());
                    }
                }
            }
        }
        return all;
    }

    private static void push(OneDock dock, Sent one) {
        long startMillis = dock.nowMillis / 1_000 * 1_000 + 1_000;
        Push.Builder push = Push.newBuilder()
                .setId("s")
                .setTakenAtMs(startMillis + one.from)
                .setValue(one.value);
        if (!one.isExact()) {
            push.setSpanMs(one.until - one.from);
        }
        Pushes.apply(
                dock.state,
                Observe.newBuilder()
                        .setAtMs(startMillis + 2_000)
                        .addPushes(push)
                        .build());
    }
}
