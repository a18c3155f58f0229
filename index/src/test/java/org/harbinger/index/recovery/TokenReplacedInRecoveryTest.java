package org.harbinger.index.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.harbinger.api.Refusal;
import org.harbinger.index.MetadataWaits;
import org.harbinger.index.TestCluster;
import org.harbinger.index.TokenHolder;
import org.harbinger.index.calls.RequestArrival;
import org.harbinger.index.calls.RequestArrival.Terms;
import org.harbinger.index.metadata.Topology;
import org.junit.jupiter.api.Test;

class TokenReplacedInRecoveryTest {
    private final TestCluster cluster = new TestCluster(1, 5);

    @Test
    void shouldForceNothingOnceTheCallersTokenIsReplaced() {
        cluster.await(cluster.admin().changeSettings(old -> old.withReplicas(3, 5)));
        cluster.register(20);
        cluster.runSeconds(120);
        List<String> stopped = cluster.settle().groups().stream()
                .filter(group -> group.holds().equals(TestCluster.KIND))
                .findFirst()
                .orElseThrow()
                .members()
                .subList(1, 3);
        stopped.forEach(server -> cluster.machine(server).losePower());
        cluster.runSeconds(40);
        Topology before = cluster.node().topology();

        CompletableFuture<?> recovery = recoverWithPresentToken(stopped);
        cluster.runSeconds(1);
        var _ = cluster.admin().setOperatorTokenHash("next"); // Its reply waits for the stuck shard.

        assertThat(cluster.refusal(recovery).code()).isEqualTo(Refusal.Code.UNAUTHORIZED);
        assertThat(cluster.node().topology().epoch()).isEqualTo(before.epoch());
    }

    @Test
    void shouldStopNoReplicaOfTheMetadataForATokenThatAnySurvivorKnowsToBeReplaced() {
        cluster.settle();
        cluster.machine("s2").losePower();
        cluster.runSeconds(2);
        cluster.await(cluster.node("s3").admin().setOperatorTokenHash("next"));
        cluster.runSeconds(2);
        cluster.running().forEach(server -> cluster.machine(server).losePower());
        MetadataWaits.startAfter(cluster, List.of("s2", "s3", "s4"), 0);

        Refusal refusal = cluster.refusal(
                TokenHolder.FIRST.at(cluster.node("s2"), node -> node.admin().forceRecovery(List.of("s0", "s1"))));

        assertThat(refusal.code()).isEqualTo(Refusal.Code.UNAUTHORIZED);
        MetadataWaits.startAfter(cluster, List.of("s0", "s1"), 0);
        cluster.settle();
        assertThat(cluster.node().topology().epoch()).isZero();
    }

    private CompletableFuture<?> recoverWithPresentToken(List<String> lost) {
        String present = cluster.node().topology().operatorTokenHash();
        Consumer<String> check = hash -> {
            if (!hash.equals(present)) {
                throw new Refusal(Refusal.Code.UNAUTHORIZED, "replaced");
            }
        };
        return new RequestArrival(cluster.node().clock(), 0, check, Terms.NONE)
                .during(() -> cluster.admin().forceRecovery(lost));
    }
}
