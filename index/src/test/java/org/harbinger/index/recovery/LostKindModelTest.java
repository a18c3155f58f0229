package org.harbinger.index.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.harbinger.index.TestCluster.KIND;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.stream.LongStream;
import org.harbinger.api.Kind;
import org.harbinger.core.forecast.model.Fitter;
import org.harbinger.core.forecast.model.History;
import org.harbinger.index.TestCluster;
import org.harbinger.index.metadata.Topology;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * A shard that replaces a lost one needs the model that its kind shares. The registry shows that of the kind's first
 * shard, so that is the one lost here. If another is lost, `restore` sees the first one's, and uploads nothing.
 */
@Tag("fast")
class LostKindModelTest {
    @Test
    void shouldKeepAKindsModelWhileOtherShardsStillHaveIt() {
        TestCluster cluster = new TestCluster(4, 7);
        cluster.register(300);
        long[] times = LongStream.range(0, 300).map(n -> n * 600_000).toArray();
        double[] bikes = LongStream.range(0, 300).mapToDouble(n -> n * n % 11).toArray();
        ByteString model = ByteString.copyFrom(
                Fitter.train(Kind.BIKE_DOCK, List.of(History.ofSamples(times, bikes)), Fitter.Effort.QUICK, 1)
                        .kindModel());
        cluster.await(cluster.registry().putKindModel(KIND, model));
        cluster.settle();
        for (int added = 7; firstShard(cluster).containsAll(mapOf(cluster)); added++) {
            assertThat(added).isLessThan(20);
            cluster.start("s" + added);
            cluster.await(cluster.admin().drain(firstShard(cluster).getFirst(), true));
            cluster.settle();
        }
        List<String> lost = firstShard(cluster);
        assertThat(cluster.node().topology().shardsOf(KIND)).anyMatch(shard -> !lost.containsAll(shard.members()));

        lost.forEach(server -> cluster.machine(server).crash());
        cluster.runSeconds(2);
        cluster.await(cluster.admin().forceRecoveryOfCopies(lost));
        cluster.runSeconds(30);

        assertThat(cluster.await(cluster.registry().kindModel(KIND)).size()).isEqualTo(model.size());
    }

    private static List<String> firstShard(TestCluster cluster) {
        return List.copyOf(cluster.node().topology().shardAt(KIND, 0).members());
    }

    private static List<String> mapOf(TestCluster cluster) {
        return cluster.node().topology().membersOf(Topology.METADATA_GROUP);
    }
}
