package org.harbinger.index.writes;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.harbinger.api.Family;
import org.harbinger.api.Gateway;
import org.harbinger.api.Kind;
import org.harbinger.api.Refusal;
import org.harbinger.api.Refusal.Code;
import org.harbinger.api.Sensor;
import org.harbinger.index.IndexNode;
import org.harbinger.index.KindModels;
import org.harbinger.index.TestCluster;
import org.harbinger.index.calls.Precondition;
import org.harbinger.index.calls.RequestArrival;
import org.harbinger.index.calls.RequestArrival.Terms;
import org.harbinger.index.calls.Ticket;
import org.harbinger.index.directory.Registry;
import org.harbinger.index.directory.Registry.ModelUpload;
import org.harbinger.index.metadata.ApiKey;
import org.harbinger.index.metadata.Topology;
import org.harbinger.knownbugs.KnownBug;
import org.harbinger.sim.Machine;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes that carry tickets, and that reach a server in any order. */
class TicketsTest {
    private static final Sensor DOCK = Sensor.of("dock", TestCluster.KIND, "north", 51.46, -0.19);
    private static final Sensor MOVED = Sensor.of("dock", TestCluster.KIND, "south", 51.54, -0.06);
    private static final Kind NOISE = new Kind("noise", "dB", Family.CONTINUOUS, 0, 140);

    interface Write extends Function<IndexNode, CompletableFuture<?>> {}

    record Pair(Write held, Write later) {}

    private final TestCluster cluster = new TestCluster(1, 3);

    static Stream<Pair> pairs() {
        Gateway spare = new Gateway("spare", "spare:1", 10, true);
        return Stream.of(
                new Pair(
                        node -> node.registry().delete("dock"),
                        node -> node.registry().put(DOCK)),
                new Pair(
                        node -> node.registry().put(MOVED),
                        node -> node.registry().putAll(List.of(DOCK))),
                new Pair(
                        node -> node.registry().change("dock", old -> TestCluster.named(old, "changed")),
                        node -> node.registry().put(DOCK)),
                new Pair(
                        node -> node.registry().put(Sensor.of("new", TestCluster.KIND, "north", 1, 1)),
                        node -> node.registry().delete("new")),
                new Pair(
                        node -> node.registry().putModel(new ModelUpload("dock", RandomWritesTest.MODEL)),
                        node -> node.registry().put(DOCK)),
                new Pair(
                        node -> node.registry().putKindModel(TestCluster.KIND, KindModels.of(1)),
                        node -> node.registry().putKindModel(TestCluster.KIND, KindModels.of(2))),
                new Pair(
                        node -> node.admin().putGateways(List.of(spare)),
                        node -> node.admin().deleteGateway("spare")),
                new Pair(
                        node -> node.admin().deleteKind("noise"),
                        node -> node.admin().putKind(NOISE)),
                new Pair(
                        node -> node.admin().putKey(new ApiKey("app", "hash of app", 1)),
                        node -> node.admin().deleteKey("app")),
                new Pair(
                        node -> node.admin().changeSettings(old -> old.withShardSensors(99)),
                        node -> node.admin().changeSettings(old -> old)),
                new Pair(
                        node -> node.admin().markRestore(true, "b"),
                        node -> node.admin().markRestore(false, "b")),
                new Pair(
                        node -> node.admin().endRestore("b", 0, 0),
                        node -> node.admin().markRestore(true, "b")));
    }

    @ParameterizedTest
    @MethodSource("pairs")
    void shouldNotLetAHeldWriteUndoALaterOneAcrossAChangeOfLeaderAndARestart(Pair pair) {
        cluster.await(cluster.registry().put(DOCK));
        cluster.settle();
        String held = ticket();
        String leader = metadataLeader();
        cluster.machine(leader).crash();
        cluster.await(send(ticket(), 2, pair.later));
        cluster.running().forEach(server -> cluster.machine(server).losePower());
        List.of("s0", "s1", "s2").forEach(cluster::start);
        cluster.runSeconds(30);
        List<Object> saved = everything();

        Refusal refusal = cluster.refusal(send(held, 1, pair.held));

        assertThat(refusal.code()).isEqualTo(Code.CONFLICT);
        assertThat(refusal.parameter()).isEqualTo(Ticket.HEADER);
        assertThat(everything()).isEqualTo(saved);
    }

