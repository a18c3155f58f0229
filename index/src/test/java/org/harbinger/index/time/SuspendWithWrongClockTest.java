package org.harbinger.index.time;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.harbinger.api.Answer;
import org.harbinger.api.Label;
import org.harbinger.api.Rows;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.harbinger.index.admin.ClusterStatus.GroupStatus;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Servers are suspended, or seem to have been, and wall clocks are wrong as well. */
class SuspendWithWrongClockTest {
    /** Setting a clock back may hide a suspend, so the server asks again. */
    @Test
    void shouldKeepTheRightTimeIfItsClockIsSetWhileOnlyOneOtherAnswers() {
        TestCluster cluster = new TestCluster(1, 3);
        cluster.settle();
        cluster.machine("s1").crash();
        cluster.machine("s1").clock().jump(Duration.ofHours(1));
        cluster.start("s1");
        cluster.runSeconds(10);
        cluster.machine("s2").crash();

        cluster.machine("s1").clock().jump(Duration.ofHours(-1));
        cluster.runSeconds(5);

        assertThat(cluster.node("s1").clock().wallMillis() - cluster.sim.nowMillis())
                .isBetween(-2_000L, 2_000L);
    }

    /** The step hides all of the two minutes, or most. Its links are down, so nobody tells it the time. */
    @ParameterizedTest
    @ValueSource(longs = {-86_400, -100})
    void shouldTakeNoEvidenceForRecentWhileAStepBackMayHideASuspend(long jumpSeconds) {
        TestCluster cluster = new TestCluster(1, 3);
        Sensor dock = cluster.register(1).getFirst();
        cluster.settle();
        cluster.demand(dock);
        cluster.runSeconds(2);
        cluster.gateway(dock.gateway()).crash();
        List<String> servers = cluster.running();
        servers.forEach(server -> cluster.machine(server).suspend());
        cluster.machine("s1").clock().jump(Duration.ofSeconds(jumpSeconds));
        cluster.runSeconds(120);
        cluster.sim.network().isolate(cluster.machine("s1"));
        servers.forEach(server -> cluster.machine(server).resume());

        Rows rows = cluster.search("s1", TestCluster.nearby()).rows();
        assertThat(rows.size()).isEqualTo(1);
        assertThat(rows.ageSeconds(0)).isEqualTo(Rows.NO_AGE);

        cluster.sim.network().rejoin(cluster.machine("s1"));
        assertThat(cluster.await(cluster.node("s1").registry().estimate(dock.id(), null))
                        .ageSeconds())
                .isGreaterThanOrEqualTo(120);
    }

    @Test
    void shouldTakeTheLatestTimeIfNoneHasAMajority() {
        TestCluster cluster = new TestCluster(1, 3);
        cluster.settle();
        startWithError(cluster, "s1", Duration.ofSeconds(-82));
        startWithError(cluster, "s2", Duration.ofDays(-9));
        cluster.runSeconds(10);

        assertAllKeepTheRightTime(cluster);
    }

    @Test
    void shouldKeepItsTimeBesideOneServerThatIsAheadAndOneThatIsDown() {
        TestCluster cluster = new TestCluster(1, 3);
        cluster.settle();
        startWithError(cluster, "s1", Duration.ofHours(1));
        cluster.runSeconds(10);
        cluster.machine("s2").crash();
        cluster.runSeconds(10);

        assertAllKeepTheRightTime(cluster);
    }

    @ParameterizedTest
    @ValueSource(strings = {"s0", "s1"})
    void shouldKeepItThereThroughASmallStepBack(String stepped) {
        TestCluster cluster = new TestCluster(1, 3);
        cluster.settle();
        startWithError(cluster, "s1", Duration.ofHours(1));
        cluster.runSeconds(10);
        cluster.machine("s2").crash();
        cluster.runSeconds(10);

        cluster.machine(stepped).clock().jump(Duration.ofMillis(-25));
        cluster.runSeconds(10);

        assertAllKeepTheRightTime(cluster);
    }

    @Test
    void shouldCountASuspendOfAllThatOnlyOneWallClockShows() {
        TestCluster cluster = new TestCluster(1, 3);
        cluster.settle();
        List<String> servers = cluster.running();
        servers.forEach(server -> cluster.machine(server).suspend());
        cluster.machine("s1").clock().jump(Duration.ofHours(-1));
        cluster.machine("s2").clock().jump(Duration.ofHours(-2));
        cluster.runSeconds(120);
        servers.forEach(server -> cluster.machine(server).resume());
        cluster.runSeconds(10);

        assertAllKeepTheRightTime(cluster);
    }

