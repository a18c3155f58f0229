package org.harbinger.index.writes;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import java.util.List;
import org.harbinger.api.PushedReading;
import org.harbinger.api.Refusal;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.harbinger.index.TokenHolder;
import org.harbinger.index.metadata.Topology;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Nothing is saved under a token once its replacement has been acknowledged. */
@Tag("fast")
class ReplacedTokenTest {

    @Test
    void aReplacementIsNotAcknowledgedWhileAPartitionOfTheDirectoryCouldStillSaveAnOldWrite() {
        TestCluster cluster = TestCluster.withThreeCopies(1, 5);
        cluster.settle();
        Topology metadata = cluster.node().topology();
        List<String> holders = metadata.membersOf(Topology.METADATA_GROUP);
        List<String> stalled = metadata.directoryGroups().stream()
                .map(group -> group.getMembersList().stream()
                        .sorted(Comparator.comparing(holders::contains))
                        .limit(2)
                        .toList())
                .filter(majority -> !holders.containsAll(majority))
                .findFirst()
                .orElseThrow();
        var admin = cluster.node(holders.stream()
                        .filter(server -> !stalled.contains(server))
                        .findFirst()
                        .orElseThrow())
                .admin();
        stalled.forEach(server -> cluster.machine(server).pause());
        cluster.runSeconds(5);

        Refusal refusal = cluster.refusal(admin.setOperatorTokenHash("new"));

        assertThat(refusal.code()).isEqualTo(Refusal.Code.UNAVAILABLE);
        assertThat(refusal).hasMessageStartingWith("the token is replaced, but writes");
        assertThat(cluster.await(admin.currentTopology()).operatorTokenHash()).isEqualTo("new");

        stalled.forEach(server -> cluster.machine(server).resume());
        cluster.settle();
        cluster.await(
                new TokenHolder("new").at(cluster.node(), node -> node.admin().setOperatorTokenHash("new")));
    }

    @Test
    void aPushIsJudgedWhenItIsSentToItsShard() {
        TestCluster cluster = new TestCluster(1, 3);
        Sensor dock = cluster.register(1).getFirst();
        cluster.await(cluster.admin().setOperatorTokenHash("new"));
        List<PushedReading> pushes = List.of(PushedReading.of(dock.id(), 9, cluster.sim.nowMillis()));

        Refusal refusal = cluster.refusal(
                TokenHolder.FIRST.at(cluster.node(), node -> node.registry().push(pushes, "")));

        assertThat(refusal.code()).isEqualTo(Refusal.Code.UNAUTHORIZED);
    }
}
