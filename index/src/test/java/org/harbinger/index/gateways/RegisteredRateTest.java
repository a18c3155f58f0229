package org.harbinger.index.gateways;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.harbinger.api.Area;
import org.harbinger.api.Gateway;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.harbinger.protocol.Radio;
import org.harbinger.sim.Simulation;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A gateway that could transmit 1,000 times a second is registered for fewer, and serves many shards of three kinds. */
class RegisteredRateTest {
    private static final List<String> KINDS = List.of("bike-dock", "air-monitor", "river-gauge");

    private record SlowToSend(Radio radio, Simulation sim, Random random, long sendDelayMillis) implements Radio {
        @Override
        public boolean reaches(String sensor) {
            return true;
        }

        @Override
        public void transmit(String sensor, long seq, Consumer<Reply> done) {
            sim.after(Duration.ofMillis(random.nextLong(sendDelayMillis + 1)), () -> radio.transmit(sensor, seq, done));
        }
    }

    @ParameterizedTest
    @CsvSource({"0.25, 0", "2, 0", "20, 0", "20, 400"})
    void shouldNeverTransmitFasterThanItIsRegisteredFor(double rate, int sendDelayMillis) {
        TestCluster cluster = new TestCluster(1, 1);
        Random random = new Random(1);
        cluster.radios = host -> new SlowToSend(cluster.plainRadio(host), cluster.sim, random, sendDelayMillis);
        cluster.gateway("north").crash();
        cluster.startGateway("north");
        cluster.await(cluster.admin().putGateways(List.of(new Gateway("north", "north:1", rate, false))));
        cluster.await(cluster.registry()
                .putAll(IntStream.range(0, 600)
                        .mapToObj(n ->
                                Sensor.of("d" + n, KINDS.get(n % 3), "north", 51.5 + random.nextDouble(0.02), -0.12))
                        .toList()));

        for (int step = 0; step < 15; step++) {
            for (String kind : KINDS) {
                Query all = Query.of(kind, new Area.Circle(51.5, -0.12, 4_000), Range.atLeast(5), Mode.RELIABLE);
                var _ = cluster.startSearch("s0", all.withThresholds(1, 0));
            }
            cluster.runSeconds(4);
        }

        List<Long> nanos = cluster.transmissions.values().stream()
                .flatMap(List::stream)
                .map(TestCluster.Transmission::nanos)
                .sorted()
                .toList();
        int burst = Math.max(1, (int) rate);
        assertThat(nanos).hasSizeGreaterThan((int) (10 * rate));
        for (int i = burst; i < nanos.size(); i++) {
            assertThat(nanos.get(i) - nanos.get(i - burst)).isGreaterThanOrEqualTo((long) (1e9 * burst / rate));
        }
    }
}
