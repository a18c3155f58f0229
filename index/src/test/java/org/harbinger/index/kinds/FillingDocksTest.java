package org.harbinger.index.kinds;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.harbinger.api.Area;
import org.harbinger.api.Label;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.Rows;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.harbinger.protocol.Radio;
import org.junit.jupiter.api.Test;

/** Neighbouring docks of 30 that have held up to 6 bikes, and then each get 10 more. */
class FillingDocksTest implements Radio {
    private final TestCluster cluster = new TestCluster(5, 1);
    private int added;

    @Test
    void shouldNotPredictTwentyBikesInADockThatWasJustReadAtSixteenOrFewer() {
        cluster.radios = _ -> this;
        cluster.gateway("north").crash();
        cluster.startGateway("north");
        Random random = new Random(1);
        List<Sensor> docks = IntStream.range(0, 40)
                .mapToObj(n -> new Sensor(
                        "d" + n,
                        TestCluster.KIND,
                        "north",
                        51.5 + random.nextDouble(0.01),
                        random.nextDouble(0.01),
                        "",
                        30,
                        30,
                        false))
                .toList();
        cluster.await(cluster.registry().putAll(docks));
        assertThat(falseClaimsFor(3_600)).isEmpty();

        added = 10;

        assertThat(falseClaimsFor(3_600)).isEmpty();
    }

    /** Of 20 bikes, which no dock ever holds, by forecasts that rest on a reading under ten seconds old. */
    private List<String> falseClaimsFor(int seconds) {
        List<String> claims = new ArrayList<>();
        for (int second = 0; second < seconds; second += 10) {
            look(5);
            Rows rows = look(20);
            for (int row = 0; row < rows.size(); row++) {
                if (rows.label(row) == Label.PREDICTED_MATCH && rows.ageSeconds(row) < 10) {
                    claims.add("at %d s: %s read %.0f, %d s ago, and has %.4f"
                            .formatted(
                                    second,
                                    rows.id(row),
                                    rows.value(row),
                                    rows.ageSeconds(row),
                                    rows.probability(row)));
                }
            }
            cluster.runSeconds(10);
        }
        return claims;
    }

    private Rows look(int bikes) {
        Area area = new Area.Circle(51.505, 0.005, 2_000);
        return cluster.search("s0", Query.of(TestCluster.KIND, area, Range.atLeast(bikes), Mode.RELIABLE))
                .rows();
    }

    @Override
    public boolean reaches(String sensor) {
        return true;
    }

    @Override
    public void transmit(String sensor, long seq, Consumer<Reply> done) {
        int n = Integer.parseInt(sensor.substring(1));
        int passing = new SplittableRandom(n * 1_000_003L + cluster.sim.nowMillis() / 600_000).nextInt(3);
        done.accept(Reply.fresh(n % 5 + passing + added));
    }
}
