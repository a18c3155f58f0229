package org.harbinger.index.readings;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.harbinger.api.Gateway;
import org.harbinger.api.Label;
import org.harbinger.api.PushedReading;
import org.harbinger.api.Rows;
import org.harbinger.api.Sensor;
import org.harbinger.cluster.Group;
import org.harbinger.index.IndexNode;
import org.harbinger.index.ShardReplicas;
import org.harbinger.index.TestCluster;
import org.harbinger.index.calls.Precondition;
import org.harbinger.index.calls.RequestArrival;
import org.harbinger.index.calls.RequestArrival.Terms;
import org.harbinger.index.directory.Registry.BulkResult;
import org.harbinger.index.directory.Registry.Registered;
import org.harbinger.index.shard.ShardMachine;
import org.harbinger.index.shard.wire.Command;
import org.harbinger.index.shard.wire.Observe;
import org.harbinger.index.shard.wire.Push;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Pushed readings on a whole cluster. */
class PushedReadingsTest {
    private TestCluster cluster = new TestCluster(1, 3);

    @ParameterizedTest
    @ValueSource(strings = {"", "north", "feed"})
    void aSensorThatOnlyPushesIsNeverContactedAndTurnsUncheckedWhenItFallsSilent(String gateway) {
        cluster.await(cluster.admin().putGateways(List.of(Gateway.pushOnly("feed"))));
        cluster.await(cluster.admin().changeKind(TestCluster.KIND, kind -> kind.withMaxAgeSeconds(60)));
        Sensor dock =
                new Sensor("d", TestCluster.KIND, gateway, 51.5, -0.12, "", 0, gateway.equals("feed") ? 30 : 0, false);
        cluster.await(cluster.registry().put(dock));

        assertThat(push("d", 20).created()).isOne();

        assertThat(label()).isEqualTo(Label.PREDICTED_MATCH);
        assertThat(cluster.demand(dock).rows().label(0)).isEqualTo(Label.UNCHECKED);
        cluster.runSeconds(65);
        assertThat(label()).isEqualTo(Label.UNCHECKED);
        assertThat(cluster.transmissions).isEmpty();
        assertThat(cluster.status().problems()).singleElement().asString().contains(gateway + " have stopped");
        assertThat(cluster.status().stoppedSources()).containsExactly(gateway);

        push("d", 20);
        cluster.runSeconds(2);
        assertThat(cluster.settle().problems()).isEmpty();
    }

