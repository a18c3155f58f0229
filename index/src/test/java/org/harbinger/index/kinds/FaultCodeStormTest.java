package org.harbinger.index.kinds;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.harbinger.api.Area;
import org.harbinger.api.Kind;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.Sensor;
import org.harbinger.core.forecast.model.Fitter;
import org.harbinger.core.forecast.model.History;
import org.harbinger.index.TestCluster;
import org.harbinger.index.directory.Registry.ModelUpload;
import org.harbinger.protocol.Radio.Reply;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** No dock has ever held over 3 bikes. Some answer 888, which looks like a storm. The others are paused. */
class FaultCodeStormTest {
    private static final int DOCKS = 30;
    private static final int FAULTY = 8;
    private static final int SAMPLES = 288;

    private final TestCluster cluster = new TestCluster(1, 1);

    @BeforeEach
    void readTheFaultyDocks() {
        cluster.register(0);
        ByteString model = nearlyEmptyAllDay();
        List<Sensor> docks =
                IntStream.range(0, DOCKS).mapToObj(FaultCodeStormTest::dock).toList();
        for (Sensor dock : docks) {
            cluster.await(cluster.registry().put(dock));
            cluster.await(cluster.registry().putModel(new ModelUpload(dock.id(), model)));
        }
        cluster.settle();
        assertThat(predictedMatches()).isZero();
        cluster.reply = Reply.fresh(888);
        for (Sensor dock : docks.subList(0, FAULTY)) {
            cluster.demand(dock);
            cluster.runSeconds(1);
        }
    }

    @Test
    void shouldPredictNoMatchOnceTheirValueIsAFaultCode() {
        declareTheirCode();

        assertThat(predictedMatches()).isZero();
    }

    private void declareTheirCode() {
        Kind withCode = new Kind(TestCluster.KIND, "bikes", Kind.BIKE_DOCK.family(), 0, 1000, null, List.of(888.0));

        cluster.await(cluster.admin().putKind(withCode));
        cluster.runSeconds(2);
    }

    @Test
    void shouldPredictNoMatchIfEachFaultyDockHasSentATrueValueSince() {
        cluster.runSeconds(130);
        cluster.reply = Reply.fresh(2);
        for (int number = 0; number < FAULTY; number++) {
            cluster.demand(dock(number));
            cluster.runSeconds(1);
        }

        declareTheirCode();

        assertThat(predictedMatches()).isZero();
    }

    @Test
    void shouldKeepAStormThatTheNewCodeHasNoPartIn() {
        long before = predictedMatches();
        Kind withCode = new Kind(TestCluster.KIND, "bikes", Kind.BIKE_DOCK.family(), 0, 1000, null, List.of(999.0));

        cluster.await(cluster.admin().putKind(withCode));
        cluster.runSeconds(2);

        assertThat(predictedMatches()).isPositive().isGreaterThanOrEqualTo(before);
    }

    private long predictedMatches() {
        Query query = Query.of(TestCluster.KIND, Area.EVERYWHERE, Range.atLeast(15), Mode.RELIABLE);
        return cluster.search("s0", query.withWaitMillis(0)).counts().predictedMatch();
    }

    /** They stand in a line, with the faulty ones spread along it. */
    private static Sensor dock(int number) {
        double lat = 51.5 + 0.001 * (number * 7 % DOCKS);
        return new Sensor("d" + number, TestCluster.KIND, "north", lat, -0.12, "", 0, 30, number >= FAULTY);
    }

    private ByteString nearlyEmptyAllDay() {
        long endMillis = cluster.sim.nowMillis() - 30_000;
        History history = History.ofSamples(
                LongStream.rangeClosed(1 - SAMPLES, 0)
                        .map(i -> endMillis + 300_000 * i)
                        .toArray(),
                IntStream.range(0, SAMPLES).map(i -> i / 7 % 4).asDoubleStream().toArray());
        return ByteString.copyFrom(Fitter.train(Kind.BIKE_DOCK, List.of(history), Fitter.Effort.QUICK, 1)
                .fitSensor(history));
    }
}
