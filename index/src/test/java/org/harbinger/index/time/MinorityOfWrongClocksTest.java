package org.harbinger.index.time;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.harbinger.index.TestCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Fewer than half of the clocks are wrong while servers die and start. Every 50 ms, each server that gives ages must have the true time. */
class MinorityOfWrongClocksTest {
    private static final List<Integer> SIZES = List.of(3, 4, 5, 7, 9);
    private static final List<Integer> ERRORS_SECONDS = List.of(-86_400, -120, -7, 7, 120, 86_400);

    private final List<String> story = new ArrayList<>();
    private TestCluster cluster;
    private List<String> servers;
    private Random random;

    static LongStream seeds() {
        return LongStream.range(0, 15);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void shouldNeverGoByAnOutvotedClockWhicheverServersDieOrRestart(long seed) {
        begin(seed);
        spoilMinority().forEach(this::start);
        watch(5_000);

        for (int step = 0; step < 20; step++) {
            List<String> some = some(1 + random.nextInt(random.nextBoolean() ? 2 : servers.size()));
            some.forEach(server -> stop(server, random.nextBoolean()));
            some.stream().filter(_ -> random.nextInt(3) > 0).forEach(this::start);
            int millis = random.nextInt(8_000);
            watch(millis);
            if (millis > 5_000 && 2 * cluster.running().size() > servers.size()) {
                assertAllGiveAges();
            }
        }
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void shouldNeverGoByClocksThatAPowerCutSpoiltWhicheverServersBootFirst(long seed) {
        begin(seed);
        servers.forEach(server -> stop(server, true));
        spoilMinority();

        for (String server : some(servers.size())) {
            start(server);
            watch(random.nextInt(50_000 / servers.size()));
        }

        watch(5_000);
        assertAllGiveAges();
    }

    @ParameterizedTest
    @ValueSource(ints = {-120, 120})
    void shouldKeepTheTimeOfFourOfSevenLongAfterTwoOfThemHaveDied(int errorSeconds) {
        begin(1, 7);
        List<String> wrong = List.of("s4", "s5", "s6");
        wrong.forEach(server -> spoil(server, errorSeconds));
        wrong.forEach(this::start);
        watch(5_000);

        List.of("s0", "s1").forEach(server -> stop(server, false));

        watch(90_000);
        assertAllGiveAges();
    }

    @Test
    void shouldPreferAClockThatRanThroughARestartToOneThatWasRebooted() {
        begin(1, 3);
        servers.forEach(server -> stop(server, false));
        spoil("s1", 120);

        List.of("s0", "s1").forEach(this::start);

        watch(3_000);
        assertAllGiveAges();
    }

    @Test
    void shouldWaitOnlyOnceForMostServersIfTheyNeverReturn() {
        begin(1, 7);
        servers.forEach(server -> stop(server, true));
        List.of("s0", "s1", "s2").forEach(this::start);
        watch(65_000);
        assertAllGiveAges();

        stop("s0", true);
        start("s0");

        watch(3_000);
        assertAllGiveAges();
    }

    @Test
    void shouldTrustAnOutvotedClockAgainOnceItHasBeenPutRight() {
        begin(1, 3);
        for (int jumpSeconds : List.of(120, -120)) {
            spoil("s0", jumpSeconds);
            start("s0");
            watch(5_000);
        }
        servers.forEach(server -> stop(server, false));
        spoil("s1", 120);

        List.of("s0", "s1").forEach(this::start);

        watch(3_000);
        assertAllGiveAges();
    }

    private void begin(long seed) {
        begin(seed, SIZES.get((int) (seed % SIZES.size())));
    }

    private void begin(long seed, int size) {
        random = new Random(seed * 0x9E3779B97F4A7C15L);
        cluster = new TestCluster(seed, size);
        servers = cluster.running();
        cluster.runSeconds(5);
    }

    /** Leaves them stopped. Most have the same error, since those can vouch for each other. */
    private List<String> spoilMinority() {
        List<String> wrong = some((servers.size() - 1) / 2);
        int sharedSeconds = anyErrorSeconds();
        wrong.forEach(server -> spoil(server, random.nextInt(5) > 0 ? sharedSeconds : anyErrorSeconds()));
        return wrong;
    }

    private int anyErrorSeconds() {
        return ERRORS_SECONDS.get(random.nextInt(ERRORS_SECONDS.size()));
    }

    private List<String> some(int count) {
        List<String> shuffled = new ArrayList<>(servers);
        Collections.shuffle(shuffled, random);
        return shuffled.subList(0, count);
    }

    private void spoil(String server, int errorSeconds) {
        stop(server, true);
        story.add(server + " jumps " + errorSeconds);
        cluster.machine(server).clock().jump(Duration.ofSeconds(errorSeconds));
    }

    private void stop(String server, boolean losesPower) {
        story.add(server + (losesPower ? " loses power" : " crashes"));
        if (losesPower) {
            cluster.machine(server).losePower();
        } else {
            cluster.machine(server).crash();
        }
    }

    private void start(String server) {
        story.add(server + " starts");
        cluster.start(server);
    }

    private void watch(int millis) {
        story.add(millis + " ms");
        for (int passed = 0; passed < millis; passed += 50) {
            cluster.sim.runFor(Duration.ofMillis(50));
            for (String server : cluster.running()) {
                ServerClock clock = cluster.node(server).clock();
                long errorMillis = clock.givesAges() ? clock.wallMillis() - cluster.sim.nowMillis() : 0;
                assertThat(errorMillis).as("%s after %s", server, story).isBetween(-2_000L, 2_000L);
                assertThat(clock.stepBack() != null || clock.lostTrackNanos().isPresent())
                        .as("%s would drop dates after %s", server, story)
                        .isFalse();
            }
        }
    }

    private void assertAllGiveAges() {
        assertThat(cluster.running())
                .as("after %s", story)
                .allMatch(server -> cluster.node(server).clock().givesAges());
    }
}
