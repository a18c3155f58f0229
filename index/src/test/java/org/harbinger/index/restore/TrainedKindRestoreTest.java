package org.harbinger.index.restore;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.harbinger.api.Answer;
import org.harbinger.api.Kind;
import org.harbinger.api.Query;
import org.harbinger.core.forecast.model.Fitter;
import org.harbinger.core.forecast.model.History;
import org.harbinger.index.TestCluster;
import org.harbinger.index.directory.BackedUp;
import org.harbinger.index.directory.Registry.Registered;
import org.harbinger.protocol.Radio;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Docks were calm in the history that their kind was trained on, and are ten times as lively since. */
class TrainedKindRestoreTest implements Radio {
    private static final int DOCKS = 45;
    private static final Query ALL = TestCluster.everything().withThresholds(1, 0);

    private final TestCluster old = new TestCluster(1, 1);
    private final TestCluster heir = new TestCluster(2, 1);
    private final Random random = new Random(1);
    private final double[] bikes = random.ints(DOCKS, 0, 11).asDoubleStream().toArray();

    @BeforeEach
    void trainAndThenReadForAnHour() {
        old.radios = _ -> this;
        for (String gateway : TestCluster.GATEWAYS) {
            old.gateway(gateway).crash();
            old.startGateway(gateway);
            heir.gateway(gateway).crash();
        }
        old.register(DOCKS);
        long[] times = IntStream.range(0, 500)
                .mapToLong(row -> old.sim.nowMillis() - (500 - row) * 180_000L)
                .toArray();
        List<History> calm = IntStream.range(0, DOCKS)
                .mapToObj(dock -> History.ofSamples(
                        times,
                        IntStream.range(0, times.length)
                                .mapToDouble(_ -> move(dock, 0.1))
                                .toArray()))
                .toList();
        old.await(old.registry()
                .putKindModel(
                        TestCluster.KIND,
                        ByteString.copyFrom(Fitter.train(Kind.BIKE_DOCK, calm, Fitter.Effort.QUICK, 1)
                                .kindModel())));
        for (int round = 0; round < 20; round++) {
            old.search("s0", ALL.withWaitMillis(2_000));
            old.runSeconds(180);
            IntStream.range(0, DOCKS).forEach(dock -> move(dock, 1));
        }
        assertThat(old.listAll()).as("sensors that a backup would mark").noneMatch(Registered::modelOutdated);
    }

    @Test
    void aRestoredClusterIsNoSurerThanTheOldOne() {
        restore();

        assertThat(expectedErrors(heir)).isGreaterThan(0.8 * expectedErrors(old));
    }

    /** The steps of {@code harbinger restore}. */
    private void restore() {
        List<BackedUp> backup = old.listAll().stream()
                .map(one -> new BackedUp(one.sensor(), one.reading(), 0, false, one.model()))
                .toList();
        ByteString kindModel = old.await(old.registry().kindModel(TestCluster.KIND));
        heir.sim.runFor(Duration.ofNanos(old.sim.nowNanos() - heir.sim.nowNanos()));
        heir.await(heir.admin().markRestore(true));
        heir.await(heir.registry().putKindModel(TestCluster.KIND, kindModel));
        heir.await(heir.admin().beginRestore(1_000));
        heir.await(heir.admin().restoreSensors(backup));
        heir.await(heir.admin().markRestore(false));
    }

    /** How many of its forecasts are wrong, by their own account. */
    private static double expectedErrors(TestCluster cluster) {
        Answer answer = cluster.search("s0", ALL);
        return IntStream.range(0, DOCKS)
                .mapToDouble(answer.rows()::probability)
                .map(chance -> Math.min(chance, 1 - chance))
                .sum();
    }

    private double move(int dock, double chance) {
        if (random.nextDouble() < chance) {
            bikes[dock] = Math.clamp(bikes[dock] + (random.nextBoolean() ? 1 : -1), 0, 10);
        }
        return bikes[dock];
    }

    @Override
    public boolean reaches(String sensor) {
        return true;
    }

    @Override
    public void transmit(String sensor, long seq, Consumer<Reply> done) {
        done.accept(Reply.fresh(bikes[Integer.parseInt(sensor.substring(1))]));
    }
}
