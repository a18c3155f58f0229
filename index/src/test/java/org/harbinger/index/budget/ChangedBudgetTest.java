package org.harbinger.index.budget;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.harbinger.api.Query;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.harbinger.index.TestCluster.Transmission;
import org.harbinger.index.directory.BackedUp;
import org.harbinger.protocol.Radio.Reply;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A dock that an app wants read all the time gets a lower budget or another gateway. */
class ChangedBudgetTest {
    private static final long HOUR_NANOS = Duration.ofHours(1).toNanos();

    private TestCluster cluster = new TestCluster(5, 3);

    /** Its bucket is full until that probe, so it has all its saved reads to lose. */
    @ParameterizedTest
    @CsvSource({"1, false", "4, false", "15, false", "1, true", "4, true"})
    void shouldKeepABudgetThatIsLoweredWhileAProbeIsOnItsWay(int budget, boolean removedFirst) {
        Sensor dock = dock("north", 30);
        cluster.replyDelay = Duration.ofSeconds(2);
        put(dock);
        cluster.settle();
        var _ = cluster.startSearch("s0", TestCluster.verifying(dock));
        assertThat(cluster.sim.runUntil(() -> cluster.transmissions.containsKey("d"), Duration.ofSeconds(5)))
                .isTrue();

        if (removedFirst) {
            cluster.await(cluster.registry().delete("d"));
        }
        put(dock("north", budget));
        demandFor(2 * 3_600);

        assertThat(mostInAnHour()).isEqualTo(budget);
    }

