package org.harbinger.index.writes;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.harbinger.api.Family;
import org.harbinger.api.Gateway;
import org.harbinger.api.Kind;
import org.harbinger.api.Refusal;
import org.harbinger.api.Sensor;
import org.harbinger.core.forecast.model.History;
import org.harbinger.index.IndexNode;
import org.harbinger.index.KindModels;
import org.harbinger.index.TestCluster;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.calls.WriteOrder;
import org.harbinger.index.directory.Registry.ModelUpload;
import org.harbinger.index.directory.Registry.Registered;
import org.harbinger.index.metadata.ApiKey;
import org.harbinger.index.metadata.Settings;
import org.harbinger.index.metadata.Topology;
import org.harbinger.sim.Machine;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A client leaves writes on a server that pauses or is cut off. It hangs up on some, and a proxy keeps the connections of
 * the others open. Then it writes to the same things elsewhere, and repeats each write until it is acknowledged. Once all
 * is quiet, each thing must be as that last write left it. Values are few, so that many writes change nothing.
 */
class RandomWritesTest {
    private static final int SERVERS = 5;
    private static final int ROUNDS = 25;
    private static final List<ByteString> KIND_MODELS = List.of(KindModels.of(1), KindModels.of(2));
    static final ByteString MODEL =
            ByteString.copyFrom(KindModels.fitter(1).fitSensor(new History(new long[0], new double[0], 1, 0)));

    /** Gives, once acknowledged, the state that it promises. */
    private interface Write extends Function<IndexNode, CompletableFuture<?>> {}

    private record Thing(String name, Supplier<Write> anyWrite, Supplier<Object> state) {}

    private TestCluster cluster;
    private Random random;
    private List<Sensor> others;
    private int secrets;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void shouldKeepEveryLastAcknowledgedState(long seed) {
        cluster = new TestCluster(seed, SERVERS);
        random = new Random(seed);
        others = cluster.register(120);
        cluster.settle();
        List<Thing> things = things();
        Map<Thing, Object> promised = new HashMap<>();
        List<CompletableFuture<?>> heldOpen = new ArrayList<>();

        for (int round = 0; round < ROUNDS; round++) {
            Machine victim = cluster.machine("s" + random.nextInt(SERVERS));
            List<Thing> chosen =
                    things.stream().filter(_ -> random.nextBoolean()).toList();
            Map<Thing, Write> abandoned = abandon(chosen, victim, heldOpen);
            for (Thing thing : chosen) {
                Write last = random.nextInt(4) == 0 ? abandoned.get(thing) : thing.anyWrite.get();
                promised.put(thing, repeatUntilAcknowledged(last, victim));
            }
            victim.resume();
            cluster.sim.network().heal();
            cluster.await(Futures.each(heldOpen, write -> write.handle((_, _) -> 0)));
            cluster.runSeconds(10);

            for (Thing thing : things) {
                if (promised.containsKey(thing)) {
                    assertThat(thing.state.get())
                            .as("%s after round %d of %s", thing.name, round, cluster.sim)
                            .isEqualTo(promised.get(thing));
                }
            }
        }
        assertThat(heldOpen).as("late writes that were refused").anyMatch(CompletableFuture::isCompletedExceptionally);
        assertThat(TestCluster.ids(cluster.search("s0", TestCluster.everything())))
                .containsExactlyInAnyOrderElementsOf(
                        cluster.listAll().stream().map(one -> one.sensor().id()).toList());
    }

    /** Sends a write for each thing to the victim, which fails at some step of them. */
    private Map<Thing, Write> abandon(List<Thing> things, Machine victim, List<CompletableFuture<?>> heldOpen) {
        Map<Thing, Write> writes = new HashMap<>();
        List<CompletableFuture<?>> sent = new ArrayList<>();
        for (Thing thing : things) {
            Write write = thing.anyWrite.get();
            writes.put(thing, write);
            sent.add(write.apply(cluster.node(victim.name())));
        }
        cluster.sim.runFor(Duration.ofNanos(random.nextBoolean() ? 0 : random.nextInt(12_000_000)));
        switch (random.nextInt(3)) {
            case 0 -> victim.pause();
            case 1 -> victim.pauseAtNextSend();
            default -> cluster.sim.network().isolate(victim);
        }
        cluster.sim.runFor(Duration.ofMillis(WriteOrder.SIMULTANEOUS_MILLIS + 5 + random.nextInt(2) * 2_000L));
        for (CompletableFuture<?> write : sent) {
            if (random.nextBoolean()) {
                write.cancel(false);
            } else {
                heldOpen.add(write);
            }
        }
        return writes;
    }

    private Object repeatUntilAcknowledged(Write write, Machine avoided) {
        List<String> servers = cluster.running().stream()
                .filter(name -> !name.equals(avoided.name()))
                .toList();
        for (int tries = 1; ; tries++) {
            CompletableFuture<?> result = write.apply(cluster.node(servers.get(random.nextInt(servers.size()))));
            if (cluster.await(result.handle((_, failure) -> failure == null))) {
                return result.join();
            }
            assertThat(cluster.refusal(result).code()).isEqualTo(Refusal.Code.UNAVAILABLE);
            assertThat(tries).as("tries in %s", cluster.sim).isLessThan(10);
            cluster.runSeconds(1);
        }
    }

