package org.harbinger.index.kinds;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.harbinger.api.Kind;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.harbinger.protocol.Radio.Reply;
import org.junit.jupiter.api.Test;

/** Apps ask only about docks. The gauges among them, and others far away, have been read once. */
class ShiftAlertsTest {
    private final TestCluster cluster = new TestCluster(1, 5);

    private List<Sensor> gauges(String name, double lat) {
        Random random = new Random(1);
        List<Sensor> gauges = IntStream.range(0, 200)
                .mapToObj(n -> Sensor.of(
                        name + n,
                        Kind.RIVER_GAUGE.name(),
                        "north",
                        lat + random.nextDouble(0.1),
                        -0.2 + random.nextDouble(0.15)))
                .toList();
        assertThat(cluster.await(cluster.registry().putAll(gauges)).refused()).isEmpty();
        return gauges;
    }

    private long readSince(long nanos, List<Sensor> sensors) {
        return sensors.stream()
                .filter(sensor -> cluster.transmissions.getOrDefault(sensor.id(), List.of()).stream()
                        .anyMatch(sent -> sent.nanos() > nanos))
                .count();
    }

    @Test
    void aMoveOfOneKindGetsAnotherKindReadNearby() {
        List<Sensor> docks = cluster.register(40);
        List<Sensor> near = gauges("near", 51.45);
        List<Sensor> far = gauges("far", 55);
        cluster.settle();
        cluster.runSeconds(3600);
        for (int round = 0; round < 4; round++) {
            docks.forEach(cluster::demand);
            cluster.runSeconds(130);
        }
        long calmNanos = cluster.sim.nowNanos();
        cluster.runSeconds(150);
        long inCalm = readSince(calmNanos, near);

        long stormNanos = cluster.sim.nowNanos();
        cluster.reply = Reply.fresh(25);
        docks.forEach(cluster::demand);
        cluster.runSeconds(150);

        assertThat(inCalm).isLessThan(3);
        assertThat(readSince(stormNanos, near)).isBetween(5L, 40L);
        assertThat(readSince(stormNanos, far)).isLessThan(3);
    }
}
