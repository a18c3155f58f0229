package org.harbinger.index.failover;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.harbinger.api.Answer;
import org.harbinger.index.TestCluster;
import org.harbinger.sim.NetworkConditions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LossyNetworkTest {
    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void aTenthOfPacketsLostCostsOnlyTime(int servers) {
        assertThat(searchFor(lossyCluster(servers), 30)).allMatch(Answer::complete);
    }

    @Test
    void soDoesALossThatBeginsAfterALongCalm() {
        for (int seed = 1; seed <= 5; seed++) {
            TestCluster cluster = new TestCluster(seed, 3);
            cluster.register(200);
            cluster.settle();
            cluster.runSeconds(70);
            searchFor(cluster, 1);

            cluster.sim.network().losePackets(0.1);

            assertThat(searchFor(cluster, 3)).allMatch(Answer::complete);
        }
    }

    @Test
    void timeoutShortensAgainOnceTheLossHasEnded() {
        TestCluster cluster = lossyCluster(3);
        cluster.sim.network().heal();
        searchFor(cluster, 65);
        cluster.sim.network().isolate(cluster.machine("s0"));
        long cutNanos = cluster.sim.nowNanos();
        cluster.search("s0", TestCluster.nearby());
        assertThat(cluster.sim.nowNanos() - cutNanos).isLessThan(1_000_000_000L);
    }

    private static TestCluster lossyCluster(int servers) {
        TestCluster cluster = new TestCluster(servers, servers);
        cluster.register(200);
        cluster.settle();
        cluster.sim
                .network()
                .setConditions(
                        new NetworkConditions(Duration.ofMillis(20), Duration.ofMillis(20), 0, 0, 0, Duration.ZERO));
        cluster.sim.network().losePackets(0.1);

        searchFor(cluster, 3);
        return cluster;
    }

    private static List<Answer> searchFor(TestCluster cluster, int seconds) {
        List<CompletableFuture<Answer>> answers = new ArrayList<>();
        List<String> names = cluster.running();
        for (int i = 0; i < 20 * seconds; i++) {
            answers.add(cluster.startSearch(names.get(i % names.size()), TestCluster.nearby()));
            cluster.sim.runFor(Duration.ofMillis(50));
        }
        return answers.stream().map(cluster::await).toList();
    }
}
