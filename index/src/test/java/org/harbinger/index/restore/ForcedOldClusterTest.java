package org.harbinger.index.restore;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.harbinger.api.GenerationFence;
import org.harbinger.index.MetadataWaits;
import org.harbinger.index.Rescues;
import org.harbinger.index.TestCluster;
import org.harbinger.knownbugs.KnownBug;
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
    @KnownBug(
            value = "Its recovery is the later one by the clock: journal/bugs/forced-old-cluster-wins.md",
            failsWith = "a client takes the new cluster's answers")
    void shouldNotTurnClientsAgainstTheNewCluster() {
        old.await(old.admin().forceRecovery(List.of("s0")));

        GenerationFence client = new GenerationFence();
        client.admits(next.node().topology().statedGeneration());
        client.admits(old.node().topology().statedGeneration());

        assertThat(client.admits(next.node().topology().statedGeneration()))
                .as("a client takes the new cluster's answers")
                .isTrue();
    }
}
