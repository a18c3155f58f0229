package org.harbinger.index.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.harbinger.api.Sensor;
import org.harbinger.index.IndexNode;
import org.harbinger.index.TestCluster;
import org.harbinger.index.admin.ClusterStatus;
import org.harbinger.index.metadata.wire.GroupEntry;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Whenever the cluster is healthy, or all its servers are ready, it bears the loss of any server or zone that its layout should. */
class SurvivalTest {
    private static final List<String> LAYOUTS = List.of("abbc", "aabbc", "aabbcc", "abc", "abbbc");

    enum Absence {
        STOP,
        STOP_WITH_LATE_NETWORK,
        CUT,
        PAUSE
    }

    enum Sign {
        HEALTHY,
        ALL_READY
    }

    private TestCluster cluster;
    private Random random;
    private String zones;
    private int registered;
    private boolean loading;

    static Stream<Arguments> cases() {
        int rounds = Integer.getInteger("survival.rounds", 1);
        int pairs = Absence.values().length * Sign.values().length;
        return IntStream.range(0, 2 * pairs * rounds)
                .mapToObj(seed -> Arguments.of(
                        seed,
                        LAYOUTS.get(seed / pairs == 0 ? 0 : seed % LAYOUTS.size()),
                        Absence.values()[seed / 2 % Absence.values().length],
                        Sign.values()[seed % 2]));
    }

    @ParameterizedTest
    @MethodSource("cases")
    void shouldBearTheNextLossAsSoonAsItSaysSo(int seed, String layout, Absence absence, Sign sign) {
        begin(seed, layout);
        if (random.nextBoolean()) {
            cluster.await(cluster.admin().changeSettings(settings -> settings.withReplicas(3, 3)));
            cluster.runSeconds(30);
        }
        loading = random.nextInt(3) > 0;
        keepLoading();

        leaveAndReturn(zone('a'), absence, 12 + random.nextInt(50));
        await(sign == Sign.HEALTHY ? this::isHealthy : this::areAllReady);
        List<String> lost = random.nextInt(4) == 0 ? List.of("s" + random.nextInt(layout.length())) : zone('b');
        lost.forEach(server -> cluster.machine(server).losePower());
        loading = false;
        cluster.runSeconds(5);

        assertThat(cluster.await(cluster.registry().putAll(newSensors(100))).refused())
                .isEmpty();
        await(() -> cluster.completeIds(cluster.running().getFirst()).isPresent());
    }

    /** Zones that are named at a restart of all servers make every server one that some group must move to. */
    @Test
    void shouldKeepHalfOfTheServersReadyWhileGroupsMoveApart() {
        zones = "aaabbbccc";
        cluster = TestCluster.withThreeCopies(1, zones.length());
        cluster.register(1_500);
        cluster.runSeconds(60);
        cluster.settle();
        List<String> servers = cluster.running();
        servers.forEach(server -> cluster.machine(server).crash());
        servers.forEach(this::startInZone);

        await(() -> servers.stream().filter(this::isReady).count() > servers.size() / 2);
        assertThat(cluster.status().problems())
                .anyMatch(problem -> problem.what().contains("would not outlive the loss"));
        await(this::areAllReady);

        assertThat(cluster.node().topology().groups())
                .allSatisfy(group -> assertThat(group.getMembersList().stream().map(cluster.zones::get))
                        .containsExactlyInAnyOrder("a", "b", "c"));
    }

    @Test
    void shouldGiveShardsTheirCopiesBackWhileTheirSplitsAreQueued() {
        random = new Random(1);
        cluster = new TestCluster(1, 5);
        cluster.register(3_000);
        cluster.runSeconds(60);
        cluster.settle();
        cluster.machine("s4").losePower();
        cluster.runSeconds(45);
        cluster.start("s4");
        cluster.sim.network().isolate(cluster.machine("s4"));
        // Each split then takes seconds, as one of a large shard does.
        cluster.running().forEach(server -> cluster.machine(server).lag(Duration.ofMillis(40)));
        cluster.await(cluster.admin().changeSettings(settings -> settings.withShardSensors(20)));
        await(() -> queuedSplits().size() > 40);

        cluster.sim.network().rejoin(cluster.machine("s4"));

        await(() -> cluster.node().topology().groups().stream()
                .filter(group -> group.getShard().getParent() == 0)
                .allMatch(group -> group.getWantedCount() == 5));
        assertThat(queuedSplits()).hasSizeGreaterThan(10);
        await(() -> queuedSplits().stream().allMatch(group -> group.getWantedCount() == 5));
        assertThat(queuedSplits()).isNotEmpty();
    }

