package org.harbinger.index.failover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.harbinger.index.TestCluster.KIND;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.harbinger.api.Answer;
import org.harbinger.api.Label;
import org.harbinger.api.Reason;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.harbinger.index.admin.ClusterStatus.GroupStatus;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What queries see while a server pauses, stops or comes back, on a virtual clock. */
class FailoverTest {
    private static final int QUERY_GAP_MILLIS = 10;

    private record Outcome(long sentMillis, long tookMillis, boolean whole) {}

    @ParameterizedTest
    @ValueSource(ints = {3, 4, 5})
    void shouldMakeNoQueryWaitForAPausedLeader(int servers) {
        TestCluster cluster = new TestCluster(1, servers);
        cluster.register(20);
        GroupStatus shard = shardOf(cluster);
        cluster.machine(shard.leader()).pause();

        assertThat(query(cluster, cluster.running(), 2_000)).allMatch(one -> one.whole() && one.tookMillis() < 20);
    }

    @Test
    void shouldAskTheOthersWhenItsOwnReplicaCannotConfirm() {
        TestCluster cluster = new TestCluster(2, 3);
        cluster.register(20);
        GroupStatus shard = shardOf(cluster);
        String follower = shard.members().stream()
                .filter(server -> !server.equals(shard.leader()))
                .findFirst()
                .orElseThrow();
        cluster.sim.network().cut(cluster.machine(shard.leader()), cluster.machine(follower));

        assertThat(query(cluster, List.of(follower), 1_500)).allMatch(Outcome::whole);
    }

    @Test
    void shouldAnswerWholeThroughARollingRestartEvenIfNoConnectionIsReset() {
        TestCluster cluster = new TestCluster(3, 3);
        cluster.register(150);
        for (String server : cluster.running()) {
            cluster.settle();
            List<String> others = cluster.running().stream()
                    .filter(one -> !one.equals(server))
                    .toList();
            cluster.node(server)
                    .leave()
                    .thenRun(() -> cluster.sim.after(Duration.ZERO, cluster.machine(server)::losePower));
            assertThat(query(cluster, others, 1_000)).allMatch(one -> one.whole() && one.tookMillis() < 50);

            cluster.start(server);
            assertThat(query(cluster, cluster.running(), 500)).allMatch(Outcome::whole);
        }
    }

    @Test
    void shouldGiveAServerItsLeadershipsBackOnlyOnceItIsWarm() {
        TestCluster cluster = new TestCluster(4, 3);
        cluster.register(150);
        cluster.settle();
        cluster.machine("s1").crash();
        cluster.runSeconds(2);
        cluster.start("s1");

        cluster.runSeconds(20);
        assertThat(cluster.status().groups()).noneMatch(group -> group.leader().equals("s1"));
        cluster.runSeconds(20);
        assertThat(cluster.status().groups()).anyMatch(group -> group.leader().equals("s1"));
    }

    @Test
    void shouldNotCallASensorWorthlessWhoseReadingDiedWithItsLeader() {
        TestCluster cluster = new TestCluster(5, 3);
        Sensor sensor = cluster.register(1).getFirst();
        String leader = shardOf(cluster).leader();
        assertThat(cluster.demand(sensor).rows().label(0)).isEqualTo(Label.VERIFIED_MATCH);
        cluster.machine(leader).crash();
        cluster.runSeconds(1);

        Answer resting = cluster.demand(sensor);
        cluster.runSeconds(6);

        assertThat(resting.rows().reason(0)).isEqualTo(Reason.BUDGET);
        assertThat(cluster.demand(sensor).rows().label(0)).isEqualTo(Label.VERIFIED_MATCH);
    }

    private static GroupStatus shardOf(TestCluster cluster) {
        return cluster.settle().groups().stream()
                .filter(group -> group.holds().equals(KIND))
                .findFirst()
                .orElseThrow();
    }

    /** Sends a steady stream of queries that do not wait to each of {@code servers}. */
    private static List<Outcome> query(TestCluster cluster, List<String> servers, int forMillis) {
        List<CompletableFuture<Outcome>> outcomes = new ArrayList<>();
        for (int atMillis = 0; atMillis < forMillis; atMillis += QUERY_GAP_MILLIS) {
            long sentMillis = atMillis;
            long sentNanos = cluster.sim.nowNanos();
            servers.forEach(server -> outcomes.add(cluster.startSearch(server, TestCluster.nearby())
                    .thenApply(answer -> new Outcome(
                            sentMillis, (cluster.sim.nowNanos() - sentNanos) / 1_000_000, answer.complete()))));
            cluster.sim.runFor(Duration.ofMillis(QUERY_GAP_MILLIS));
        }
        return outcomes.stream().map(cluster::await).toList();
    }
}
