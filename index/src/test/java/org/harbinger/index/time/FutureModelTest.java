package org.harbinger.index.time;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.harbinger.api.Kind;
import org.harbinger.api.Label;
import org.harbinger.api.Rows;
import org.harbinger.api.Sensor;
import org.harbinger.core.forecast.model.Fitter;
import org.harbinger.core.forecast.model.History;
import org.harbinger.index.TestCluster;
import org.harbinger.index.directory.Registry.ModelUpload;
import org.harbinger.protocol.Radio.Reply;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A model that was fitted on a machine whose clock is an hour ahead. */
@Tag("fast")
class FutureModelTest {
    private final TestCluster cluster = new TestCluster(5, 1);

    @Test
    void shouldNotLetHistoryFromTheFutureOverruleAReadingJustTaken() {
        Sensor dock = Sensor.of("d", TestCluster.KIND, "north", 51.5, -0.12);
        cluster.await(cluster.registry().put(dock));
        cluster.settle();
        long endMillis = cluster.sim.nowMillis() + 3_600_000;
        History history = History.ofSamples(
                LongStream.range(0, 3_000)
                        .map(i -> endMillis - (2_999 - i) * 121_000)
                        .toArray(),
                IntStream.range(0, 3_000).mapToDouble(i -> 10 + i / 30 % 3).toArray());
        byte[] model = Fitter.train(Kind.BIKE_DOCK, List.of(history), Fitter.Effort.QUICK, 1)
                .fitSensor(history);
        cluster.reply = Reply.fresh(0);
        cluster.demand(dock);

        // Refusing the model would be right too.
        cluster.await(cluster.registry()
                .putModel(new ModelUpload("d", ByteString.copyFrom(model)))
                .handle((_, _) -> 0));

        Rows rows = cluster.search("s0", TestCluster.nearby()).rows();
        assertThat(rows.value(0)).isZero();
        assertThat(rows.label(0)).as("at %s", rows.probability(0)).isNotEqualTo(Label.PREDICTED_MATCH);
    }
}