    /** Burn seed 31300048. Its uptime stood still too, so the time that it carries on with lacks the suspend. */
    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void shouldNotTakeTheWordOfAServerThatRestartedBehindAgainstASuspend(int servers) {
        TestCluster cluster = new TestCluster(1, servers);
        cluster.settle();
        cluster.runSeconds(10);
        cluster.running().forEach(server -> cluster.machine(server).suspend());
        cluster.runSeconds(7);
        cluster.machine("s1").crash();
        cluster.machine("s1").clock().jump(Duration.ofMinutes(-1));
        cluster.start("s1");
        cluster.runSeconds(1);
        cluster.machine("s2").resume();
        cluster.runSeconds(4);

        assertThat(errorMillis(cluster, "s1")).isBetween(-2_000L, 2_000L);
        assertThat(errorMillis(cluster, "s2")).isBetween(-2_000L, 2_000L);
    }

    /** As virtual machines whose wall clocks stood still too, until NTP came to each. */
    @Test
    void shouldCountASuspendThatTheWallClocksShowOneByOne() {
        TestCluster cluster = new TestCluster(1, 3);
        cluster.settle();
        List<String> servers = cluster.running();
        for (String server : servers) {
            cluster.machine(server).suspend();
            cluster.machine(server).clock().jump(Duration.ofMinutes(-2));
        }
        cluster.runSeconds(120);
        servers.forEach(server -> cluster.machine(server).resume());
        for (String server : servers) {
            cluster.runSeconds(10);
            cluster.machine(server).clock().jump(Duration.ofMinutes(2));
        }
        cluster.runSeconds(10);

        assertAllKeepTheRightTime(cluster);
    }

    @Test
    void shouldNotTakeTwoDifferentJumpsForASuspend() {
        TestCluster cluster = new TestCluster(1, 3);
        cluster.settle();
        cluster.machine("s1").clock().jump(Duration.ofSeconds(48));
        cluster.machine("s2").clock().jump(Duration.ofSeconds(53));
        cluster.runSeconds(5);

        assertAllKeepTheRightTime(cluster);
    }

    /** Burn seed 14000137. Each of the others is left unsure of its own time, so neither would vouch for the other. */
    @Test
    void shouldComeBackFromThreeWrongClocksOnceTheyAreSetRight() {
        TestCluster cluster = new TestCluster(1, 3);
        cluster.settle();
        List<Duration> errors = List.of(Duration.ofDays(5), Duration.ofSeconds(50), Duration.ofMinutes(-3));
        startWithError(cluster, "s0", errors.getFirst());
        cluster.sim.runFor(Duration.ofMillis(40));
        cluster.machine("s1").clock().jump(errors.get(1));
        cluster.machine("s2").clock().jump(errors.get(2));

        for (int server : List.of(1, 0, 2)) {
            cluster.runSeconds(10);
            cluster.machine("s" + server).clock().jump(errors.get(server).negated());
        }
        cluster.runSeconds(10);

        assertAllKeepTheRightTime(cluster);
    }

    @Test
    void shouldTakeNoServerThatHasLostTrackOfTimeForAWitness() {
        TestCluster cluster = new TestCluster(1, 3);
        cluster.settle();
        List<String> servers = cluster.running();
        cluster.machine("s2").pause();
        servers.forEach(server -> cluster.machine(server).clock().jump(Duration.ofSeconds(-10)));
        cluster.runSeconds(2);
        cluster.machine("s2").resume();
        cluster.runSeconds(1);

        assertThat(servers).allMatch(server -> cluster.node(server).clock().hasJustLostTrack());
        cluster.runSeconds(10);
        assertAllKeepTheRightTime(cluster);
    }

    @Test
    void shouldNotTakeOneForAWitnessLaterEither() {
        TestCluster cluster = new TestCluster(1, 3);
        cluster.settle();
        List<String> servers = cluster.running();
        cluster.machine("s2").pause();
        servers.forEach(server -> cluster.machine(server).clock().jump(Duration.ofSeconds(-10)));
        cluster.runSeconds(8);
        cluster.machine("s2").resume();
        cluster.runSeconds(1);

        assertThat(cluster.node("s2").clock().hasJustLostTrack()).isTrue();
    }