    @Test
    @KnownBug(
            value = "without a ticket, a held removal has the same bytes and arrival as a new one",
            failsWith = "^expected: .*Sensor.id=dock.* but was")
    void shouldNotLetAHeldWriteWithoutATicketUndoALaterOne() {
        Write held = node -> node.registry().delete("dock");
        cluster.await(cluster.registry().put(DOCK));
        cluster.settle();
        List<Object> saved = everything();

        cluster.await(held.apply(cluster.node("s0")).handle((_, _) -> null));

        assertThat(everything()).isEqualTo(saved);
    }

    /** A leader that was paused or cut off still has numbers in hand, and wakes believing that it leads. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void shouldIssueRisingTicketsWhateverBefallsTheLeaderAndItsClock(long seed) {
        Random random = new Random(seed);
        cluster.settle();
        List<Long> numbers = new ArrayList<>();
        for (int round = 0; round < 20; round++) {
            Machine leader = cluster.machine(metadataLeader());
            numbers.add(numberFrom(leader.name()));
            switch (random.nextInt(4)) {
                case 0 -> leader.pause();
                case 1 -> leader.suspend();
                case 2 -> cluster.sim.network().isolate(leader);
                default -> leader.clock().jump(Duration.ofSeconds(random.nextInt(-3_600, 3_600)));
            }
            numbers.add(numberFrom(leader.name().equals("s0") ? "s1" : "s0"));
            leader.resume();
            cluster.sim.network().heal();
            numbers.add(numberFrom(leader.name()));
            cluster.runSeconds(random.nextInt(10, 80));
        }

        assertThat(numbers).isSorted().doesNotHaveDuplicates();
    }

    @Test
    void shouldIssueTicketsWithoutChangingTheMapAndBesideACutLink() {
        cluster.settle();
        String leader = metadataLeader();
        String follower = leader.equals("s0") ? "s1" : "s0";
        cluster.runSeconds(70);
        var _ = ticket();
        long version = cluster.await(cluster.admin().currentTopology()).version();
        for (int n = 0; n < 100; n++) {
            var _ = numberFrom(follower);
        }
        assertThat(cluster.await(cluster.admin().currentTopology()).version()).isEqualTo(version);

        cluster.sim.network().cut(cluster.machine(follower), cluster.machine(leader));
        assertThat(numberFrom(follower)).isPositive();
    }

    @Test
    void shouldTakeARetryBeforeItsPreconditionAndRefuseOtherContentUnderItsTicket() {
        Precondition absent = new Precondition(Registry.thing("dock"), List.of(), List.of(Precondition.ANY));
        Write create = node -> node.registry().put(DOCK);
        String ticket = ticket();

        cluster.await(send(new Terms(ticket, 1, absent), create));
        cluster.await(send(new Terms(ticket, 1, absent), create));

        assertThat(cluster.refusal(send(ticket, 2, node -> node.registry().put(MOVED))))
                .hasMessageContaining("a different write");
        assertThat(cluster.refusal(send(new Terms(ticket(), 1, absent), create)).code())
                .isEqualTo(Code.PRECONDITION_FAILED);
        cluster.assertHolds(List.of(DOCK));
    }

    @Test
    void shouldFinishAMoveThatItsFirstTryLeftAtAnyStep() {
        List<Sensor> sensors = new ArrayList<>(cluster.register(120));
        sensors.add(DOCK);
        cluster.await(cluster.registry().put(DOCK));
        cluster.settle();
        for (int moment = 0; moment < 25; moment++) {
            Sensor next = moment % 2 == 0 ? MOVED : DOCK;
            long version = cluster.await(cluster.registry().get("dock")).version();
            Terms terms =
                    new Terms(ticket(), 1, new Precondition(Registry.thing("dock"), List.of("" + version), List.of()));
            var _ = send("s2", terms, node -> node.registry().put(next));
            cluster.sim.runFor(Duration.ofMillis(moment));
            cluster.machine("s2").crash();

            cluster.await(send("s0", terms, node -> node.registry().put(next)));

            assertThat(cluster.await(cluster.registry().get("dock")).version()).isEqualTo(version + 1);
            sensors.set(sensors.size() - 1, next);
            cluster.assertHolds(sensors);
            cluster.start("s2");
            cluster.settle();
        }
    }

    @Test
    void shouldSaveExactlyOneOfSeveralWritesThatExpectTheSameVersion() {
        cluster.await(cluster.registry().put(DOCK));
        cluster.settle();
        for (int version = 1; version <= 10; version++) {
            Precondition unchanged = new Precondition(Registry.thing("dock"), List.of("" + version), List.of());
            List<CompletableFuture<?>> writes = new ArrayList<>();
            for (String ticket : cluster.await(cluster.registry().tickets(3))) {
                Sensor sensor = DOCK.withAttributes(Map.of("by", ticket));
                writes.add(send(
                        "s" + (version + writes.size()) % 3,
                        new Terms(ticket, 1, unchanged),
                        node -> node.registry().put(sensor)));
            }
            cluster.runSeconds(1);

            assertThat(writes)
                    .filteredOn(CompletableFuture::isCompletedExceptionally)
                    .hasSize(2)
                    .allSatisfy(lost ->
                            assertThat(cluster.refusal(lost).code()).isIn(Code.CONFLICT, Code.PRECONDITION_FAILED));
        }
    }

    @Test
    void shouldRefuseOnlyTheOvertakenLinesOfABulkWrite() {
        Sensor other = Sensor.of("other", TestCluster.KIND, "north", 1, 1);
        String held = ticket();
        cluster.await(cluster.registry().delete("dock"));

        var result = (Registry.BulkResult) cluster.await(
                send(held, 1, node -> node.registry().putAll(List.of(other, DOCK))));

        assertThat(result.refused()).extracting(Registry.RefusedRow::index).containsExactly(1);
        cluster.assertHolds(List.of(other));
    }

    @Test
    void shouldRefuseATicketThatThisClusterNeverIssued() {
        cluster.settle();
        long id = cluster.node().topology().clusterId();
        Ticket real = Ticket.parse(ticket(), id);
        String text = real.text(id);

        for (String wrong : List.of(
                "",
                "7",
                text.substring(0, 31) + (text.charAt(31) == '0' ? '1' : '0') + text.substring(32),
                real.text(id + 1),
                new Ticket(0, Long.MAX_VALUE).text(id))) {
            assertThat(cluster.refusal(send(wrong, 1, node -> node.registry().put(DOCK))))
                    .hasMessageContaining("not issued");
            assertThat(cluster.refusal(send(wrong, 1, node -> node.admin().deleteKey("app"))))
                    .hasMessageContaining("not issued");
        }
    }

    @Test
    void shouldRefuseATicketFromBeforeARestore() {
        String held = ticket();
        cluster.await(cluster.admin().markRestore(true, "b"));

        assertThat(cluster.refusal(send(held, 1, node -> node.registry().put(DOCK))))
                .hasMessageContaining("before a restore");
        cluster.await(send(ticket(), 1, node -> node.registry().put(DOCK)));
    }

    /** The survivor knows nothing of the ranges that the others reserved last. */
    @Test
    void shouldRefuseTicketsFromBeforeAForcedRecoveryAndIssueHigherOnes() {
        cluster.await(cluster.registry().put(DOCK));
        cluster.settle();
        String known = ticket();
        cluster.machine("s2").crash();
        cluster.runSeconds(200);
        String lost = ticket();
        List.of("s0", "s1").forEach(server -> cluster.machine(server).crash());
        cluster.start("s2");
        cluster.runSeconds(12);
        cluster.await(cluster.admin().forceRecoveryOfCopies(List.of("s0", "s1")));

        for (String held : List.of(known, lost)) {
            assertThat(cluster.refusal(send(held, 1, node -> node.registry().delete("dock"))))
                    .hasMessageContaining("before a forced recovery");
        }
        long id = cluster.node().topology().clusterId();
        assertThat(numberFrom("s2")).isGreaterThan(Ticket.parse(lost, id).number());
        cluster.await(send(ticket(), 1, node -> node.registry().put(MOVED)));
    }

