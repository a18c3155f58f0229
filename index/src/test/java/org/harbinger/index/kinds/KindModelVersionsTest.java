package org.harbinger.index.kinds;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.assertj.core.util.introspection.FieldSupport;
import org.harbinger.api.Kind;
import org.harbinger.cluster.Replicas;
import org.harbinger.index.IndexNode;
import org.harbinger.index.KindModels;
import org.harbinger.index.TestCluster;
import org.harbinger.index.shard.ShardMachine;
import org.harbinger.sim.NetworkConditions;
import org.junit.jupiter.api.Test;

/** Two uploads of a kind's model at once reach its shards in any order, so only their versions can make those agree. */
class KindModelVersionsTest {
    private static final NetworkConditions UNRULY =
            new NetworkConditions(Duration.ofMillis(1), Duration.ofMillis(2), 0, 0, 0.2, Duration.ofMillis(150));

    @Test
    void shouldLeaveEveryShardWithTheSameModel() {
        TestCluster cluster = new TestCluster(1, 5);
        cluster.register(300);
        cluster.settle();
        cluster.sim.network().setConditions(UNRULY);
        List<ByteString> models = List.of(KindModels.of(1), KindModels.of(2));

        for (int round = 0; round < 60; round++) {
            cluster.await(CompletableFuture.allOf(
                    upload(cluster.node("s3"), models.getFirst()), upload(cluster.node("s4"), models.getLast())));
            cluster.runSeconds(1);

            assertThat(modelsHeld(cluster).distinct()).as("round %d", round).hasSize(1);
        }
    }

    /** On a network this slow, a server may be unable to tell that two writes came together. One repeat must do. */
    private static CompletableFuture<Void> upload(IndexNode node, ByteString model) {
        return node.registry()
                .putKindModel(TestCluster.KIND, model)
                .exceptionallyCompose(_ -> node.registry().putKindModel(TestCluster.KIND, model));
    }

    @Test
    void shouldNotGiveALateModelToTheNextKindOfThatName() {
        TestCluster cluster = new TestCluster(2, 5);
        cluster.settle();
        ByteString model = KindModels.of(1);
        for (int moment = 0; moment < 20; moment++) {
            CompletableFuture<?> late = cluster.node("s4").registry().putKindModel(TestCluster.KIND, model);
            cluster.sim.runFor(Duration.ofNanos(400_000L * moment));
            cluster.sim.network().isolate(cluster.machine("s4"));
            cluster.runSeconds(1);
            cluster.await(cluster.admin().deleteKind(TestCluster.KIND));
            cluster.await(cluster.admin().putKind(Kind.BIKE_DOCK));
            cluster.sim.network().heal();
            cluster.await(late.handle((_, _) -> 0));

            assertThat(cluster.await(cluster.registry().kindModel(TestCluster.KIND))
                            .size())
                    .as("at moment %d", moment)
                    .isZero();
            cluster.settle();
        }
    }

    private static Stream<ByteString> modelsHeld(TestCluster cluster) {
        return cluster.running().stream()
                .map(name -> FieldSupport.extraction().fieldValue("replicas", Replicas.class, cluster.node(name)))
                .flatMap(replicas -> replicas.groups().stream())
                .filter(group -> group.isLeading()
                        && cluster.node().topology().shardsOf(TestCluster.KIND).stream()
                                .anyMatch(shard -> shard.group() == group.id()))
                .map(group -> ((ShardMachine) group.machine()).view().kindModel());
    }
}