    @Test
    void shouldTakeOneForAWitnessOfALaterStep() {
        TestCluster cluster = new TestCluster(1, 3);
        cluster.settle();
        cluster.running().forEach(server -> cluster.machine(server).clock().jump(Duration.ofSeconds(-10)));
        cluster.runSeconds(10);
        cluster.machine("s2").crash();
        cluster.start("s2");
        cluster.runSeconds(10);

        cluster.machine("s2").clock().jump(Duration.ofSeconds(-10));
        cluster.runSeconds(1);

        assertThat(cluster.node("s2").clock().hasJustLostTrack()).isFalse();
    }

    /** A follower of the shard wakes first, with the two servers that hold none of it. */
    @Test
    void shouldGiveNoAgeThatLacksAHiddenSuspendThoughOthersWokeFirst() {
        TestCluster cluster = new TestCluster(1, 5);
        GroupStatus shard = readAndHideASuspend(cluster);
        String early = followersOf(shard).getFirst();

        resume(cluster, server -> server.equals(early) || !shard.members().contains(server));
        cluster.runSeconds(8);
        resume(cluster, server -> cluster.machine(server).isPaused());
        cluster.runSeconds(10);

        assertThat(cluster.search(early, TestCluster.nearby()).rows().ageSeconds(0))
                .isEqualTo(Rows.NO_AGE);
    }

    @Test
    void shouldGiveNoSuchAgeUnderALeaderThatIsElectedLongAfterWaking() {
        TestCluster cluster = new TestCluster(1, 5);
        GroupStatus shard = readAndHideASuspend(cluster);
        List<String> followers = followersOf(shard);
        cluster.sim.network().cut(cluster.machine(followers.getFirst()), cluster.machine(followers.getLast()));
        cluster.sim.network().cut(cluster.machine(followers.getLast()), cluster.machine(followers.getFirst()));

        resume(cluster, server -> !server.equals(shard.leader()));
        cluster.runSeconds(8);
        cluster.sim.network().heal();
        cluster.runSeconds(10);

        Answer answer = cluster.search(followers.getFirst(), TestCluster.nearby());
        assertThat(answer.complete()).isTrue();
        assertThat(answer.rows().ageSeconds(0)).isEqualTo(Rows.NO_AGE);
    }

    @Test
    void shouldKeepTheAgesOfLaterReadingsUnderLaterLeaders() {
        TestCluster cluster = new TestCluster(1, 3);
        Sensor dock = cluster.register(1).getFirst();
        cluster.settle();
        cluster.running().forEach(server -> cluster.machine(server).clock().jump(Duration.ofSeconds(-3)));
        cluster.runSeconds(10);
        GroupStatus shard = readOnce(cluster, dock);

        cluster.machine(shard.leader()).crash();
        cluster.runSeconds(10);

        assertThat(cluster.search(followersOf(shard).getFirst(), TestCluster.nearby())
                        .rows()
                        .ageSeconds(0))
                .isBetween(10, 20);
    }

    /** Nothing tells that from a suspend which the third did not notice. */
    @Test
    void shouldFollowTwoEqualJumpsTogetherAndComeBackOnceTheyAreUndone() {
        TestCluster cluster = new TestCluster(1, 3);
        cluster.settle();
        List<String> wrong = List.of("s1", "s2");
        wrong.forEach(server -> cluster.machine(server).clock().jump(Duration.ofSeconds(48)));
        cluster.runSeconds(10);
        for (String server : cluster.running()) {
            assertThat(errorMillis(cluster, server)).as(server).isBetween(46_000L, 50_000L);
        }

        for (String server : wrong) {
            cluster.machine(server).clock().jump(Duration.ofSeconds(-48));
            cluster.runSeconds(10);
        }

        assertAllKeepTheRightTime(cluster);
    }

    @Test
    void shouldGoOnReadingAfterASuspendIfTheOnlyOtherServerDiedAsItJoined() {
        TestCluster cluster = new TestCluster(1, 1);
        Sensor dock = cluster.register(1).getFirst();
        cluster.letGrow();
        cluster.start("s1");
        cluster.await(cluster.node("s1").ready());
        cluster.machine("s1").crash();
        cluster.machine("s0").suspend();
        cluster.runSeconds(60);
        cluster.machine("s0").resume();
        cluster.runSeconds(20);

        assertThat(cluster.demand(dock).rows().label(0)).isEqualTo(Label.VERIFIED_MATCH);
    }