    /** Probes that are lost cost as much as those that are answered, and the retries must not pass the budget either. */
    @ParameterizedTest
    @CsvSource({"1, false", "6, false", "11, true", "29, true"})
    void shouldKeepALoweredBudgetOnALossyRadioAndInAnotherShard(int budget, boolean changesKind) {
        put(dock("north", 30));
        cluster.settle();
        demandFor(10);
        Sensor lowered = new Sensor(
                "d", changesKind ? "air-monitor" : TestCluster.KIND, "north", 51.5, -0.12, "", 0, budget, false);
        put(lowered);
        cluster.transmissions.get("d").clear();

        for (int step = 0; step < 2 * 360; step++) {
            cluster.reply = cluster.transmissions.get("d").size() % 4 == 1 ? Reply.NONE : Reply.fresh(7);
            cluster.demand(lowered);
            cluster.runSeconds(10);
        }

        assertThat(mostInAnHour()).isBetween(Math.max(1, budget - 3), budget);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldKeepTheBudgetAndTheNumbersThroughChangesOfGateway(boolean serversRestart) {
        for (int change = 0; change < 12; change++) {
            put(dock(TestCluster.GATEWAYS.get(change % 2), 30));
            for (String server : serversRestart ? cluster.running() : List.<String>of()) {
                cluster.machine(server).crash();
                cluster.start(server);
                cluster.settle();
            }
            demandFor(400);
        }

        assertThat(mostInAnHour()).isBetween(27, 30);
        assertThat(cluster.transmissions.get("d"))
                .map(Transmission::seq)
                .isSorted()
                .doesNotHaveDuplicates();
    }

    /**
     * Docks with every budget from 1 to 29 spend what they have, and their cluster is then replaced from a backup, which may
     * lack all but their registrations. Every contact from the lowering on counts, and each dock misses some.
     */
    @ParameterizedTest
    @CsvSource({"false, 0", "true, 0", "true, 300"})
    void shouldKeepLoweredBudgetsThroughARestore(boolean wholeBackup, int backupAfterSeconds) {
        cluster = new TestCluster(5, 1);
        List<Sensor> lowered =
                IntStream.range(1, 30).mapToObj(n -> numbered(n, n)).toList();
        cluster.await(cluster.registry()
                .putAll(IntStream.range(1, 30).mapToObj(n -> numbered(n, 30)).toList()));
        cluster.settle();
        cluster.await(cluster.registry().putAll(lowered));
        cluster.transmissions.clear();
        verifyAllFor(30 + backupAfterSeconds);
        assertThat(cluster.transmissions).hasSameSizeAs(lowered);

        NewCluster.restore(
                cluster,
                cluster.listAll().stream()
                        .map(one -> wholeBackup
                                ? new BackedUp(
                                        one.sensor(),
                                        one.reading(),
                                        0,
                                        false,
                                        one.model(),
                                        false,
                                        one.liabilities(),
                                        one.stay())
                                : new BackedUp(one.sensor(), null, 0, false, ByteString.EMPTY))
                        .toList());
        long restoredNanos = cluster.sim.nowNanos();
        verifyAllFor(3 * 3_600); // A spent ledger of one read an hour is closed for over two.

        assertThat(lowered).allSatisfy(dock -> {
            List<Transmission> sent = cluster.transmissions.get(dock.id());
            assertThat(mostInAnHour(sent)).as(dock.id()).isLessThanOrEqualTo(dock.readsPerHour());
            assertThat(sent.getLast().nanos()).as(dock.id()).isGreaterThan(restoredNanos);
        });
    }

    /** Their buckets are full when they are lowered, and a gateway that is cut off lets them refill. */
    @ParameterizedTest
    @CsvSource({"bike-dock, 0", "bike-dock, 45", "air-monitor, 0"})
    void shouldKeepEveryLoweredBudgetThroughAMoveOrAnOutage(String laterKind, int cutOffMinutes) {
        cluster = new TestCluster(5, 1);
        cluster.await(cluster.registry()
                .putAll(IntStream.rangeClosed(1, 30)
                        .mapToObj(n -> numbered(n, 30))
                        .toList()));
        cluster.settle();
        verifyAllFor(30);
        cluster.runSeconds(1_300);
        List<Sensor> lowered = IntStream.rangeClosed(1, 30)
                .mapToObj(n -> numbered(laterKind, n, n))
                .toList();
        if (cutOffMinutes > 0) {
            cluster.sim.network().isolate(cluster.gateway("north"));
            cluster.sim.after(Duration.ofMinutes(cutOffMinutes), cluster.sim.network()::heal);
        }

        cluster.await(cluster.registry().putAll(lowered));
        cluster.transmissions.clear();
        verifyAllFor(2 * 3_600, laterKind);

        assertThat(lowered)
                .allSatisfy(dock -> assertThat(mostInAnHour(cluster.transmissions.get(dock.id())))
                        .as(dock.id())
                        .isBetween(1, dock.readsPerHour()));
    }

    private void verifyAllFor(int seconds) {
        verifyAllFor(seconds, TestCluster.KIND);
    }

    private void verifyAllFor(int seconds, String kind) {
        Query near = TestCluster.nearby();
        for (int step = 0; step < seconds / 30; step++) {
            cluster.reply = step % 4 == 1 ? Reply.NONE : Reply.fresh(7);
            cluster.search(
                    "s0",
                    Query.of(kind, near.area(), near.range(), near.mode())
                            .withThresholds(1, 0)
                            .withWaitMillis(500));
            cluster.runSeconds(30);
        }
    }

    private static Sensor numbered(int number, int readsPerHour) {
        return numbered(TestCluster.KIND, number, readsPerHour);
    }

    private static Sensor numbered(String kind, int number, int readsPerHour) {
        return new Sensor("d" + number, kind, "north", 51.5 + number * 1e-5, -0.12, "", 0, readsPerHour, false);
    }

    private int mostInAnHour() {
        return mostInAnHour(cluster.transmissions.get("d"));
    }

    private static int mostInAnHour(List<Transmission> sent) {
        return sent.stream()
                .mapToInt(first -> (int) sent.stream()
                        .filter(one -> first.nanos() <= one.nanos() && one.nanos() <= first.nanos() + HOUR_NANOS)
                        .count())
                .max()
                .orElseThrow();
    }

    private void demandFor(int seconds) {
        for (int second = 0; second < seconds; second += 10) {
            cluster.demand(dock("north", 30));
            cluster.runSeconds(10);
        }
    }

    private void put(Sensor sensor) {
        cluster.await(cluster.registry().put(sensor));
    }

    private static Sensor dock(String gateway, int readsPerHour) {
        return new Sensor("d", TestCluster.KIND, gateway, 51.5, -0.12, "", 0, readsPerHour, false);
    }
}
