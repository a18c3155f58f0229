package org.harbinger.index.restore;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.harbinger.api.ClusterGeneration;
import org.harbinger.api.GenerationFence;
import org.harbinger.index.MetadataWaits;
import org.harbinger.index.Rescues;
import org.harbinger.index.TestCluster;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One server of three was rescued into a new cluster. The other two start again, and are enough for a forced recovery. */
class ForcedOldClusterTest {
    private final TestCluster old = new TestCluster(1, 3);
    private TestCluster next;

    @BeforeEach
    void replaceItAndStartTheLostServers() {
        old.register(20);
        old.settle();
        List<String> lost = List.of("s1", "s2");
        lost.forEach(server -> old.machine(server).losePower());
        next = Rescues.replace(old, List.of("s0"));
        MetadataWaits.startAfter(old, lost, 0);
    }

    /** They cannot know of the rescue, so only the operator can keep them from going on. */
    @Test
    void shouldWarnOfARescueWhereItAdvisesARecovery() {
        assertThat(old.status().problems().getFirst().action())
                .containsSubsequence("a rescue", "force nothing", "harbinger servers recover --lost s0");
    }

    @Test
    void shouldNotTurnClientsAgainstTheNewCluster() {
        old.await(old.admin().forceRecovery(List.of("s0")));

        assertClientsPrefer(next, old.node().topology().statedGeneration());
    }

    @Test
    void shouldNotTurnClientsAgainstTheReplacementOfAReplacement() {
        List<String> lost = List.of("n1", "n2");
        next.settle();
        ClusterGeneration before = next.node().topology().statedGeneration();
        lost.forEach(server -> next.machine(server).losePower());
        TestCluster third = Rescues.replace(next, List.of("n0"));
        MetadataWaits.startAfter(next, lost, 3_600);

        next.await(next.admin().forceRecovery(List.of("n0")));

        assertClientsPrefer(next, before);
        assertClientsPrefer(third, next.node().topology().statedGeneration());
    }

    private static void assertClientsPrefer(TestCluster later, ClusterGeneration earlier) {
        ClusterGeneration stated = later.node().topology().statedGeneration();
        GenerationFence client = new GenerationFence();
        assertThat(client.admits(earlier)).isTrue();

        assertThat(client.admits(stated)).isTrue();
        assertThat(client.admits(earlier)).isFalse();
        assertThat(stated.toString()).as("as the JavaScript client reads it").matches("[0-9a-f]+\\.\\d{1,15}");
    }
}
