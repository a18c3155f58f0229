package org.harbinger.index.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.harbinger.api.Quality;
import org.harbinger.index.TestCluster;
import org.harbinger.index.admin.ClusterStatus;
import org.harbinger.index.audit.ContactTotals.Total;
import org.junit.jupiter.api.Test;

class SurveysTest {
    private static final int SERVERS = 34;

    private final TestCluster cluster = new TestCluster(1, SERVERS);

    @Test
    void aLargeClusterIsSurveyedThroughTheMapsLeaderOrElseDirectly() {
        String leader = cluster.settle().groups().stream()
                .filter(group -> group.holds().equals("map"))
                .map(ClusterStatus.GroupStatus::leader)
                .findFirst()
                .orElseThrow();
        List<String> others = cluster.running().stream()
                .filter(name -> !name.equals(leader) && !name.equals("s33"))
                .toList();

        others.forEach(name -> cluster.sim.network().cut(cluster.machine("s33"), cluster.machine(name)));
        assertThat(answeringS33()).hasSize(SERVERS);

        cluster.sim.network().heal();
        cluster.machine(leader).pause();
        assertThat(answeringS33()).hasSize(SERVERS - 1).doesNotContain(leader);
    }

    @Test
    void eachCallerIsSentTheQualityOfKindsAndNotOfShards() {
        cluster.register(3_000);
        long shards = cluster.settle().groups().stream()
                .filter(group -> group.sensors() > 0)
                .count();
        cluster.runSeconds(60);
        long beforeBytes = cluster.sim.network().bytesSent();

        List<CompletableFuture<List<Quality>>> answers = cluster.running().stream()
                .map(name -> cluster.node(name).quality().everywhere())
                .toList();

        assertThat(answers)
                .allSatisfy(answer -> assertThat(cluster.await(answer))
                        .extracting(Quality::sensors)
                        .containsExactly(3_000L));
        // A new shard's sums take 690 bytes.
        assertThat(cluster.sim.network().bytesSent() - beforeBytes).isLessThan(SERVERS * shards * 690 / 3);
    }

    private List<String> answeringS33() {
        return cluster.await(cluster.node("s33").contactTotals().gather()).stream()
                .map(Total::server)
                .toList();
    }
}
