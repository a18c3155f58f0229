package org.harbinger.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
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

    private List<String> answeringS33() {
        return cluster.await(cluster.node("s33").contactTotals().gather()).stream()
                .map(Total::server)
                .toList();
    }
}
