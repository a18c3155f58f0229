package org.harbinger.index.budget;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.harbinger.api.Area;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.harbinger.protocol.Radio;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Four hundred docks wander around a threshold, and a burst of queries at the default confidence comes once a minute. With far fewer, one
 * surprising reading moves the price by more than the size of a burst does.
 */
class HerdContactsTest {
    private static final Query QUERY =
            Query.of(TestCluster.KIND, new Area.Circle(51.5, -0.12, 2_000), Range.atLeast(5), Mode.RELIABLE);

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void fiveThousandQueriesCostLittleMoreThanFifty(long seed) {
        int few = contactsInFiveBursts(seed, 50);

        assertThat(few).isGreaterThan(200);
        assertThat((double) contactsInFiveBursts(seed, 5_000)).isLessThanOrEqualTo(1.1 * few);
    }

    private static int contactsInFiveBursts(long seed, int queries) {
        TestCluster cluster = new TestCluster(seed, 1);
        AtomicInteger contacts = new AtomicInteger();
        cluster.radios = _ -> new Radio() {
            @Override
            public boolean reaches(String sensor) {
                return true;
            }

            @Override
            public void transmit(String sensor, long seq, Consumer<Reply> done) {
                contacts.incrementAndGet();
                int bikes = bikes(
                        sensor.hashCode() + seed * 1_000_003,
                        Duration.ofNanos(cluster.sim.nowNanos()).toMinutes());
                cluster.sim.after(Duration.ofMillis(100), () -> done.accept(Reply.fresh(bikes)));
            }
        };
        cluster.gateway("north").crash();
        cluster.startGateway("north");
        cluster.await(cluster.registry()
                .putAll(IntStream.range(0, 400)
                        .mapToObj(n -> Sensor.of("d" + n, TestCluster.KIND, "north", 51.5 + n * 1e-5, -0.12))
                        .toList()));
        for (int step = 0; step < 60; step++) {
            cluster.search("s0", QUERY);
            cluster.runSeconds(30);
        }
        contacts.set(0);
        for (int burst = 0; burst < 5; burst++) {
            for (int n = 0; n < queries; n++) {
                var _ = cluster.startSearch("s0", QUERY);
                cluster.sim.runFor(Duration.ofSeconds(2).dividedBy(queries));
            }
            cluster.runSeconds(58);
        }
        return contacts.get();
    }

    private static int bikes(long seed, long minutes) {
        SplittableRandom random = new SplittableRandom(seed);
        int bikes = random.nextInt(12);
        for (long minute = 0; minute < minutes; minute++) {
            bikes = Math.clamp(bikes + (random.nextInt(4) == 0 ? random.nextInt(2) * 2L - 1 : 0), 0, 20);
        }
        return bikes;
    }
}
