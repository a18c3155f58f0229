package org.harbinger.index.feed;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.harbinger.api.PushedReading;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.harbinger.index.admin.ClusterStatus;
import org.harbinger.index.admin.ClusterStatus.Health;
import org.harbinger.knownbugs.KnownBug;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The feed's files beside slow disks, small disks, and an operator who does whatever {@code status} allows. */
class FeedFilesTest {
    /** Each round of {@link #pushRound} fills about 1 MB of the feed. */
    private static final int ROUNDS_OVER_ANY_BACKLOG = 24;

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void disksThatTakeNoFileRefusePushesAndLoseNone(int servers) {
        TestCluster cluster = new TestCluster(1, servers);
        FeedCity city = withLongIds(cluster);
        cluster.running().forEach(server -> cluster.machine(server).disk().setFullFor("feed"));

        int rounds = 0;
        while (rounds < ROUNDS_OVER_ANY_BACKLOG && pushRound(city)) {
            rounds++;
        }
        cluster.running().forEach(server -> cluster.machine(server).disk().setFull(false));
        cluster.runSeconds(10);

        assertThat(pushRound(city)).isTrue();
        assertHasAcknowledged(city);
        assertThat(rounds).isBetween(6, 12);
    }

    @Test
    void oneSuchDiskOfThreeHoldsNobodyUpAndIsNotHealthyUntilItHasItsCopies() {
        TestCluster cluster = new TestCluster(2, 3);
        FeedCity city = withLongIds(cluster);
        cluster.machine("s2").disk().setFullFor("feed");

        for (int round = 0; round < ROUNDS_OVER_ANY_BACKLOG; round++) {
            assertThat(pushRound(city)).isTrue();
        }

        assertThat(cluster.status().health()).isEqualTo(Health.DEGRADED);
        cluster.machine("s2").disk().setFull(false);
        cluster.settle();
        assertThat(cluster.node("s2").feed().lackingChunks()).isZero();
        assertHasAcknowledged(city);
    }

    @Test
    void slowFollowersHoldUpAQuickLeader() {
        TestCluster cluster = new TestCluster(3, 3);
        FeedCity city = withLongIds(cluster);
        String leader = cluster.status().groups().stream()
                .filter(group -> group.holds().equals(TestCluster.KIND))
                .findFirst()
                .orElseThrow()
                .leader();
        List<String> followers =
                cluster.running().stream().filter(name -> !name.equals(leader)).toList();
        followers.forEach(server -> cluster.machine(server).disk().setFullFor("feed"));

        for (int round = 0; round < ROUNDS_OVER_ANY_BACKLOG && pushRound(city); ) {
            round++;
        }
        cluster.machine(leader).crash();
        cluster.runSeconds(40);

        assertHasAcknowledged(city);
    }

    @Test
    void replacingEachDiskOnceTheClusterIsHealthyLosesNothing() {
        TestCluster cluster = new TestCluster(4, 3);
        FeedCity city = withLongIds(cluster);
        IntStream.range(0, 12).forEach(_ -> pushRound(city));
        cluster.runSeconds(20);
        List<String> servers = cluster.running();
        servers.forEach(server -> cluster.machine(server).disk().slow(Duration.ofMillis(150)));

        for (String server : servers) {
            cluster.machine(server).crash();
            cluster.machine(server).disk().wipe();
            cluster.start(server);
            awaitStatus(cluster, status -> status.health() == Health.HEALTHY);
            assertThat(cluster.node(server).feed().lackingChunks()).isZero();
            assertThat(cluster.machine(server).disk().usedBytes()).isGreaterThan(12_000_000);
        }

        assertHasAcknowledged(city);
    }

