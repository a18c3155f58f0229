package org.harbinger.index.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.harbinger.api.Answer;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.harbinger.index.admin.ClusterStatus;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** In a large cluster most servers never call each other, so an address that is lost must come from the metadata. */
class DamagedAddressesTest {
    private final TestCluster cluster = new TestCluster(1, 40);
    private List<Sensor> sensors;
    private String damaged;

    @BeforeEach
    void damageOneFileOfOneServer() {
        sensors = cluster.register(2_000);
        cluster.runSeconds(40);
        // There are fewer shards than servers, so not every server leads one.
        damaged = cluster.settle().groups().getLast().leader();
        assertThat(cluster.status().groups().getFirst().members())
                .as("the metadata's servers")
                .doesNotContain(damaged);

        cluster.machine(damaged).crash();
        assertThat(cluster.machine(damaged).disk().makeUnreadable("server")).contains("server");
        cluster.start(damaged);
        cluster.runSeconds(120);
        cluster.settle();
    }

    @Test
    void itAnswersWhollyAgain() {
        long whole = sensors.stream()
                .limit(100)
                .map(sensor ->
                        cluster.search(damaged, TestCluster.verifying(sensor).withWaitMillis(0)))
                .filter(Answer::complete)
                .count();

        assertThat(whole).as("whole answers of 100, while status is healthy").isEqualTo(100);
    }

    @Test
    void aGroupThatItLeadsGetsItsThirdCopyBack() {
        String follower = cluster.status().groups().stream()
                .filter(group -> group.leader().equals(damaged))
                .flatMap(group -> group.members().stream())
                .filter(name -> !name.equals(damaged))
                .findFirst()
                .orElseThrow();
        cluster.machine(follower).crash();
        cluster.runSeconds(300);

        ClusterStatus status = cluster.status();
        assertThat(status.groups())
                .as("%s", status.problems())
                .filteredOn(group -> group.copies() < 3)
                .isEmpty();
    }
}