    @Test
    void shouldNotBeHealthyBetweenTheMovesOfADrain() {
        cluster = TestCluster.withThreeCopies(1, 4);
        cluster.register(1_500);
        cluster.runSeconds(60);
        cluster.settle();

        cluster.await(cluster.admin().drain("s3", true));
        await(this::isHealthy);

        assertThat(cluster.node().topology().groups())
                .noneMatch(group -> group.getMembersList().contains("s3"));
    }

    private List<GroupEntry> queuedSplits() {
        return cluster.node().topology().groups().stream()
                .filter(group -> !group.getCreated())
                .toList();
    }

    private void begin(int seed, String layout) {
        zones = layout;
        random = new Random(new Random(seed).nextLong());
        cluster = new TestCluster(seed, layout.length());
        for (String server : cluster.running()) {
            cluster.machine(server).crash();
            startInZone(server);
            cluster.runSeconds(3);
        }
        cluster.register(300);
        cluster.runSeconds(40);
        await(this::isHealthy);
    }

    private void startInZone(String server) {
        cluster.zones.put(server, String.valueOf(zones.charAt(Integer.parseInt(server.substring(1)))));
        cluster.start(server);
    }

    /** Enough to count as a bulk load, and to split shards while a zone is away. */
    private void keepLoading() {
        if (loading) {
            var _ = cluster.node("s" + (zones.length() - 1)).registry().putAll(newSensors(4));
            cluster.sim.after(Duration.ofSeconds(1), this::keepLoading);
        }
    }

    private List<Sensor> newSensors(int count) {
        return IntStream.range(0, count)
                .mapToObj(_ -> TestCluster.sensor("new" + registered++, random))
                .toList();
    }

    private void leaveAndReturn(List<String> away, Absence absence, int seconds) {
        switch (absence) {
            case STOP, STOP_WITH_LATE_NETWORK -> {
                away.forEach(server -> cluster.machine(server).losePower());
                cluster.runSeconds(seconds);
                if (absence == Absence.STOP_WITH_LATE_NETWORK) {
                    cutOff(away);
                }
                away.forEach(cluster::start);
                cluster.runSeconds(absence == Absence.STOP ? 0 : 8 + random.nextInt(5));
            }
            case CUT -> {
                cutOff(away);
                cluster.runSeconds(seconds);
            }
            case PAUSE -> {
                away.forEach(server -> cluster.machine(server).pause());
                cluster.runSeconds(seconds);
                away.forEach(server -> cluster.machine(server).resume());
            }
        }
        cluster.sim.network().heal();
    }

    private void cutOff(List<String> away) {
        for (String inside : away) {
            for (String outside : cluster.zones.keySet().stream().sorted().toList()) {
                if (!away.contains(outside)) {
                    cluster.sim.network().cut(cluster.machine(inside), cluster.machine(outside));
                    cluster.sim.network().cut(cluster.machine(outside), cluster.machine(inside));
                }
            }
        }
    }

    private boolean isHealthy() {
        return cluster.status().health() == ClusterStatus.Health.HEALTHY;
    }

    private boolean areAllReady() {
        return cluster.running().stream().allMatch(this::isReady);
    }

    private boolean isReady(String server) {
        IndexNode node = cluster.node(server);
        return node.ready().state() == Future.State.SUCCESS && !node.isCutOff() && !node.isRejoining();
    }

    private void await(BooleanSupplier condition) {
        long deadlineNanos = cluster.sim.nowNanos() + Duration.ofSeconds(90).toNanos();
        while (!condition.getAsBoolean()) {
            assertThat(cluster.sim.nowNanos()).as("the time of the wait").isLessThan(deadlineNanos);
            cluster.sim.runFor(Duration.ofMillis(20));
        }
    }

    private List<String> zone(char letter) {
        return IntStream.range(0, zones.length())
                .filter(n -> zones.charAt(n) == letter)
                .mapToObj(n -> "s" + n)
                .toList();
    }
}
