package org.harbinger.index.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.harbinger.api.Answer;
import org.harbinger.api.Query;
import org.harbinger.api.Sensor;
import org.harbinger.cluster.Group;
import org.harbinger.index.ShardReplicas;
import org.harbinger.index.TestCluster;
import org.harbinger.index.shard.ShardMachine;
import org.harbinger.index.shard.wire.Command;
import org.harbinger.index.shard.wire.Observe;
import org.junit.jupiter.api.Test;

/** An entry about a verified sensor stays uncommitted, because a follower that holds a lease is paused. */
class LeaseRetryTest {
    private final TestCluster cluster = new TestCluster(3, 3);
    private final Query query;
    private final String leader;
    private final String paused;

    LeaseRetryTest() {
        Sensor sensor = cluster.register(5).getFirst();
        cluster.settle();
        query = TestCluster.verifying(sensor);
        List<String> servers = cluster.running();
        servers.forEach(server -> cluster.search(server, query));
        cluster.runSeconds(1);
        leader = shard(servers.getFirst()).leader();
        paused = leader.equals(servers.getFirst()) ? servers.getLast() : servers.getFirst();
        cluster.machine(paused).pause();
        Observe.Builder touching = Observe.newBuilder().addDue(sensor.id());
        var _ = shard(leader)
                .propose(Command.newBuilder().setObserve(touching).build().toByteString());
        cluster.sim.runFor(Duration.ofMillis(5));
    }

    @Test
    void aQueryThatMayNotWaitTakesARoundAtOnce() {
        assertThat(millisToVerify(query.withWaitMillis(0))).isLessThan(5);
    }

    @Test
    void aQueryThatMayWaitTakesARoundOnlyIfTheEntryStaysInItsWay() {
        assertThat(millisToVerify(query)).isBetween(14L, 25L);
    }

    @Test
    void aShortWaitIsNotOverrun() {
        assertThat(millisToVerify(query.withWaitMillis(10))).isLessThan(10);
    }

    @Test
    void aQueryThatMayWaitGoesOnOnceTheEntryIsApplied() {
        cluster.machine(paused).resume();

        assertThat(millisToVerify(query)).isLessThan(10);
    }

    private long millisToVerify(Query asked) {
        long askedNanos = cluster.sim.nowNanos();
        Answer answer = cluster.search(leader, asked);
        assertThat(answer.counts().verifiedMatch()).isOne();
        return (cluster.sim.nowNanos() - askedNanos) / 1_000_000;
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
