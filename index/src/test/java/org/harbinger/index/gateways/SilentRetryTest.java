package org.harbinger.index.gateways;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.harbinger.api.Area;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.Rows;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.harbinger.protocol.Radio;
import org.junit.jupiter.api.Test;

/** Listed air monitors, whose max_age_s is 1,800. After two hours one loses three packets in a row, and no other. */
class SilentRetryTest implements Radio {
    private final TestCluster cluster = new TestCluster(5, 1);
    private final Map<String, Integer> toLose = new HashMap<>();

    @Test
    void shouldReadASensorWithinMaxAgeAndAMinuteThoughThreePacketsWereLost() {
        cluster.radios = _ -> this;
        cluster.gateway("north").crash();
        cluster.startGateway("north");
        Random random = new Random(1);
        cluster.await(cluster.registry()
                .putAll(IntStream.range(0, 40)
                        .mapToObj(n -> Sensor.of(
                                "a" + n,
                                "air-monitor",
                                "north",
                                51.5 + random.nextDouble(0.01),
                                random.nextDouble(0.01)))
                        .toList()));
        assertThat(oldestSecondsIn(7_200)).isLessThanOrEqualTo(1_860);

        toLose.put("a0", 3);

        assertThat(oldestSecondsIn(7_200)).isLessThanOrEqualTo(1_860);
    }

    private int oldestSecondsIn(int seconds) {
        Query clean = Query.of("air-monitor", new Area.Circle(51.505, 0.005, 2_000), Range.atMost(35), Mode.RELIABLE)
                .withWaitMillis(0);
        int oldest = 0;
        for (int second = 0; second < seconds; second += 10) {
            Rows rows = cluster.search("s0", clean).rows();
            oldest = Math.max(
                    oldest,
                    IntStream.range(0, rows.size()).map(rows::ageSeconds).max().orElseThrow());
            cluster.runSeconds(10);
        }
        return oldest;
    }

    @Override
    public boolean reaches(String sensor) {
        return true;
    }

    @Override
    public void transmit(String sensor, long seq, Consumer<Reply> done) {
        boolean lost = toLose.merge(sensor, -1, Integer::sum) >= 0;
        done.accept(lost ? Reply.NONE : Reply.fresh(3 + 0.1 * Math.sin(cluster.sim.nowMillis() / 1e6)));
    }
}
