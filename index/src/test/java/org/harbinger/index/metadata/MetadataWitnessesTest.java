package org.harbinger.index.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.harbinger.index.TestCluster;
import org.harbinger.index.admin.ClusterStatus;
import org.junit.jupiter.api.Test;

/** A large cluster always has a few dead servers. */
class MetadataWitnessesTest {
    private final TestCluster cluster = TestCluster.withThreeCopies(1, 40);

    @Test
    void theMapElectsAfterTwoOfItsServersRestartThoughTwoStrangersAreDead() {
        cluster.register(2_000);
        List<String> metadata = cluster.settle().groups().getFirst().members();
        for (String dead : List.of("s20", "s30")) {
            assertThat(metadata).doesNotContain(dead);
            cluster.machine(dead).crash();
            cluster.runSeconds(60);
        }
        assertThat(cluster.status().groups()).allMatch(group -> group.copies() == 3);

        for (String name : metadata.subList(0, 2)) {
            cluster.machine(name).crash();
            cluster.start(name);
        }
        cluster.runSeconds(300);

        ClusterStatus status = cluster.status();
        assertThat(status.groups())
                .as("%s", status.problems().getFirst())
                .filteredOn(group -> group.leader().isEmpty())
                .isEmpty();
    }
}
