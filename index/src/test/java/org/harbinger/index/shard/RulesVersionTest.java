package org.harbinger.index.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.harbinger.index.ShardReplicas;
import org.harbinger.index.TestCluster;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RulesVersionTest {
    @ParameterizedTest
    @ValueSource(ints = {9, 10})
    void shouldChangeAQuietShardsRulesOnceTheUpgradeIsFinalized(int before) throws IOException {
        TestCluster cluster = TestCluster.upgradedFrom(before, 1, 3);
        cluster.register(3);
        cluster.runSeconds(5);
        assertThat(storedRules(cluster)).containsExactly(before, before, before);

        cluster.await(cluster.node().upgrade().finalizeUpgrade());
        cluster.runSeconds(3);

        assertThat(storedRules(cluster)).containsExactly(11, 11, 11);
    }

    private static List<Integer> storedRules(TestCluster cluster) throws IOException {
        List<Integer> rules = new ArrayList<>();
        for (String server : cluster.running()) {
            ByteString.Output saved = ByteString.newOutput();
            ShardReplicas.docks(cluster, server).getFirst().snapshot().writeTo(saved);
            ShardImage image = ShardImage.of(saved.toByteString());
            rules.add(image.toState(new SplittableRandom(1), 0).rulesVersion);
        }
        return rules;
    }
}
