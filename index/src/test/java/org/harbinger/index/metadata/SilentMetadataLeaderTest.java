package org.harbinger.index.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.harbinger.index.TestCluster;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Servers without a replica of the metadata have their polls open at a leader that hangs. */
class SilentMetadataLeaderTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 700, 1_400})
    void shouldRevokeAKeyOnEveryRunningServerWithinASecond(int millisIntoPoll) {
        TestCluster cluster = new TestCluster(1, 7);
        String leader = cluster.settle().groups().getFirst().leader();
        cluster.await(cluster.admin().putKey(new ApiKey("app", "hash of app", 5)));
        cluster.sim.runFor(Duration.ofMillis(200 + millisIntoPoll));
        List<String> others =
                cluster.running().stream().filter(one -> !one.equals(leader)).toList();
        String follower = cluster.node().topology().membersOf(Topology.METADATA_GROUP).stream()
                .filter(others::contains)
                .findFirst()
                .orElseThrow();
        assertThat(others).allMatch(one -> cluster.node(one).topology().key("app") != null);
        cluster.machine(leader).pause();

        assertThat(cluster.await(cluster.node(follower).admin().deleteKey("app")))
                .isTrue();
        cluster.runSeconds(1);

        assertThat(others).allMatch(one -> cluster.node(one).topology().key("app") == null);
    }
}
