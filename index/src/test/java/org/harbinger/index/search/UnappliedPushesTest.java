package org.harbinger.index.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.harbinger.api.Answer;
import org.harbinger.api.Area;
import org.harbinger.api.Field;
import org.harbinger.api.Label;
import org.harbinger.api.LaterTime;
import org.harbinger.api.Mode;
import org.harbinger.api.OwnBounds;
import org.harbinger.api.Projection;
import org.harbinger.api.PushedReading;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.Rows;
import org.harbinger.api.Sensor;
import org.harbinger.api.Tile;
import org.harbinger.index.ShardReplicas;
import org.harbinger.index.TestCluster;
import org.harbinger.index.shard.ShardMachine;
import org.harbinger.sim.NetworkConditions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares what a follower says of a dock while it has not applied some pushes with what the cluster says before and after them.
 * The dock matches with 20 bikes, and not with 0. The ids of the two docks have one hash code.
 */
class UnappliedPushesTest {
    private static final String DOCK = "Aa";
    private static final String OTHER = "BB";
    private static final Query USUAL = Query.of(
                    TestCluster.KIND, new Area.Circle(51.5, -0.12, 50), Range.atLeast(5), Mode.RELIABLE)
            .withWaitMillis(0)
            .withProjection(Projection.USUAL.withFields(Field.values()));
    private static final List<Query> LISTINGS = List.of(
            USUAL,
            Query.of(TestCluster.KIND, USUAL.area(), Range.UNBOUNDED, Mode.RELIABLE)
                    .withWaitMillis(0)
                    .withOwnBounds(OwnBounds.atLeast("level")),
            USUAL.withLater(LaterTime.in(Duration.ofSeconds(10))),
            USUAL.withLater(LaterTime.in(Duration.ofMinutes(30))));

    /** It holds both docks. */
    private static final Query TILE = Query.of(
                    TestCluster.KIND, new Tile(10, 511, 340).box(), Range.atLeast(5), Mode.COUNT)
            .withWaitMillis(0)
            .withoutDemand()
            .withProjection(Projection.USUAL.withGrid())
            .withLater(LaterTime.in(Duration.ZERO));

    private final TestCluster cluster = new TestCluster(3, 3);

    /** {@code saved} is applied everywhere first, and {@code gateway} is that of the key which sends {@code unapplied}. */
    record Case(
            String name,
            LongFunction<List<PushedReading>> saved,
            String gateway,
            LongFunction<List<PushedReading>> unapplied) {
        Case(String name, LongFunction<List<PushedReading>> saved, LongFunction<List<PushedReading>> unapplied) {
            this(name, saved, "", unapplied);
        }

        @Override
        public String toString() {
            return name;
        }
    }

    static Stream<Case> cases() {
        LongFunction<List<PushedReading>> none = _ -> List.of();
        LongFunction<List<PushedReading>> empty = now -> List.of(bikes(0, now - 1_501));
        LongFunction<List<PushedReading>> full = now -> List.of(bikes(20, now - 1_501));
        LongFunction<List<PushedReading>> closed =
                now -> List.of(bikes(0, now - 15_001), PushedReading.outOfService(DOCK, now - 1_501));
        return Stream.of(
                new Case("its first reading", none, full),
                new Case("a refill", empty, now -> List.of(bikes(20, now))),
                new Case("a return to service", closed, now -> List.of(bikes(20, now))),
                new Case(
                        "a correction",
                        empty,
                        now -> List.of(bikes(20, now - 1_501).asOf(now))),
                new Case("a refill that has ended", empty, now -> List.of(bikes(20, now - 1), bikes(0, now))),
                new Case("the same, newest first", empty, now -> List.of(bikes(0, now), bikes(20, now - 1))),
                new Case("a late push", empty, now -> List.of(bikes(20, now - 2_501))),
                new Case("a late push before a closure", closed, now -> List.of(bikes(20, now - 2_501))),
                new Case(
                        "a late statement",
                        empty,
                        now -> List.of(bikes(20, now - 2_501).asOf(now))),
                new Case(
                        "a reopening with an earlier count",
                        now -> List.of(
                                bikes(20, now - 15_001).asOf(now - 14_000),
                                PushedReading.outOfService(DOCK, now - 1_501).asOf(now - 1_000)),
                        now -> List.of(bikes(20, now - 15_001).asOf(now).reopening())),
                new Case(
                        "a span around the reading",
                        empty,
                        now -> List.of(bikes(20, now - 2_501).takenUntil(now))),
                new Case("a second value for one time", empty, full),
                new Case("a push from the future", empty, now -> List.of(bikes(20, now + 60_000))),
                new Case("a push from yesterday", none, now -> List.of(bikes(20, now - 86_400_000))),
                new Case("another gateway's key", empty, "south", now -> List.of(bikes(20, now))),
                new Case("a huge value", empty, now -> List.of(bikes(1e300, now))),
                new Case("half a bike", empty, now -> List.of(bikes(20.5, now))),
                new Case("a closure", full, now -> List.of(PushedReading.outOfService(DOCK, now))),
                new Case("an unknown value", full, now -> List.of(PushedReading.unknown(DOCK, now))),
                new Case(
                        "a neighbour's refill",
                        empty,
                        now -> List.of(bikes(0, now - 1_501), PushedReading.of(OTHER, 20, now))));
    }

