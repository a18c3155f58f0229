package org.harbinger.index.readings;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.Consumer;
import org.harbinger.api.Area;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.harbinger.protocol.Radio;
import org.junit.jupiter.api.Test;

/** A river gauge that measures every ten minutes, and answers every read with its last sample and that sample's age. */
class StoredSampleTest implements Radio {
    private static final long PERIOD_MILLIS = 600_000;

    private final TestCluster cluster = new TestCluster(5, 1);

    @Test
    void shouldNotCallASensorSilentThatAnswersEveryRead() {
        cluster.radios = _ -> this;
        cluster.gateway("north").crash();
        cluster.startGateway("north");
        cluster.await(cluster.registry().put(Sensor.of("r", "river-gauge", "north", 51.5, -0.12)));
        Query flooded = Query.of("river-gauge", new Area.Circle(51.5, -0.12, 1), Range.atLeast(1), Mode.RELIABLE);

        int silentSeconds = 0;
        for (int second = 0; second < 7_200; second += 10) {
            cluster.search("s0", flooded);
            silentSeconds += cluster.await(cluster.registry().get("r")).misses() >= 2 ? 10 : 0;
            cluster.runSeconds(10);
        }

        assertThat(silentSeconds).as("of 7,200").isZero();
    }

    @Override
    public boolean reaches(String sensor) {
        return true;
    }

    @Override
    public void transmit(String sensor, long seq, Consumer<Reply> done) {
        long nowMillis = cluster.sim.nowMillis();
        long sample = nowMillis / PERIOD_MILLIS;
        done.accept(Reply.aged(0.95 + 0.1 * Math.sin(1.3 * (double) sample), nowMillis % PERIOD_MILLIS));
    }
}