    private List<Thing> things() {
        return List.of(
                sensor("a"),
                sensor("b"),
                new Thing(
                        "a pause",
                        this::anyPause,
                        () -> registered("d1").orElseThrow().sensor()),
                new Thing(
                        "a model",
                        () -> RandomWritesTest::uploadModel,
                        () -> registered("d2").orElseThrow().modelVersion()),
                new Thing(
                        "the kind's model",
                        this::anyKindModel,
                        () -> cluster.await(cluster.registry().kindModel(TestCluster.KIND))),
                new Thing(
                        "a gateway",
                        this::anyGateway,
                        () -> Optional.ofNullable(metadata().gateway("spare"))),
                new Thing(
                        "a kind",
                        this::anyKind,
                        () -> Optional.ofNullable(metadata().kind("noise"))),
                new Thing(
                        "a key",
                        this::anyKey,
                        () -> Optional.ofNullable(metadata().key("app"))),
                new Thing("the settings", this::anySettings, () -> metadata().settings()));
    }

    private Thing sensor(String id) {
        return new Thing(
                "sensor " + id, () -> anySensor(id), () -> registered(id).map(Registered::sensor));
    }

    private Write anySensor(String id) {
        Sensor sensor = random.nextBoolean()
                ? Sensor.of(id, TestCluster.KIND, "north", 51.46, -0.19)
                : new Sensor(
                        id,
                        TestCluster.KIND,
                        "south",
                        51.54,
                        -0.06,
                        "Quay",
                        20,
                        6,
                        true,
                        true,
                        false,
                        Map.of("a", "b"));
        return switch (random.nextInt(3)) {
            case 0 -> node -> promising(node.registry().put(sensor), Optional.of(sensor));
            case 1 -> node -> promising(node.registry().putAll(List.of(sensor)), Optional.of(sensor));
            default -> node -> promising(node.registry().delete(id), Optional.empty());
        };
    }

    private Write anyPause() {
        boolean paused = random.nextBoolean();
        Function<Sensor, Sensor> change = old -> new Sensor(
                old.id(),
                old.kind(),
                old.gateway(),
                old.lat(),
                old.lon(),
                old.name(),
                old.capacity(),
                old.readsPerHour(),
                paused,
                old.outOfService(),
                old.reports(),
                old.attributes());
        Sensor changed = change.apply(others.get(1));
        return node -> promising(node.registry().change("d1", change::apply), changed);
    }

    /** Every upload that is saved raises the version. */
    private static CompletableFuture<?> uploadModel(IndexNode node) {
        return promising(node.registry().putModel(new ModelUpload("d2", MODEL)), saved -> saved.version());
    }

    private Write anyKindModel() {
        ByteString model = KIND_MODELS.get(random.nextInt(2));
        return node -> promising(node.registry().putKindModel(TestCluster.KIND, model), model);
    }

    private Write anyGateway() {
        Gateway gateway = new Gateway("spare", "spare:1", 10 + random.nextInt(2), true);
        return random.nextBoolean()
                ? node -> promising(node.admin().putGateways(List.of(gateway)), Optional.of(gateway))
                : node -> promising(node.admin().deleteGateway("spare"), Optional.empty());
    }

    private Write anyKind() {
        Kind kind = new Kind("noise", "dB", Family.CONTINUOUS, 0, 140 + random.nextInt(2));
        return random.nextBoolean()
                ? node -> promising(node.admin().putKind(kind), Optional.of(kind))
                : node -> promising(node.admin().deleteKind("noise"), Optional.empty());
    }

    /** A put keeps the secret or makes a new one. One that had ended would be refused however the writes were ordered. */
    private Write anyKey() {
        boolean keepsSecret = random.nextInt(2) == 0;
        return random.nextBoolean()
                ? node -> putKey(node, keepsSecret)
                : node -> promising(node.admin().deleteKey("app"), Optional.empty());
    }

    /** A put of a new secret promises the one that was sent, whatever its reply says. */
    private CompletableFuture<?> putKey(IndexNode node, boolean keepsSecret) {
        ApiKey fresh = new ApiKey("app", "hash" + secrets++, 10);
        return keepsSecret
                ? promising(node.admin().changeKey("app", false, old -> old.orElse(fresh)), key -> Optional.of(key))
                : promising(node.admin().putKey(fresh), Optional.of(fresh));
    }

    private Write anySettings() {
        Settings settings = Settings.DEFAULT.withShardSensors(TestCluster.SHARD_SENSORS + random.nextInt(2));
        return node -> promising(node.admin().changeSettings(_ -> settings), settings);
    }

    private static <T> CompletableFuture<?> promising(CompletableFuture<T> write, Object state) {
        return promising(write, _ -> state);
    }

    /** Cancelling the result cancels the write, as hanging up does. */
    private static <T> CompletableFuture<?> promising(CompletableFuture<T> write, Function<T, Object> state) {
        CompletableFuture<Object> result = write.thenApply(state);
        result.whenComplete((_, _) -> write.cancel(false));
        return result;
    }

    private Optional<Registered> registered(String id) {
        return cluster.await(cluster.registry().getAll(List.of(id), false)).stream()
                .findAny();
    }

    private Topology metadata() {
        return cluster.await(cluster.admin().currentTopology());
    }
}