    @ParameterizedTest
    @MethodSource("cases")
    void theDockIsNoSurerThanBeforeOrAfterAndLosesNoPlace(Case one) {
        long now = register();
        cluster.await(cluster.registry().push(one.saved.apply(now), ""));
        cluster.runSeconds(1);
        String leader = leader();
        String follower = leader.equals("s0") ? "s1" : "s0";
        List<Answer> before = ask(follower);

        cluster.sim
                .network()
                .setConditions(
                        cluster.machine(leader),
                        new NetworkConditions(Duration.ofMillis(30), Duration.ZERO, 0, 0, 0, Duration.ZERO));
        var pushed = cluster.node(leader).registry().push(one.unapplied.apply(now), one.gateway);
        assertThat(cluster.sim.runUntil(pushed::isDone, Duration.ofSeconds(5))).isTrue();
        var tile = cluster.startSearch(follower, TILE);
        List<Answer> between = ask(follower);
        cluster.runSeconds(1);
        List<Answer> after = ask(follower);

        assertThat(cluster.await(tile).counts()).isEqualTo(between.getFirst().counts());
        assertThat(cluster.await(tile).extras().grid().expectedMatches())
                .isCloseTo(between.getFirst().expectedMatches(), within(0.01));
        for (int n = 0; n < LISTINGS.size(); n++) {
            Rows rows = between.get(n).rows();
            assertThat(between.get(n).complete()).isTrue();
            assertThat(rows.label(row(between.get(n)))).isEqualTo(Label.UNCHECKED);
            assertThat(rows.hasReading(row(between.get(n)))).isFalse();
            float most = Math.max(chance(before.get(n)), chance(after.get(n)));
            assertThat(chance(between.get(n)))
                    .as("%s: listing %d, between %s and %s", one, n, chance(before.get(n)), chance(after.get(n)))
                    .isBetween(most > 0.5f ? 0.51f : 0, Math.max(0.51f, most + 0.1f));
        }
    }

    @Test
    void aPushThatOnlyACutOffLeaderLoggedShowsNowhere() {
        long now = register();
        cluster.await(cluster.registry().push(List.of(bikes(0, now - 1)), ""));
        cluster.runSeconds(1);
        String leader = leader();
        cluster.sim.network().isolate(cluster.machine(leader));
        var _ = cluster.node(leader).registry().push(List.of(bikes(20, now + 1)), "");

        for (int turn = 0; turn < 20; turn++) {
            cluster.sim.runFor(Duration.ofMillis(turn));
            for (String server : cluster.running()) {
                assertThat(ask(server)).allMatch(answer -> chance(answer) < 0.5);
            }
        }
    }

    private static PushedReading bikes(double value, long millis) {
        return PushedReading.of(DOCK, value, millis);
    }

    private static float chance(Answer answer) {
        float chance = answer.rows().probability(row(answer));
        return Float.isNaN(chance) ? 0 : chance;
    }

    private static int row(Answer answer) {
        return TestCluster.ids(answer).indexOf(DOCK);
    }

    private List<Answer> ask(String server) {
        return LISTINGS.stream().map(query -> cluster.startSearch(server, query)).toList().stream()
                .map(cluster::await)
                .toList();
    }

    /** Gives the time. */
    private long register() {
        cluster.await(cluster.registry()
                .putAll(List.of(
                        new Sensor(DOCK, TestCluster.KIND, "north", 51.5, -0.12, "", 0, 0, false)
                                .withAttributes(Map.of("level", "5")),
                        new Sensor(OTHER, TestCluster.KIND, "north", 51.5001, -0.12, "", 0, 0, false))));
        cluster.settle();
        cluster.runSeconds(30);
        cluster.running().forEach(this::ask);
        return cluster.sim.nowMillis();
    }

    private String leader() {
        return ShardReplicas.groups(cluster, "s0").stream()
                .filter(group -> group.machine() instanceof ShardMachine shard
                        && shard.contents() != null
                        && shard.contents().kind().name().equals(TestCluster.KIND))
                .findFirst()
                .orElseThrow()
                .leader();
    }
}
