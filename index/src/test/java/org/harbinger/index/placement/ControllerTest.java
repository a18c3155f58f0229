package org.harbinger.index.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.harbinger.index.TestCluster;
import org.harbinger.index.metadata.Topology;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("fast")
class ControllerTest {
    @Test
    void shouldNoticeADeathWhileAPlanTakesLongAndRepairItAfterwards() {
        TestCluster cluster = new TestCluster(1, 6);
        String leader = cluster.settle().groups().getFirst().leader();
        String victim = leader.equals("s3") ? "s4" : "s3";

        cluster.machine(leader).stallBackground(Duration.ofSeconds(40));
        cluster.machine(victim).crash();
        cluster.runSeconds(35);
        Topology meanwhile = cluster.node(leader).topology();
        assertThat(meanwhile.isDown(victim)).isTrue();
        assertThat(meanwhile.groups()).anyMatch(group -> group.getWantedList().contains(victim));

        cluster.runSeconds(30);
        assertThat(cluster.node(leader).topology().groups())
                .allSatisfy(
                        group -> assertThat(group.getMembersList()).hasSize(5).doesNotContain(victim));
    }
}