    /** Resuming a gateway that a restore paused spends every budget, which a refused request must not do. */
    @Test
    void shouldSpendNoBudgetForAResumeThatIsRefused() {
        cluster.startGateway("spare");
        Gateway running = new Gateway("spare", "spare:1", 10, false);
        Write resume = node -> node.admin().putGateways(List.of(running));
        Write pause = node -> node.admin().putGateways(List.of(new Gateway("spare", "spare:1", 10, true)));
        cluster.await(cluster.admin().markRestore(true, "b"));
        cluster.await(pause.apply(cluster.node()));
        cluster.await(cluster.admin().markRestore(false, "b"));
        String held = ticket();
        cluster.await(send(ticket(), 1, pause));
        long floor = seqFloor();

        assertThat(cluster.refusal(send(held, 1, resume)).code()).isEqualTo(Code.CONFLICT);
        Precondition other = new Precondition("gateway spare", List.of("other"), List.of());
        assertThat(cluster.refusal(send(new Terms(ticket(), 1, other), resume)).code())
                .isEqualTo(Code.PRECONDITION_FAILED);
        assertThat(seqFloor()).isEqualTo(floor);

        String restoreStep = ticket();
        cluster.await(send(ticket(), 1, resume));
        assertThat(seqFloor()).isGreaterThan(floor);
        cluster.await(send(restoreStep, 1, node -> node.admin().markRestore(false, "b")));
    }