    @Test
    void aSourceHasNotStoppedWhileItRestatesOneSensorOrIsPaused() {
        cluster.await(cluster.admin().changeKind(TestCluster.KIND, kind -> kind.withMaxAgeSeconds(60)));
        for (String id : List.of("dead", "quiet")) {
            cluster.await(cluster.registry().put(dock(id, 51.5)));
            push(id, 20);
        }
        PushedReading old = PushedReading.of("quiet", 20, cluster.sim.nowMillis());
        cluster.runSeconds(65);

        cluster.await(cluster.registry().push(List.of(old.asOf(cluster.sim.nowMillis())), ""));
        cluster.runSeconds(2);
        assertThat(cluster.status().stoppedSources()).isEmpty();
        cluster.runSeconds(65);
        assertThat(cluster.status().stoppedSources()).containsExactly("north");
        cluster.await(cluster.admin().putGateways(List.of(new Gateway("north", "", 0, true))));
        cluster.runSeconds(2);
        assertThat(cluster.status().stoppedSources()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"s0", "s1", "s2"})
    void aPushThatAPausedServerHeldDoesNotReplaceANewerOne(String holder) {
        cluster.await(cluster.registry().put(dock("d", 51.5)));
        IndexNode other = cluster.node(holder.equals("s0") ? "s1" : "s0");

        // Each round stops the server at a later step of its push.
        for (int micros = 0; micros <= 1_000; micros += 100) {
            cluster.settle();
            var _ = cluster.node(holder)
                    .registry()
                    .push(List.of(PushedReading.of("d", 3, cluster.sim.nowMillis())), "");
            cluster.sim.runFor(Duration.ofNanos(1_000L * micros));
            cluster.machine(holder).pauseAtNextSend();
            cluster.runSeconds(20);
            PushedReading newer = PushedReading.of("d", 9, cluster.sim.nowMillis());
            assertThat(cluster.await(other.registry().push(List.of(newer), "")).created())
                    .isOne();

            cluster.machine(holder).resume();
            cluster.runSeconds(5);

            assertThat(cluster.await(other.registry().get("d")).reading().value())
                    .isEqualTo(9);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {-300, 0, 300})
    void anEntryThatWasHeldUpReplacesNoNewerPushAsTheLeadersClockLeaps(int leapSeconds) {
        cluster.await(cluster.registry().put(dock("d", 51.5)));
        cluster.settle();
        long sentMillis = cluster.sim.nowMillis();
        Observe.Builder held = Observe.newBuilder()
                .setAtMs(sentMillis)
                .addPushes(Push.newBuilder().setId("d").setValue(3).setTakenAtMs(sentMillis));
        cluster.runSeconds(20);
        push("d", 9);
        String leader = shard("s0").leader();

        cluster.machine(leader).clock().jump(Duration.ofSeconds(leapSeconds));
        var _ = shard(leader)
                .propose(Command.newBuilder().setObserve(held).build().toByteString());
        cluster.runSeconds(5);

        assertThat(cluster.await(cluster.registry().get("d")).reading().value()).isEqualTo(9);
    }

    @Test
    void aPushThatMeetsALeaderUnsureOfTheTimeIsSavedOnceItIsSure() {
        cluster.await(cluster.registry().put(dock("d", 51.5)));

        // Each round makes the clock leap at a later step of the push.
        for (int round = 0; round < 20; round++) {
            cluster.settle();
            cluster.runSeconds(5);
            String leader = shard("s0").leader();
            IndexNode other = cluster.node(leader.equals("s0") ? "s1" : "s0");
            var pushed = other.registry().push(List.of(PushedReading.of("d", round, cluster.sim.nowMillis())), "");
            cluster.sim.runFor(Duration.ofNanos(100_000L * round));
            cluster.machine(leader).clock().jump(Duration.ofSeconds(round % 2 == 0 ? -300 : 300));

            assertThat(cluster.await(pushed).created()).isOne();
            assertThat(cluster.await(other.registry().get("d")).reading().value())
                    .isEqualTo(round);
        }
    }

    @Test
    void eachBadRowIsRefusedAndTheRestAreSaved() {
        cluster.await(cluster.registry().put(dock("d", 51.5)));
        cluster.await(cluster.registry().put(Sensor.of("theirs", TestCluster.KIND, "south", 51.5, -0.12)));
        long nowMillis = cluster.sim.nowMillis();

        BulkResult result = cluster.await(cluster.registry()
                .push(
                        List.of(
                                PushedReading.of("d", 3, nowMillis + 6_000),
                                PushedReading.of("d", 3, 0),
                                PushedReading.of("nobody", 3, nowMillis),
                                PushedReading.of("theirs", 3, nowMillis),
                                PushedReading.of("d", 255, nowMillis),
                                PushedReading.of("d", 2.5, nowMillis),
                                PushedReading.of("d", 3, nowMillis),
                                PushedReading.of("d", 3, nowMillis),
                                PushedReading.of("d", 4, nowMillis)),
                        "north"));

        assertThat(result.refused())
                .extracting(row -> row.index() + " " + row.refusal().parameter())
                .containsExactly("0 taken_at", "1 taken_at", "2 id", "3 id", "4 value", "5 value", "8 taken_at");
        assertThat(List.of(result.created(), result.unchanged())).containsOnly(1);
        assertThat(cluster.await(cluster.registry().get("d")).reading().value()).isEqualTo(3);
    }

    @Test
    void aNewerLineThatIsRefusedLeavesItsSensorUnchecked() {
        cluster.await(cluster.registry().put(dock("d", 51.5)));
        List<LongFunction<PushedReading>> refused = List.of(
                millis -> PushedReading.of("d", 255, millis),
                millis -> new PushedReading("d", 1, millis, true),
                millis -> PushedReading.of("d", 0, millis + 3_600_000),
                millis -> PushedReading.outOfService("d", millis + 3_600_000),
                millis -> PushedReading.of("d", 0, millis).asOf(millis + 3_600_000));
        for (LongFunction<PushedReading> line : refused) {
            cluster.runSeconds(2);
            long millis = cluster.sim.nowMillis();
            cluster.await(cluster.registry().push(List.of(PushedReading.of("d", 20, millis - 1_000)), ""));
            assertThat(cluster.await(cluster.registry().push(List.of(line.apply(millis)), "south"))
                            .refused())
                    .as("by another gateway's key")
                    .hasSize(1);
            assertThat(cluster.search("s0", TestCluster.everything()).rows().probability(0))
                    .isNotNaN();

            BulkResult result = cluster.await(cluster.registry().push(List.of(line.apply(millis)), ""));

            assertThat(result.refused()).hasSize(1);
            assertThat(cluster.search("s0", TestCluster.everything()).rows().probability(0))
                    .as("%s", line.apply(millis))
                    .isNaN();
        }
    }

    @Test
    void butOneThatIsRegisteredAsOutOfServiceStaysRejected() {
        cluster.await(cluster.registry()
                .put(new Sensor("d", TestCluster.KIND, "north", 51.5, -0.12, "", 0, 0, false, true, false, Map.of())));
        long millis = cluster.sim.nowMillis();

        cluster.await(cluster.registry()
                .push(List.of(PushedReading.of("d", 20, millis - 1_000), PushedReading.of("d", 255, millis)), ""));

        assertThat(cluster.search("s0", TestCluster.everything()).rows().label(0))
                .isEqualTo(Label.REJECTED);
    }

    @Test
    void aSensorThatPushesAllTheTimeCanStillBeVerifiedAndItsContactsListed() {
        Sensor dock = Sensor.of("d", TestCluster.KIND, "north", 51.5, -0.12);
        cluster.await(cluster.registry().put(dock));
        cluster.settle();
        push("d", 7);
        var _ = cluster.queryLoop("s0").repeat(30_000_000, () -> {
            var _ = cluster.registry().push(List.of(PushedReading.of("d", 7, cluster.sim.nowMillis())), "");
        });
        cluster.runSeconds(7);

        for (int probe = 0; probe < 2; probe++) {
            Rows rows = cluster.demand(dock).rows();

            assertThat(rows.label(0)).isEqualTo(Label.VERIFIED_MATCH);
            assertThat(rows.seq(0))
                    .isEqualTo(cluster.transmissions.get("d").getLast().seq());
            cluster.runSeconds(7);
            assertThat(cluster.search("s1", TestCluster.everything()).rows().seq(0))
                    .isGreaterThan(rows.seq(0));
        }
        var history = cluster.await(cluster.node()
                .audit()
                .pastHour("d", cluster.await(cluster.registry().charges("d"))));
        assertThat(history.contacts()).hasSameSizeAs(cluster.transmissions.get("d"));
        assertThat(history.complete()).isTrue();
        assertThat(history.armed()).isFalse();
    }

    @Test
    void requestsThatComeTogetherShareEntriesAndKeepTheirOwnResults() {
        List<Sensor> sensors =
                IntStream.range(0, 40).mapToObj(n -> dock("d" + n, 51.5)).toList();
        cluster.await(cluster.registry().putAll(sensors));
        cluster.settle();
        long nowMillis = cluster.sim.nowMillis();
        long bytesBefore = cluster.sim.network().bytesSent();
        cluster.await(cluster.registry().push(List.of(PushedReading.of("d0", 1, nowMillis - 1)), ""));
        long bytesOfOne = cluster.sim.network().bytesSent() - bytesBefore;

        List<CompletableFuture<BulkResult>> results = IntStream.range(0, 80)
                .mapToObj(n -> cluster.registry().push(List.of(PushedReading.of("d" + n, 2, nowMillis)), ""))
                .toList();

        for (int n = 0; n < results.size(); n++) {
            BulkResult result = cluster.await(results.get(n));
            assertThat(List.of(result.created(), result.refused().size()))
                    .containsExactly(n < 40 ? 1 : 0, n < 40 ? 0 : 1);
        }
        assertThat(cluster.sim.network().bytesSent() - bytesBefore).isLessThan(20 * bytesOfOne);
    }

    @Test
    void numbersGoOnRisingAfterARemoval() {
        cluster.await(cluster.registry().put(dock("d", 51.5)));
        IntStream.range(0, 3).forEach(value -> push("d", value));
        cluster.await(cluster.registry().delete("d"));
        cluster.await(cluster.registry().put(dock("d", 51.5)));

        push("d", 9);

        assertThat(cluster.await(cluster.registry().get("d")).reading().seq()).isEqualTo(4);
    }

    /** Sensors keep arriving, so shards split. Others are nudged across the first boundary, which keeps their readings. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void whatIsAcknowledgedOutlastsSplitsMovesAndPowerCuts(long seed) {
        cluster = new TestCluster(seed, 3);
        Random random = new Random(seed);
        List<Sensor> sensors = new ArrayList<>();
        Map<String, PushedReading> newest = new HashMap<>();
        Map<String, Long> seen = new HashMap<>();
        List<PushedReading> earlier = List.of();
        for (int round = 0; round < 12; round++) {
            List<Sensor> added = IntStream.range(sensors.size(), sensors.size() + 12)
                    .mapToObj(n -> dock("d" + n, 51.5 + random.nextDouble(0.00008)))
                    .toList();
            cluster.await(cluster.registry().putAll(added));
            sensors.addAll(added);
            List<PushedReading> readings = sensors.stream()
                    .map(sensor -> PushedReading.of(sensor.id(), random.nextInt(20), cluster.sim.nowMillis()))
                    .toList();
            String victim = "s" + round % 3;
            IndexNode survivor = cluster.node("s" + (round + 1) % 3);

            // Without a ticket, a write that closely follows another may be refused while the metadata leader changes.
            String ticket = cluster.await(survivor.registry().tickets(1)).getFirst();
            Sensor mover = dock("d" + random.nextInt(sensors.size()), 51.5 + random.nextDouble(0.00008));
            CompletableFuture<?> moved = new RequestArrival(
                            survivor.clock(), 0, null, new Terms(ticket, 1, Precondition.NONE))
                    .during(() -> survivor.registry().put(mover));
            CompletableFuture<BulkResult> pushed = survivor.registry().push(readings, "");
            CompletableFuture<BulkResult> repeated = survivor.registry().push(earlier, "");
            cluster.sim.runFor(Duration.ofMillis(random.nextInt(30)));
            cluster.machine(victim).losePower();

            assertThat(cluster.await(pushed).refused()).isEmpty();
            assertThat(cluster.await(repeated).created()).isZero();
            cluster.await(moved);
            readings.forEach(reading -> newest.put(reading.id(), reading));
            earlier = readings;
            for (Registered held : cluster.listAll()) {
                PushedReading expected = newest.get(held.sensor().id());
                assertThat(held.reading().value()).isEqualTo(expected.value());
                // Its date is capped by its arrival, and the servers' agreed time may be a moment behind the test's.
                assertThat(expected.takenAtMillis() - held.reading().takenAtMillis())
                        .isBetween(0L, 2L);
                assertThat(held.reading().seq()).isEqualTo(seen.merge(expected.id(), 1L, Long::sum));
            }
            cluster.start(victim);
            cluster.settle();
        }
        assertThat(cluster.node().topology().shardsOf(TestCluster.KIND)).hasSizeGreaterThan(1);
    }

    @Test
    void onlyAKindWithTwoStatesTakesABoolean() {
        cluster.await(cluster.registry().put(dock("d", 51.5)));
        cluster.await(cluster.registry().put(new Sensor("bay", "parking-bay", "north", 51.5, -0.12, "", 0, 0, false)));
        cluster.runSeconds(1);
        long now = cluster.sim.nowMillis();

        BulkResult result = cluster.await(cluster.registry()
                .push(List.of(new PushedReading("d", 0, now, true), new PushedReading("bay", 1, now, true)), ""));

        assertThat(result.created()).isOne();
        assertThat(result.refused()).hasSize(1);
        assertThat(cluster.await(cluster.registry().get("bay")).reading().value())
                .isEqualTo(1);
    }

    private static Sensor dock(String id, double lat) {
        return new Sensor(id, TestCluster.KIND, "north", lat, -0.12, "", 0, 0, false);
    }

    private BulkResult push(String id, double value) {
        cluster.runSeconds(1);
        return cluster.await(
                cluster.registry().push(List.of(PushedReading.of(id, value, cluster.sim.nowMillis())), ""));
    }

    private Group shard(String server) {
        return ShardReplicas.groups(cluster, server).stream()
                .filter(group -> group.machine() instanceof ShardMachine shard
                        && shard.info().getSensors() > 0)
                .findFirst()
                .orElseThrow();
    }

    private Label label() {
        return cluster.search("s1", TestCluster.everything()).rows().label(0);
    }
}
