package org.harbinger.index.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.harbinger.index.TestCluster;
import org.harbinger.index.TokenHolder;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("fast")
class IntentOfReplacedTokenTest {
    private final TestCluster cluster = new TestCluster(1, 3);

    @Test
    void aRemovalThatWasHalfDoneChangesNothingAfterItsTokensReplacement() {
        String id = cluster.register(2).getFirst().id();
        cluster.settle();
        var _ = TokenHolder.FIRST.at(cluster.node("s2"), node -> node.registry().delete(id));
        cluster.sim.runUntil(this::hasIntent, Duration.ofSeconds(5));
        cluster.machine("s2").stallBackground(Duration.ofSeconds(20));

        cluster.await(cluster.node("s0").admin().setOperatorTokenHash("new"));
        List<String> acknowledged = cluster.completeIds("s0").orElseThrow();
        cluster.runSeconds(40);

        assertThat(cluster.completeIds("s0")).contains(acknowledged);
        assertThat(acknowledged).hasSize(1);
    }

    private boolean hasIntent() {
        return cluster.running().stream()
                .flatMap(server -> cluster.node(server).groups().stream())
                .anyMatch(group -> group.machine() instanceof DirectoryMachine partition
                        && !partition.unfinished().isEmpty());
    }
}