    /** A front reads the metadata before it asks for a ticket, and by then the new leader may have reserved its range. */
    @Test
    void shouldTakeAPlainWriteThatWaitedThroughAChangeOfLeaderIfItsSensorWasWrittenLongBefore() {
        cluster.await(cluster.registry().put(DOCK));
        cluster.settle();
        String leader = metadataLeader();
        IndexNode node = cluster.node(leader.equals("s0") ? "s1" : "s0");
        cluster.machine(leader).pause();
        RequestArrival waiting = new RequestArrival(node.clock(), 0, null, Terms.NONE);
        cluster.await(node.registry().tickets(1));
        cluster.runSeconds(1);

        cluster.await(waiting.during(() -> node.registry().put(MOVED)));

        assertThat(cluster.await(node.registry().get("dock")).sensor()).isEqualTo(MOVED);
    }

    private long seqFloor() {
        return cluster.await(cluster.admin().currentTopology()).cluster().getSeqFloor();
    }

    private String ticket() {
        return cluster.await(cluster.registry().tickets(1)).getFirst();
    }

    private long numberFrom(String server) {
        IndexNode node = cluster.node(server);
        return Ticket.parse(
                        cluster.await(node.registry().tickets(1)).getFirst(),
                        node.topology().clusterId())
                .number();
    }

    private String metadataLeader() {
        return cluster.running().stream()
                .filter(server -> cluster.node(server).groups().stream()
                        .anyMatch(group -> group.id() == Topology.METADATA_GROUP && group.isLeading()))
                .findAny()
                .orElseThrow();
    }

    private CompletableFuture<?> send(String ticket, int mark, Write write) {
        return send(new Terms(ticket, mark, Precondition.NONE), write);
    }

    private CompletableFuture<?> send(Terms terms, Write write) {
        return send(cluster.running().getFirst(), terms, write);
    }

    private CompletableFuture<?> send(String server, Terms terms, Write write) {
        IndexNode node = cluster.node(server);
        return new RequestArrival(node.clock(), 0, null, terms).during(() -> write.apply(node));
    }

    private List<Object> everything() {
        Topology metadata = cluster.await(cluster.admin().currentTopology());
        return List.of(
                cluster.listAll().stream()
                        .map(one -> List.of(one.sensor(), one.modelVersion()))
                        .toList(),
                cluster.await(cluster.registry().kindModel(TestCluster.KIND)),
                List.copyOf(metadata.gateways()),
                List.copyOf(metadata.kinds()),
                List.copyOf(metadata.keys()),
                metadata.settings(),
                metadata.cluster().getRestoring());
    }
}