    @Test
    void aDrainDoesNotEndWhileTheNewServersHaveNoRoomForTheLastCopies() {
        TestCluster cluster = TestCluster.withThreeCopies(5, 3);
        FeedCity city = withLongIds(cluster);
        IntStream.range(0, 20).forEach(_ -> pushRound(city));
        cluster.runSeconds(20);
        List<String> old = cluster.running();
        List<String> young = List.of("s3", "s4", "s5");
        young.forEach(cluster::start);
        young.forEach(server -> cluster.machine(server).disk().setSizeBytes(12_000_000));
        cluster.runSeconds(3);

        old.forEach(server -> cluster.await(cluster.node("s5").admin().drain(server, true)));
        cluster.runSeconds(4_000);

        assertThat(statesOf(cluster, old)).containsOnly("draining");
        assertThat(cluster.status().health()).isEqualTo(Health.HEALTHY);
        young.forEach(server -> cluster.machine(server).disk().setSizeBytes(1_000_000_000));
        for (int second = 0; statesOf(cluster, old).contains("draining"); second++) {
            assertThat(second).isLessThan(120);
            cluster.runSeconds(1);
        }
        old.forEach(server -> cluster.machine(server).crash());
        assertHasAcknowledged(city);
    }

    @Test
    void serversThatStopWithTheLastCopiesAreNotDrained() {
        TestCluster cluster = TestCluster.withThreeCopies(5, 3);
        FeedCity city = withLongIds(cluster);
        IntStream.range(0, 20).forEach(_ -> pushRound(city));
        cluster.runSeconds(20);
        List<String> old = cluster.running();
        List<String> young = List.of("s3", "s4", "s5");
        young.forEach(cluster::start);
        young.forEach(server -> cluster.machine(server).disk().setFullFor("feed"));
        cluster.runSeconds(3);
        old.forEach(server -> cluster.await(cluster.node("s5").admin().drain(server, true)));
        awaitStatus(
                cluster,
                status -> status.servers().stream()
                        .allMatch(server -> young.contains(server.name()) || server.replicas() == 0));

        old.forEach(server -> cluster.machine(server).crash());
        young.forEach(server -> cluster.machine(server).disk().setFull(false));
        for (int second = 0; second < 120; second += 5) {
            cluster.runSeconds(5);
            assertThat(statesOf(cluster, old)).containsOnly("down");
            assertThat(cluster.status().health()).isEqualTo(Health.DEGRADED);
        }

        old.forEach(server -> cluster.start(server, young));
        awaitStatus(cluster, _ -> statesOf(cluster, old).stream().allMatch("drained"::equals));
        old.forEach(server -> cluster.machine(server).crash());
        cluster.runSeconds(120);
        assertThat(statesOf(cluster, old)).containsOnly("drained");
        assertThat(cluster.status().health()).isEqualTo(Health.HEALTHY);
        assertHasAcknowledged(city);
    }

    @Test
    void aFileThatNoServerHasKeepsNoClusterUnhealthy() {
        TestCluster cluster = new TestCluster(6, 1);
        FeedCity city = withLongIds(cluster);
        pushRound(city);
        cluster.runSeconds(2);
        assertThat(cluster.machine("s0").disk().makeUnreadable("feed-")).isPresent();
        assertThat(city.reader(null).catchUp().gaps).isNotEmpty();

        cluster.settle();

        assertThat(cluster.node().feed().lackingChunks()).isZero();
    }

    @Test
    void oneSmallDiskHidesNothingFromANewReader() {
        TestCluster cluster = new TestCluster(7, 3);
        FeedCity city = withLongIds(cluster);
        IntStream.range(0, 5).forEach(_ -> pushRound(city));
        cluster.runSeconds(20);

        cluster.machine("s0").disk().setSizeBytes(cluster.machine("s0").disk().usedBytes() + 200_000);
        cluster.runSeconds(100);

        assertHasAcknowledged(city);
        assertThat(cluster.status().health()).isEqualTo(Health.HEALTHY);
    }

    @Test
    void whatEveryServerGaveUpStaysExpiredOnceThereIsRoomAgain() {
        TestCluster cluster = new TestCluster(8, 1);
        FeedCity city = withLongIds(cluster);
        IntStream.range(0, 5).forEach(_ -> pushRound(city));
        cluster.runSeconds(20);
        cluster.machine("s0").disk().setSizeBytes(cluster.machine("s0").disk().usedBytes() + 200_000);
        cluster.runSeconds(40);

        cluster.machine("s0").crash();
        cluster.machine("s0").disk().setSizeBytes(1_000_000_000);
        cluster.start("s0");
        cluster.runSeconds(40);

        FeedCity.Reader reader = city.reader(null).catchUp();
        assertThat(reader.gaps).isEmpty();
        assertThat(reader.names()).hasSizeBetween(city.pushed.size() / 2, city.pushed.size() - 1);
    }

