package org.harbinger.index.gateways;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.harbinger.api.Sensor;
import org.harbinger.index.ArmedDocks;
import org.harbinger.index.TestCluster;
import org.junit.jupiter.api.Test;

/** 44 docks behind one gateway and 4 behind another, whose bikes come and go at random. */
class LongGatewayOutageTest {
    private static final int DOCKS = 48;
    private static final int SOUTHERN = 4;

    @Test
    void shouldNotReadOtherDocksOftenerWhileAGatewayIsDown() {
        double usual = readsADockHourInTheNorth(false);

        assertThat(readsADockHourInTheNorth(true))
                .as("reads a dock-hour in the north, 18 to 24 hours into the south's outage (usually %.1f)", usual)
                .isLessThan(1.25 * usual);
    }

    private static double readsADockHourInTheNorth(boolean southFails) {
        TestCluster cluster = new TestCluster(1, 1);
        ArmedDocks radio = new ArmedDocks(cluster.sim);
        cluster.radios = _ -> radio;
        for (String gateway : TestCluster.GATEWAYS) {
            cluster.gateway(gateway).crash();
            cluster.startGateway(gateway);
        }
        List<Sensor> docks = IntStream.range(0, DOCKS)
                .mapToObj(n -> Sensor.of("d" + n, TestCluster.KIND, n < SOUTHERN ? "south" : "north", 51.5, -n / 300.0))
                .toList();
        cluster.await(cluster.registry().putAll(docks));
        Random random = new Random(1);
        int[] bikes = random.ints(DOCKS, 0, 16).toArray();
        int before = 0;
        for (int hour = -6; hour < 24; hour++) {
            if (hour == 0 && southFails) {
                cluster.gateway("south").crash();
            }
            before = hour == 18 ? northernReads(radio) : before;
            for (int second = 0; second < 3600; second += 10) {
                for (int n = 0; n < DOCKS; n++) {
                    int step = random.nextInt(60) > 0 ? 0 : random.nextBoolean() ? 1 : -1;
                    bikes[n] = Math.clamp(bikes[n] + step, 0, 15);
                    radio.dock("d" + n).set(bikes[n]);
                }
                cluster.search("s0", TestCluster.nearby());
                cluster.runSeconds(10);
            }
        }
        return (northernReads(radio) - before) / 6.0 / (DOCKS - SOUTHERN);
    }

    private static int northernReads(ArmedDocks radio) {
        return IntStream.range(SOUTHERN, DOCKS)
                .map(n -> radio.dock("d" + n).contactMillis.size())
                .sum();
    }
}
