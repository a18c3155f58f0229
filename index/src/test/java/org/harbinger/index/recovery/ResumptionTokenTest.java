package org.harbinger.index.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.harbinger.index.TestCluster;
import org.harbinger.index.TokenHolder;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Until the upgrade is finalized, a power cut beside one dead server needs the operator. Afterwards it takes two. */
class ResumptionTokenTest {
    private TestCluster cluster;

    @ParameterizedTest
    @ValueSource(ints = {9, 10})
    void shouldNotEndTheWaitAfterAPowerCutForAReplacedToken(int version) {
        cluster = TestCluster.upgradedFrom(version, 1, 5);
        cluster.settle();
        cluster.await(cluster.admin().setOperatorTokenHash("real"));
        cluster.runSeconds(5);
        if (version == 10) {
            List.of("s3", "s4").forEach(server -> cluster.machine(server).losePower());
            cluster.runSeconds(60);
        }
        cluster.running().forEach(server -> cluster.machine(server).losePower());
        cluster.runSeconds(60);
        List.of("s0", "s1", "s2", "s3").subList(0, version == 10 ? 3 : 4).forEach(cluster::start);
        cluster.runSeconds(10);

        assertThat(cluster.refusal(recoverAs(TokenHolder.FIRST))).hasMessageContaining("token");
        assertThat(cluster.await(recoverAs(new TokenHolder("real"))).getFirst()).contains("Nothing was forced");
    }

    private CompletableFuture<List<String>> recoverAs(TokenHolder caller) {
        return caller.at(cluster.node("s0"), node -> node.admin().forceRecovery(List.of()));
    }
}