    @Test
    void shouldCountASuspendThoughTheOnlyOtherServerIsDaysBehind() {
        TestCluster cluster = new TestCluster(1, 2);
        cluster.runSeconds(30);
        cluster.machine("s0").suspend();
        cluster.machine("s1").losePower();
        cluster.machine("s1").clock().jump(Duration.ofDays(-9));
        cluster.start("s1");
        cluster.runSeconds(60);
        cluster.machine("s0").resume();
        cluster.runSeconds(10);

        assertThat(cluster.node("s0").clock().wallMillis() - cluster.sim.nowMillis())
                .isBetween(-2_000L, 2_000L);
    }

    /** The wall clock is 65 s behind, so on waking it is only 35 s ahead of the server's own time. */
    @Test
    void shouldCountAllOfASuspendAfterAStepBack() {
        TestCluster cluster = new TestCluster(1, 1);
        cluster.machine("s0").clock().jump(Duration.ofSeconds(-65));
        cluster.runSeconds(5);
        cluster.machine("s0").suspend();
        cluster.runSeconds(100);
        cluster.machine("s0").resume();

        for (int step = 0; step < 20; step++) {
            assertThat(cluster.node("s0").clock().wallMillis() - cluster.sim.nowMillis())
                    .isBetween(-2_000L, 2_000L);
            cluster.sim.runFor(Duration.ofMillis(50));
        }
    }

    @ParameterizedTest
    @CsvSource({"300, false", "86400, false", "-86400, false", "86400, true", "-86400, true", "-60, true"})
    void shouldNeverBeSureOfATimeThatLacksTheSuspend(long jumpSeconds, boolean whileSuspended) {
        TestCluster cluster = new TestCluster(1, 3);
        cluster.settle();
        var machine = cluster.machine("s1");
        if (whileSuspended) {
            machine.suspend();
        }
        machine.clock().jump(Duration.ofSeconds(jumpSeconds));
        cluster.runSeconds(10);
        if (!whileSuspended) {
            machine.suspend();
        }
        cluster.runSeconds(120);
        machine.resume();

        var clock = cluster.node("s1").clock();
        for (int step = 0; step < 200; step++) {
            if (!clock.isInDoubt()) {
                assertThat(clock.wallMillis() - cluster.sim.nowMillis())
                        .as("its error %d ms after waking", 50 * step)
                        .isBetween(-2_000L, 2_000L);
            }
            cluster.sim.runFor(Duration.ofMillis(50));
        }
        assertThat(clock.isInDoubt()).isFalse();
    }

    private static GroupStatus readOnce(TestCluster cluster, Sensor dock) {
        cluster.demand(dock);
        cluster.runSeconds(2);
        cluster.gateway(dock.gateway()).crash();
        return cluster.status().groups().stream()
                .filter(group -> group.holds().equals(TestCluster.KIND))
                .findFirst()
                .orElseThrow();
    }

    /** Leaves every server suspended. */
    private static GroupStatus readAndHideASuspend(TestCluster cluster) {
        Sensor dock = cluster.register(1).getFirst();
        cluster.settle();
        GroupStatus shard = readOnce(cluster, dock);
        for (String server : cluster.running()) {
            cluster.machine(server).suspend();
            cluster.machine(server).clock().jump(Duration.ofSeconds(-130));
        }
        cluster.runSeconds(120);
        return shard;
    }

    private static List<String> followersOf(GroupStatus shard) {
        return shard.members().stream()
                .filter(server -> !server.equals(shard.leader()))
                .toList();
    }

    private static void resume(TestCluster cluster, Predicate<String> which) {
        Stream.of("s0", "s1", "s2", "s3", "s4")
                .filter(which)
                .forEach(server -> cluster.machine(server).resume());
    }

    private static void startWithError(TestCluster cluster, String server, Duration error) {
        cluster.machine(server).losePower();
        cluster.machine(server).clock().jump(error);
        cluster.start(server);
    }

    private static void assertAllKeepTheRightTime(TestCluster cluster) {
        for (String server : cluster.running()) {
            assertThat(errorMillis(cluster, server)).as(server).isBetween(-2_000L, 2_000L);
        }
    }

    private static long errorMillis(TestCluster cluster, String server) {
        return cluster.node(server).clock().wallMillis() - cluster.sim.nowMillis();
    }
}