    @Test
    void aFileThatTakesAllTheRoomLeavesMostOfTheFeed() {
        assertThat(shareLeftByRunawayFile()).isGreaterThan(0.55);
    }

    @Test
    @KnownBug(
            value = "the feed first tries to make room: journal/bugs/runaway-file-erases-feed.md",
            failsWith = "all of the feed")
    void orAllOfIt() {
        assertThat(shareLeftByRunawayFile()).as("all of the feed").isOne();
    }

    private static double shareLeftByRunawayFile() {
        TestCluster cluster = new TestCluster(10, 1);
        FeedCity city = withLongIds(cluster);
        IntStream.range(0, 10).forEach(_ -> pushRound(city));
        cluster.runSeconds(20);

        for (int second = 0; second < 7_500; second += 10) {
            cluster.machine("s0")
                    .disk()
                    .setSizeBytes(cluster.machine("s0").disk().usedBytes());
            cluster.runSeconds(10);
        }
        cluster.machine("s0").disk().setSizeBytes(1_000_000_000);
        cluster.runSeconds(40);

        return (double) city.reader(null).catchUp().names().size() / city.pushed.size();
    }

    @Test
    void shardsDoNotMergeIfOneCouldNotKeepTheFeedOfBoth() {
        TestCluster cluster = new TestCluster(11, 1);
        FeedCity city = new FeedCity(cluster, 0);
        Random random = new Random(11);
        IntStream.range(0, 800).forEach(n -> city.sensors.add(TestCluster.sensor("d".repeat(110) + n, random)));
        cluster.await(cluster.registry().putAll(city.sensors));
        cluster.settle();
        TestCluster.GATEWAYS.forEach(gateway -> cluster.gateway(gateway).crash());
        cluster.await(cluster.admin().changeSettings(old -> old.withFeed(72, 1).withShardSensors(25_000)));
        city.push(110);
        cluster.machine("s0").crash();
        cluster.start("s0");

        cluster.runSeconds(750);

        assertHasAcknowledged(city);
        int shards = cluster.node().topology().shardsOf(TestCluster.KIND).size();
        cluster.await(cluster.admin().changeSettings(old -> old.withFeed(72, 256)));
        cluster.runSeconds(30);
        assertThat(cluster.node().topology().shardsOf(TestCluster.KIND)).hasSizeLessThan(shards);
    }

