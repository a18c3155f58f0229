package org.harbinger.index.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.harbinger.api.Answer;
import org.harbinger.api.Area;
import org.harbinger.api.LaterTime;
import org.harbinger.api.Mode;
import org.harbinger.api.PushedReading;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.Reason;
import org.harbinger.api.Sensor;
import org.harbinger.cluster.Group;
import org.harbinger.index.ShardReplicas;
import org.harbinger.index.TestCluster;
import org.harbinger.index.shard.ShardMachine;
import org.harbinger.protocol.Radio.Reply;
import org.harbinger.sim.NetworkConditions;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What answers say of a dock while a push for it is in their replica's log, and is not yet applied there. */
@Tag("fast")
class DoubtedReadingsTest {
    private final TestCluster cluster = new TestCluster(3, 3);

    DoubtedReadingsTest() {
        cluster.await(cluster.registry().put(new Sensor("d", TestCluster.KIND, "", 51.5, -0.12, "", 0, 0, false)));
        cluster.settle();
        cluster.await(push("s0", 0));
        cluster.running().forEach(server -> cluster.search(server, TestCluster.nearby()));
        cluster.runSeconds(1);
    }

    @Test
    void aCountDoesNotRejectADockWhoseRefillWasAcknowledged() {
        Answer answer = searchAfterARefillThatOnlyTheLeaderApplied(Mode.COUNT);

        assertThat(answer.counts().rejected()).isZero();
    }

    @Test
    void topListsADockWhoseRefillWasAcknowledged() {
        Answer answer = searchAfterARefillThatOnlyTheLeaderApplied(Mode.TOP);

        assertThat(TestCluster.ids(answer)).containsExactly("d");
    }

    @ParameterizedTest
    @CsvSource({"TOP, 0", "TOP, 1000", "ANY, 0"})
    void noRankingSkipsANearerDockThatTheLeaderHasJustVerified(Mode mode, int waitMillis) {
        Answer answer = searchJustAfterTheLeaderVerifiedTheNearerDock(
                north(mode).withLimit(1).withWaitMillis(waitMillis));

        assertThat(TestCluster.ids(answer)).containsExactly("near");
    }

    @Test
    void norDoesARankingOfGroups() {
        Answer answer = searchJustAfterTheLeaderVerifiedTheNearerDock(
                north(Mode.GROUPS).withGroupBy("street").withLimit(1));

        assertThat(TestCluster.ids(answer)).containsExactly("near");
    }

    @Test
    void aCountExpectsTheNewMatch() {
        assertThat(searchJustAfterTheLeaderVerifiedTheNearerDock(north(Mode.COUNT))
                        .expectedMatches())
                .isGreaterThan(1.9);
    }

    @Test
    void aForecastThatLooksFarAheadIsNotSureOfIt() {
        Answer answer = searchJustAfterTheLeaderVerifiedTheNearerDock(
                north(Mode.TOP).withLimit(1).withLater(LaterTime.in(Duration.ofMinutes(30))));

        assertThat(TestCluster.ids(answer)).containsExactly("near");
        assertThat(answer.rows().probability(0)).isLessThan(0.9f);
    }

    @Test
    void aMatchThatMayHaveEndedIsListedButIsNotSure() {
        Answer answer = searchAfterARefillThatOnlyTheLeaderApplied(Mode.TOP, Range.atMost(4), 0);

        assertThat(answer.rows().hasReading(0)).isFalse();
        assertThat(answer.rows().probability(0)).isBetween(0.5f, 0.6f);
    }

    private static Query north(Mode mode) {
        return Query.of(TestCluster.KIND, new Area.Circle(51.6, -0.12, 500), Range.atLeast(5), mode)
                .withWaitMillis(0);
    }

