package org.harbinger.index.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.harbinger.api.Answer;
import org.harbinger.api.Sensor;
import org.harbinger.index.Merges;
import org.harbinger.index.Minorities;
import org.harbinger.index.TestCluster;
import org.harbinger.index.TestCluster.Transmission;
import org.harbinger.index.admin.ClusterStatus;
import org.harbinger.index.directory.Registry.Registered;
import org.harbinger.index.metadata.Topology;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Forces recoveries amid writes, moves, splits and reads, with survivors that lag or are empty, groups that are wholly
 * lost, runs that are interrupted and lost servers that return. {@code -Drecoveries.seeds=N} tries more seeds.
 */
class RandomRecoveriesTest {
    private static final int SENSORS = 120;
    private static final int WRITTEN = 60;

    /** What each id may be registered as. */
    private final Map<String, Set<Optional<Sensor>>> allowed = new TreeMap<>();

    private final Set<String> busy = new HashSet<>();
    private final Map<String, Long> versions = new HashMap<>();
    private final List<String> faults = new ArrayList<>();
    private TestCluster cluster;
    private Random random;
    private List<Sensor> sensors;

    /** Whether a write that is acknowledged now may be held only by servers that will be lost. */
    private boolean atRisk;

    private boolean merges;

    static LongStream seeds() {
        long first = Long.getLong("recoveries.first", 0);
        return LongStream.range(first, first + Long.getLong("recoveries.seeds", 12));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void shouldLoseOnlyWhatTheLostServersAloneHeldAndSaySo(long seed) {
        random = new Random(seed * 7_919 + 1);
        cluster = TestCluster.withThreeCopies(seed, 3 + random.nextInt(4));
        loseAndRecoverTwice();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void shouldDoTheSameWithFiveCopies(long seed) {
        random = new Random(seed * 7_919 + 1);
        cluster = new TestCluster(seed, 5 + random.nextInt(4));
        loseAndRecoverTwice();
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void shouldDoTheSameWhileShardsMerge(long seed) {
        random = new Random(seed * 7_919 + 2);
        cluster = TestCluster.withThreeCopies(seed, 3 + random.nextInt(4));
        merges = true;
        loseAndRecoverTwice();
    }

    private void loseAndRecoverTwice() {
        cluster.sim.onHalt(halt -> faults.add(halt.getMessage() + " " + halt.getCause()));
        sensors = cluster.register(SENSORS);
        for (int round = 0; round < 2; round++) {
            sensors.forEach(one -> allowed.put(one.id(), new HashSet<>(Set.of(Optional.of(one)))));
            awaitStatus(status -> status.problems().isEmpty());
            cluster.runSeconds(2);
            List<String> lost = lose();
            List<String> report = recover(lost);
            check(report);
            carryOn(lost);
        }
        cluster.transmissions.forEach((id, all) -> assertThat(all)
                .as("the numbers of %s", id)
                .extracting(Transmission::seq)
                .isSorted()
                .doesNotHaveDuplicates());
    }

    /** Stops one of a group's servers, works on, and loses the others. Gives the lost. */
    private List<String> lose() {
        Topology metadata = cluster.node().topology();
        List<String> servers = new ArrayList<>(List.copyOf(metadata.groups())
                .get(random.nextInt(metadata.groups().size()))
                .getMembersList());
        Collections.shuffle(servers, random);
        String behind = servers.getFirst();
        atRisk = true;
        work(random.nextInt(600));
        cluster.machine(behind).crash();
        work(random.nextBoolean() ? random.nextInt(500) : random.nextInt(9_000));
        if (random.nextInt(5) == 0) {
            cluster.machine(behind).disk().wipe();
            cluster.start(behind);
            cluster.await(cluster.node(behind).ready());
            awaitStatus(status -> !status.groups().getFirst().members().contains(behind)
                    || status.groups().getFirst().copies() == servers.size());
            work(random.nextInt(500));
        }
        // Servers that come back empty find the cluster only through their seeds.
        boolean losesAll = random.nextInt(4) == 0
                && !servers.containsAll(List.of("s0", "s1", "s2"))
                && !servers.containsAll(cluster.node().topology().membersOf(Topology.METADATA_GROUP));
        List<String> lost = servers.subList(losesAll ? 0 : 1, servers.size());
        lost.forEach(server -> cluster.machine(server).crash());
        if (!losesAll && !cluster.machine(behind).isUp()) {
            cluster.start(behind);
        }
        cluster.runSeconds(35);
        busy.clear();
        atRisk = false;
        return lost;
    }

    private List<String> recover(List<String> lost) {
        if (random.nextBoolean()) {
            String server = anyServer();
            CompletableFuture<?> first = cluster.node(server).admin().forceRecoveryOfCopies(lost);
            cluster.sim.runUntil(
                    () -> first.isDone() || cluster.node(server).topology().isRecovering(), Duration.ofMinutes(1));
            work(random.nextInt(1 << random.nextInt(1, 15)));
            if (random.nextBoolean()) {
                cluster.machine(server).crash();
                cluster.start(server);
                work(random.nextInt(3_000));
            }
        }
        for (int tries = 1; ; tries++) {
            CompletableFuture<List<String>> run = Minorities.recoverEitherWay(cluster.node(anyServer()), lost);
            for (int step = 0; step < 2_000 && !run.isDone(); step++) {
                work(200);
            }
            assertThat(run.isDone())
                    .as("without %s: %s", lost, cluster.status())
                    .isTrue();
            if (!run.isCompletedExceptionally() || tries == 3) {
                cluster.runSeconds(35);
                assertThat(run).as("without %s: %s", lost, cluster.status()).isCompleted();
                return cluster.await(run);
            }
        }
    }

    private void check(List<String> report) {
        Map<String, Sensor> held = new HashMap<>();
        cluster.listAll().forEach(one -> held.put(one.sensor().id(), one.sensor()));
        Answer answer = cluster.search(anyServer(), TestCluster.everything());
        assertThat(TestCluster.ids(answer)).as("after %s", report).containsExactlyInAnyOrderElementsOf(held.keySet());
        assertThat(cluster.status().sensors()).isEqualTo(held.size());
        boolean unnamed =
                cluster.node().topology().cluster().getRepairs().getLoss().getUnnamed();
        allowed.forEach((id, states) -> {
            boolean isOwnedUp = !answer.complete()
                    && (unnamed || report.stream().anyMatch(line -> line.matches(".*missing:.* " + id + "(,.*)?")));
            if (held.containsKey(id) || !isOwnedUp) {
                assertThat(states).as("%s after %s", id, report).contains(Optional.ofNullable(held.get(id)));
            }
        });
        assertThat(faults).isEmpty();
    }

    private void carryOn(List<String> lost) {
        cluster.await(cluster.admin().markRestore(false));
        for (String server : lost) {
            if (random.nextBoolean()) {
                cluster.machine(server).disk().wipe();
            }
            cluster.start(server);
        }
        // One that sets its folder aside is without a map for a moment, and refuses writes.
        cluster.runSeconds(10);
        if (Stream.of("s0", "s1", "s2")
                .allMatch(seed -> cluster.node(seed).topology().version() == 0)) {
            cluster.machine("s0").crash();
            cluster.start("s0", cluster.running()); // As its log asks, since no seed has data.
        }
        lost.forEach(server -> cluster.await(cluster.node(server).ready()));
        awaitStatus(status -> status.problems().isEmpty());
        sensors = sensors.stream()
                .map(one -> TestCluster.sensor(one.id(), random))
                .toList();
        assertThat(cluster.await(cluster.registry().putAll(sensors)).refused()).isEmpty();
        cluster.assertHolds(sensors);
        for (Registered one : cluster.listAll()) {
            assertThat(one.version())
                    .isGreaterThan(versions.getOrDefault(one.sensor().id(), 0L));
        }
    }

    private void work(int millis) {
        for (int left = millis; left > 0; left -= 25) {
            switch (random.nextInt(40)) {
                case 0 -> cluster.node(anyServer()).admin().splitBusiest(atRisk ? 1 : 0);
                case 1, 2 ->
                    cluster.startSearch(anyServer(), TestCluster.verifying(sensors.get(random.nextInt(SENSORS))));
                case 3, 4, 5, 6, 7, 8 -> search();
                case 9, 10, 11, 12, 13, 14, 15, 16 -> write("d" + random.nextInt(WRITTEN));
                case 17, 18, 19, 20 -> {
                    if (merges && atRisk) {
                        Merges.beginAny(cluster, anyServer(), random);
                    }
                }
                default -> {}
            }
            cluster.sim.runFor(Duration.ofMillis(Math.min(25, left)));
            assertThat(faults).isEmpty();
        }
    }

    private void search() {
        cluster.startSearch(anyServer(), TestCluster.everything()).thenAccept(answer -> {
            List<String> ids = TestCluster.ids(answer);
            boolean whole = sensors.subList(WRITTEN, SENSORS).stream().allMatch(one -> ids.contains(one.id()));
            if (answer.complete() && !(whole && Set.copyOf(ids).size() == ids.size())) {
                faults.add("a complete answer with " + ids.size() + " rows at " + cluster.sim);
            }
        });
    }

    /** One at a time for each id, and none after one whose outcome is unknown. */
    private void write(String id) {
        if (!busy.add(id)) {
            return;
        }
        Optional<Sensor> next = Optional.of(TestCluster.sensor(id, random)).filter(_ -> random.nextInt(4) > 0);
        boolean mayBeLost = atRisk;
        allowed.get(id).add(next);
        var registry = cluster.node(anyServer()).registry();
        CompletableFuture<?> saved = next.isEmpty()
                ? registry.delete(id)
                : registry.put(next.get()).thenAccept(done -> versions.merge(id, done.version(), Math::max));
        saved.thenRun(() -> {
            busy.remove(id);
            if (!mayBeLost) {
                allowed.get(id).retainAll(Set.of(next));
            }
        });
    }

    private void awaitStatus(Predicate<ClusterStatus> test) {
        ClusterStatus status = cluster.status();
        for (int look = 0; look < 6_000 && !test.test(status); look++) {
            cluster.sim.runFor(Duration.ofMillis(20));
            status = cluster.status();
        }
        assertThat(status).matches(test);
    }

    private String anyServer() {
        return cluster.running().get(random.nextInt(cluster.running().size()));
    }
}
