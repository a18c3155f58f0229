package org.harbinger.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.harbinger.index.admin.ClusterStatus.GroupStatus;
import org.harbinger.index.map.ApiKey;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One loop of a server that follows the map is held up. Its other loops run, and no link is cut. */
class StalledMapFollowerTest {
    @Test
    @ExpectedToFail(value = "only its own replica tells it of a change", withExceptions = AssertionError.class)
    void shouldRevokeAKeyOnItWithinASecond() {
        TestCluster cluster = new TestCluster(1, 3);
        GroupStatus map = cluster.settle().groups().getFirst();
        cluster.await(cluster.admin().putKey(new ApiKey("app", "hash", 5)));
        cluster.runSeconds(1);
        String follower = map.members().stream()
                .filter(one -> !one.equals(map.leader()))
                .findFirst()
                .orElseThrow();
        cluster.machine(follower).stallLastLoop(Duration.ofSeconds(4));

        cluster.await(cluster.node(map.leader()).admin().deleteKey("app"));
        cluster.runSeconds(1);

        assertThat(cluster.node(follower).topology().key("app")).isNull();
    }
}