    /** The leader is only late: its packets to the others take 30 ms from the moment that it has saved the reading. */
    private Answer searchJustAfterTheLeaderVerifiedTheNearerDock(Query query) {
        Sensor near = Sensor.of("near", TestCluster.KIND, "north", 51.6, -0.12).withAttributes(Map.of("street", "a"));
        Sensor far = Sensor.of("far", TestCluster.KIND, "north", 51.601, -0.12).withAttributes(Map.of("street", "b"));
        cluster.await(cluster.registry().putAll(List.of(near, far)));
        cluster.runSeconds(10);
        cluster.reply = Reply.fresh(0);
        cluster.demand(near);
        cluster.runSeconds(10);
        cluster.reply = Reply.fresh(20);
        cluster.demand(far);
        String leader = shard("s0").leader();
        var table = ((ShardMachine) shard(leader).machine()).contents().table();
        var _ = cluster.startSearch(leader, TestCluster.verifying(near));
        assertThat(cluster.sim.runUntil(() -> table.value(table.slotOf("near")) == 20, Duration.ofSeconds(5)))
                .isTrue();
        cluster.sim
                .network()
                .setConditions(
                        cluster.machine(leader),
                        new NetworkConditions(Duration.ofMillis(30), Duration.ZERO, 0, 0, 0, Duration.ZERO));
        assertThat(cluster.search(leader, TestCluster.verifying(near)).counts().verifiedMatch())
                .isEqualTo(1);

        Answer answer = cluster.search(leader.equals("s0") ? "s1" : "s0", query);
        assertThat(answer.complete()).isTrue();
        return answer;
    }

    @Test
    void aDistantLeaderLeavesNoDockUnchecked() {
        cluster.sim
                .network()
                .setConditions(
                        new NetworkConditions(Duration.ofMillis(15), Duration.ofMillis(1), 0, 0, 0, Duration.ZERO));
        List<CompletableFuture<Answer>> answers = new ArrayList<>();
        for (int turn = 1; turn < 1_000; turn++) {
            if (turn >= 400 && turn % 200 == 0) {
                var _ = push("s0", 20);
            }
            answers.add(cluster.startSearch("s" + turn % 3, TestCluster.nearby()));
            cluster.sim.runFor(Duration.ofMillis(5));
        }

        assertThat(answers.stream()
                        .mapToInt(answer -> cluster.await(answer).counts().unchecked())
                        .sum())
                .isZero();
    }

    @Test
    void aSearchForEveryValueReadsNoSensorThoughItMayWait() {
        cluster.register(20);
        Query query = Query.of(TestCluster.KIND, Area.EVERYWHERE, Range.UNBOUNDED, Mode.RELIABLE);
        int unread = cluster.search("s0", query.withWaitMillis(0)).counts().unchecked();

        assertThat(cluster.search("s0", query.withWaitMillis(2_000)).counts().unchecked())
                .isPositive()
                .isEqualTo(unread);
    }

    @Test
    void aSearchForEveryValueSaysThatItWaitedInVain() {
        Answer answer = searchAfterARefillThatOnlyTheLeaderApplied(Mode.RELIABLE, Range.UNBOUNDED, 100);

        assertThat(answer.rows().hasReading(0)).isFalse();
        assertThat(answer.rows().reason(0)).isEqualTo(Reason.SHARD_UNAVAILABLE);
    }

    private Answer searchAfterARefillThatOnlyTheLeaderApplied(Mode mode) {
        return searchAfterARefillThatOnlyTheLeaderApplied(mode, Range.atLeast(5), 0);
    }

    private Answer searchAfterARefillThatOnlyTheLeaderApplied(Mode mode, Range range, int waitMillis) {
        String leader = shard("s0").leader();
        var acknowledged = push(leader, 20);
        var table = ((ShardMachine) shard(leader).machine()).contents().table();
        assertThat(cluster.sim.runUntil(() -> table.value(table.slotOf("d")) == 20, Duration.ofSeconds(5)))
                .isTrue();
        cluster.sim.network().isolate(cluster.machine(leader));
        cluster.await(acknowledged);

        Query query = Query.of(TestCluster.KIND, TestCluster.nearby().area(), range, mode);
        Answer answer = cluster.search(leader.equals("s0") ? "s1" : "s0", query.withWaitMillis(waitMillis));
        assertThat(answer.complete()).isTrue();
        return answer;
    }

    private CompletableFuture<?> push(String server, int bikes) {
        return cluster.node(server).registry().push(List.of(PushedReading.of("d", bikes, cluster.sim.nowMillis())), "");
    }

    private Group shard(String server) {
        return ShardReplicas.groups(cluster, server).stream()
                .filter(group -> group.machine() instanceof ShardMachine shard
                        && shard.contents() != null
                        && shard.contents().kind().name().equals(TestCluster.KIND))
                .findFirst()
                .orElseThrow();
    }
}