    /** The model is the set of acknowledged pushes, which come shuffled. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 12})
    void theFeedHasEveryAcknowledgedPushWhateverTheDisksDoAndStatusAllows(int seed) {
        Random random = new Random(seed);
        TestCluster cluster = TestCluster.withThreeCopies(seed, 4);
        FeedCity city = withLongIds(cluster);

        for (int step = 0; step < 5; step++) {
            List<String> servers = cluster.running();
            servers.forEach(
                    server -> cluster.machine(server).disk().slow(Duration.ofMillis(1 + random.nextInt(2) * 60)));
            servers.stream()
                    .filter(_ -> random.nextInt(3) == 0)
                    .forEach(server -> cluster.machine(server).disk().setFullFor("feed"));
            for (int round = random.nextInt(12); round > 0 && pushRound(city, random); ) {
                round--;
            }
            String victim = servers.get(random.nextInt(servers.size()));
            if (random.nextBoolean()) {
                cluster.machine(victim).losePower();
                cluster.start(victim, servers);
            }
            servers.forEach(server -> cluster.machine(server).disk().setFull(false));
            if (random.nextBoolean()) {
                awaitStatus(cluster, status -> status.health() == Health.HEALTHY);
                cluster.machine(victim).crash();
                cluster.machine(victim).disk().wipe();
                cluster.start(victim, servers);
            } else {
                cluster.start("s" + (4 + step), servers);
                awaitStatus(
                        cluster,
                        status -> status.health() == Health.HEALTHY
                                && status.servers().stream()
                                                .filter(server -> server.state().equals("up"))
                                                .count()
                                        == 5);
                cluster.await(cluster.admin().drain(victim, true));
                awaitStatus(
                        cluster,
                        status -> status.servers().stream()
                                .anyMatch(server -> server.name().equals(victim)
                                        && server.state().equals("drained")));
                cluster.machine(victim).crash();
            }
        }

        awaitStatus(cluster, status -> status.health() == Health.HEALTHY);
        assertHasAcknowledged(city);
    }

    private static void awaitStatus(TestCluster cluster, Predicate<ClusterStatus> test) {
        int seconds = 0;
        do {
            cluster.runSeconds(1);
            assertThat(++seconds)
                    .as(() -> cluster.status().problems() + " in " + cluster.sim)
                    .isLessThan(300);
        } while (!test.test(cluster.status()));
    }

    @Test
    @KnownBug(
            value = "a quiet shard cannot log that its clock has moved: journal/bugs/full-disk-stops-feed.md",
            failsWith = "full or failing")
    void aLoneServerWithAFullDiskStillGivesWhatItSaved() {
        TestCluster cluster = new TestCluster(9, 1);
        FeedCity city = new FeedCity(cluster, 2);
        FeedCity.Reader reader = city.reader(null).catchUp();
        city.push(1);
        cluster.runSeconds(20);

        cluster.machine("s0").disk().setFull(true);
        cluster.runSeconds(20);

        reader.catchUp().assertHasAll();
    }

    private static List<String> statesOf(TestCluster cluster, List<String> servers) {
        return cluster.await(cluster.node("s5").admin().status()).servers().stream()
                .filter(server -> servers.contains(server.name()))
                .map(server -> server.state())
                .toList();
    }

    /** Long ids fill chunks with few readings. */
    private static FeedCity withLongIds(TestCluster cluster) {
        FeedCity city = new FeedCity(cluster, 0);
        for (int n = 0; n < 10; n++) {
            Sensor sensor = Sensor.of("d".repeat(110) + n, TestCluster.KIND, "north", 51, n * 0.001);
            cluster.await(cluster.registry().put(sensor));
            city.sensors.add(sensor);
        }
        cluster.settle();
        return city;
    }

    private static boolean pushRound(FeedCity city) {
        return pushRound(city, null);
    }

    /** Says whether the pushes were acknowledged. They are in order unless there is a {@code shuffle}. */
    private static boolean pushRound(FeedCity city, Random shuffle) {
        TestCluster cluster = city.cluster;
        cluster.runSeconds(1);
        long nowMillis = cluster.sim.nowMillis();
        List<PushedReading> readings = city.sensors.stream()
                .flatMap(sensor -> IntStream.range(0, 850)
                        .mapToObj(n -> PushedReading.of(sensor.id(), n % 20, nowMillis - 850 + n)))
                .collect(Collectors.toCollection(ArrayList::new));
        if (shuffle != null) {
            readings.addAll(List.copyOf(readings.subList(0, 500)));
            Collections.shuffle(readings, shuffle);
        }
        CompletableFuture<?> reply = cluster.registry().push(readings, "");
        cluster.sim.runUntil(reply::isDone, Duration.ofMinutes(1));
        if (!reply.isCompletedExceptionally()) {
            readings.forEach(reading -> city.pushed.add(reading.id() + "@" + reading.takenAtMillis()));
        }
        return !reply.isCompletedExceptionally();
    }

    /** A refused request may have been saved in part. */
    private static void assertHasAcknowledged(FeedCity city) {
        FeedCity.Reader reader = city.reader(null).catchUp();
        assertThat(reader.gaps).isEmpty();
        Set<String> given = new HashSet<>(reader.names());
        assertThat(city.pushed.stream().filter(name -> !given.contains(name)).count())
                .isZero();
    }
}
