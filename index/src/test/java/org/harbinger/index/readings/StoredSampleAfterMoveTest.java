package org.harbinger.index.readings;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.Consumer;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.harbinger.index.directory.Registry.Registered;
import org.harbinger.protocol.Radio;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A gauge takes a sample, is moved or becomes another kind, and goes on answering with that sample. */
class StoredSampleAfterMoveTest implements Radio {
    private final TestCluster cluster = new TestCluster(5, 1);
    private long sampledMillis;
    private int answers;

    @ParameterizedTest
    @CsvSource({"river-gauge, 52.5", "air-monitor, 51.5"})
    void shouldTakeOnlyASampleFromAfterTheMove(String kind, double lat) {
        cluster.radios = _ -> this;
        cluster.gateway("north").crash();
        cluster.startGateway("north");
        Sensor before = Sensor.of("r", "river-gauge", "north", 51.5, -0.12);
        cluster.await(cluster.registry().put(before));
        sampledMillis = cluster.sim.nowMillis();
        assertThat(read(before).reading()).isNotNull();

        Sensor moved = Sensor.of("r", kind, "north", lat, -0.12);
        cluster.await(cluster.registry().put(moved));
        assertThat(read(moved).reading()).isNull();

        // A place that is only measured again rebuilds the sensor's row, as a snapshot or a split does.
        Sensor nudged = Sensor.of("r", kind, "north", lat + 1e-5, -0.12);
        cluster.await(cluster.registry().put(nudged));
        assertThat(read(nudged).reading()).isNull();

        sampledMillis = cluster.sim.nowMillis();
        assertThat(read(nudged).reading()).isNotNull();
    }

    @Test
    void shouldNotTakeItAfterADeletionEither() {
        cluster.radios = _ -> this;
        cluster.gateway("north").crash();
        cluster.startGateway("north");
        cluster.await(cluster.registry().put(Sensor.of("r", "river-gauge", "north", 51.5, -0.12)));
        sampledMillis = cluster.sim.nowMillis();
        cluster.runSeconds(30);
        Sensor moved = Sensor.of("r", "river-gauge", "north", 52.5, -0.12);
        cluster.await(cluster.registry().put(moved));

        cluster.await(cluster.registry().delete("r"));
        cluster.await(cluster.registry().put(moved));

        assertThat(read(moved).reading()).isNull();
    }

    /** The planner may have just read it unasked. A gauge that repeats its sample then rests for 30 s, and twice as long after each repeat, so searches go on until it is read. */
    private Registered read(Sensor sensor) {
        cluster.runSeconds(300);
        int earlier = answers;
        for (int searches = 0; searches < 125 && answers == earlier; searches++) {
            cluster.demand(sensor);
            cluster.runSeconds(2);
        }
        assertThat(answers).isGreaterThan(earlier);
        Registered now = cluster.await(cluster.registry().get(sensor.id()));
        assertThat(now.misses()).isZero();
        return now;
    }

    @Override
    public boolean reaches(String sensor) {
        return true;
    }

    @Override
    public void transmit(String sensor, long seq, Consumer<Reply> done) {
        answers++;
        done.accept(Reply.aged(4, cluster.sim.nowMillis() - sampledMillis));
    }
}
