package org.harbinger.index.budget;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.harbinger.index.TestCluster.Transmission;
import org.harbinger.protocol.Radio.Reply;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A dock that an app wants read all the time gets a lower budget or another gateway. */
class ChangedBudgetTest {
    private static final long HOUR_NANOS = Duration.ofHours(1).toNanos();

    private final TestCluster cluster = new TestCluster(1, 1);

    /** Its bucket is full until that probe, so it has all its saved reads to lose. */
    @ParameterizedTest
    @CsvSource({"1, false", "4, false", "15, false", "1, true", "4, true"})
    void shouldKeepABudgetThatIsLoweredWhileAProbeIsOnItsWay(int budget, boolean removedFirst) {
        Sensor dock = dock("north", 30);
        cluster.replyDelay = Duration.ofSeconds(2);
        put(dock);
        cluster.settle();
        var _ = cluster.startSearch("s0", TestCluster.verifying(dock));
        assertThat(cluster.sim.runUntil(() -> cluster.transmissions.containsKey("d"), Duration.ofSeconds(5)))
                .isTrue();

        if (removedFirst) {
            cluster.await(cluster.registry().delete("d"));
        }
        put(dock("north", budget));
        demandFor(2 * 3_600);

        assertThat(mostInAnHour()).isEqualTo(budget);
    }

    /** Probes that are lost cost as much as those that are answered, and the retries must not pass the budget either. */
    @ParameterizedTest
    @CsvSource({"1, false", "6, false", "11, true", "29, true"})
    void shouldKeepALoweredBudgetOnALossyRadioAndInAnotherShard(int budget, boolean changesKind) {
        put(dock("north", 30));
        cluster.settle();
        demandFor(10);
        Sensor lowered = new Sensor(
                "d", changesKind ? "air-monitor" : TestCluster.KIND, "north", 51.5, -0.12, "", 0, budget, false);
        put(lowered);
        cluster.transmissions.get("d").clear();

        for (int step = 0; step < 2 * 360; step++) {
            cluster.reply = cluster.transmissions.get("d").size() % 4 == 1 ? Reply.NONE : Reply.fresh(7);
            cluster.demand(lowered);
            cluster.runSeconds(10);
        }

        assertThat(mostInAnHour()).isBetween(Math.max(1, budget - 3), budget);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldKeepTheBudgetAndTheNumbersThroughChangesOfGateway(boolean serverRestarts) {
        for (int change = 0; change < 12; change++) {
            put(dock(TestCluster.GATEWAYS.get(change % 2), 30));
            if (serverRestarts) {
                cluster.machine("s0").crash();
                cluster.start("s0");
                cluster.settle();
            }
            demandFor(400);
        }

        assertThat(mostInAnHour()).isBetween(27, 30);
        assertThat(cluster.transmissions.get("d"))
                .map(Transmission::seq)
                .isSorted()
                .doesNotHaveDuplicates();
    }

    private int mostInAnHour() {
        List<Transmission> sent = cluster.transmissions.get("d");
        return sent.stream()
                .mapToInt(first -> (int) sent.stream()
                        .filter(one -> first.nanos() <= one.nanos() && one.nanos() <= first.nanos() + HOUR_NANOS)
                        .count())
                .max()
                .orElseThrow();
    }

    private void demandFor(int seconds) {
        for (int second = 0; second < seconds; second += 10) {
            cluster.demand(dock("north", 30));
            cluster.runSeconds(10);
        }
    }

    private void put(Sensor sensor) {
        cluster.await(cluster.registry().put(sensor));
    }

    private static Sensor dock(String gateway, int readsPerHour) {
        return new Sensor("d", TestCluster.KIND, gateway, 51.5, -0.12, "", 0, readsPerHour, false);
    }
}
