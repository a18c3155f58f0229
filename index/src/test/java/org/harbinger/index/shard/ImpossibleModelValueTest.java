package org.harbinger.index.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.List;
import org.harbinger.api.Kind;
import org.harbinger.api.Label;
import org.harbinger.api.Sensor;
import org.harbinger.core.forecast.model.Fitter;
import org.harbinger.core.forecast.model.History;
import org.harbinger.index.ShardReplicas;
import org.harbinger.index.TestCluster;
import org.harbinger.index.directory.Registry.ModelUpload;
import org.harbinger.index.shard.wire.StateHeader;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A paused dock has never been read, and its uploaded history ends in 888 bikes. */
@Tag("fast")
class ImpossibleModelValueTest {
    private static final Kind WITH_CODE =
            new Kind("bike-dock", "bikes", Kind.BIKE_DOCK.family(), 0, 1000, null, List.of(888.0));

    private final TestCluster cluster = new TestCluster(1, 3);

    @BeforeEach
    void register() {
        register(0);
        cluster.settle();
    }

    @Test
    void isNoEvidenceOnceThatIsAFaultCode() {
        upload();
        assertThat(labels()).containsOnly(Label.PREDICTED_MATCH);

        cluster.await(cluster.admin().putKind(WITH_CODE));

        assertThat(labels()).containsOnly(Label.UNCHECKED);
    }

    @Test
    void isNoEvidenceIfThatWasAFaultCodeAlready() {
        cluster.await(cluster.admin().putKind(WITH_CODE));

        upload();

        assertThat(labels()).containsOnly(Label.UNCHECKED);
    }

    @Test
    void isNoEvidenceOnceTheDockIsTooSmallForThat() {
        upload();

        register(20);

        assertThat(labels()).containsOnly(Label.UNCHECKED);
    }

    /** Replicas open the release's state as it was, and all drop the value at one entry of the log. */
    @Test
    void isNoEvidenceSoonAfterAnUpgradeFromAReleaseThatKeptIt() throws IOException {
        upload();
        cluster.runSeconds(1);
        List<ShardImage> before = cluster.running().stream().map(this::image).toList();
        cluster.await(cluster.admin().putKind(WITH_CODE));
        cluster.runSeconds(1);
        for (String server : cluster.running()) {
            ShardImage now = image(server);
            StateHeader.Builder header = now.header().toBuilder();
            header.getKindBuilder().clearJudgesModels();
            shard(server)
                    .restore(new ShardImage(header.build(), before.getFirst().rows(), now.fences())
                            .toBytes()
                            .newInput());
            assertThat(shard(server).contents().forecaster().lastValue(0)).isEqualTo(888);
        }

        cluster.runSeconds(3);

        assertThat(labels()).containsOnly(Label.UNCHECKED);
    }

    private ShardMachine shard(String server) {
        return ShardReplicas.docks(cluster, server).getFirst();
    }

    private ShardImage image(String server) {
        ByteString.Output saved = ByteString.newOutput();
        try {
            shard(server).snapshot().writeTo(saved);
        } catch (IOException e) {
            throw new AssertionError(e);
        }
        return ShardImage.of(saved.toByteString());
    }

    private void register(int capacity) {
        cluster.await(cluster.registry()
                .put(new Sensor("d", TestCluster.KIND, "north", 51.5, -0.12, "", capacity, 30, true)));
    }

    private void upload() {
        History history = History.ofSamples(new long[] {cluster.sim.nowMillis() - 30_000}, new double[] {888});
        byte[] model = Fitter.train(Kind.BIKE_DOCK, List.of(history), Fitter.Effort.QUICK, 1)
                .fitSensor(history);
        cluster.await(cluster.registry().putModel(new ModelUpload("d", ByteString.copyFrom(model))));
    }

    private List<Label> labels() {
        return cluster.running().stream()
                .map(server ->
                        cluster.search(server, TestCluster.everything()).rows().label(0))
                .toList();
    }
}
