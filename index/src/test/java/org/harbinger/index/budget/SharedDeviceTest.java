package org.harbinger.index.budget;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.harbinger.api.Refusal;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.harbinger.index.directory.BackedUp;
import org.harbinger.index.directory.Registry;
import org.harbinger.index.directory.Registry.BulkResult;
import org.harbinger.index.directory.Registry.Registered;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sensors with one battery, in different shards and partitions. */
class SharedDeviceTest {
    private static final String DEVICE = "post-7";
    private static final List<String> KINDS = List.of("bike-dock", "air-monitor", "river-gauge");

    @Test
    void sharesAddUpToThirtyAndAFreedOneWaitsAnHour() {
        TestCluster cluster = new TestCluster(1, 1);
        cluster.await(cluster.registry().putAll(List.of(sensor(0, 20), sensor(1, 5), sensor(2, 5))));
        assertThat(cluster.refusal(cluster.registry().put(sensor(3, 1))))
                .hasMessageContainingAll("post-7 has only 0", "q0 holds 20, q1 holds 5, q2 holds 5");
        cluster.await(cluster.registry().put(sensor(3, 0)));

        cluster.await(cluster.registry().put(sensor(0, 10)));
        cluster.await(cluster.registry().put(sensor(0, 12)));
        cluster.await(cluster.registry().delete("q1"));
        cluster.await(cluster.registry().put(sensor(2, 5).withDevice("another", 30)));
        cluster.runSeconds(3_600);
        assertThat(cluster.refusal(cluster.registry().put(sensor(3, 1))).code()).isEqualTo(Refusal.Code.CONFLICT);

        cluster.runSeconds(120);
        cluster.refusal(cluster.registry().put(sensor(3, 19)));
        cluster.await(cluster.registry().put(sensor(3, 18)));
        assertThat(cluster.await(cluster.registry().get("q3")).sensor()).isEqualTo(sensor(3, 18));
    }

    @Test
    void aDryRunRefusesWhatALoadWouldAndHoldsNothing() {
        TestCluster cluster = new TestCluster(2, 1);

        BulkResult checked =
                cluster.await(cluster.registry().checkAll(List.of(sensor(0, 20), sensor(1, 20), sensor(2, 10))));

        assertThat(checked.refused()).map(Registry.RefusedRow::index).containsExactly(1);
        cluster.await(cluster.registry().put(sensor(1, 30)));
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void racingWritersOnFailingServersNeverPassThirty(long seed) {
        TestCluster cluster = new TestCluster(seed, 3);
        Random random = new Random(seed);
        Map<String, Integer> highest = new HashMap<>();
        for (int round = 0; round < 8; round++) {
            for (int write = 0; write < 12; write++) {
                Sensor sensor = sensor(random.nextInt(9), random.nextInt(round + 2));
                Registry registry = cluster.node("s" + write % 3).registry();
                if (random.nextInt(6) == 0) {
                    registry.delete(sensor.id());
                } else {
                    registry.put(sensor).thenRun(() -> highest.merge(sensor.id(), sensor.readsPerHour(), Math::max));
                }
            }
            cluster.sim.runFor(Duration.ofMillis(random.nextInt(60)));
            String victim = "s" + random.nextInt(3);
            cluster.machine(victim).crash();
            cluster.runSeconds(5);
            cluster.start(victim);
            cluster.settle();
            cluster.listAll()
                    .forEach(
                            one -> highest.merge(one.sensor().id(), one.sensor().readsPerHour(), Math::max));
        }

        assertThat(highest.values().stream().mapToInt(Integer::intValue).sum())
                .as("the sum of the highest budgets that the sensors had")
                .isBetween(20, 30);
    }

    @Test
    void theClaimOfAWriteThatWasNeverRecordedIsFreed() {
        TestCluster cluster = new TestCluster(5, 1);
        List<Sensor> rivals = new ArrayList<>();
        for (int n = 0; n < 30; n++) {
            cluster.registry().put(sensor(n, 0).withDevice("d" + n, 30));
            cluster.sim.runFor(Duration.ofNanos(500_000L * n));
            cluster.machine("s0").crash();
            cluster.start("s0");
            cluster.runSeconds(10);
            if (cluster.await(cluster.registry().getAll(List.of("q" + n), false))
                    .isEmpty()) {
                rivals.add(sensor(100 + n, 0).withDevice("d" + n, 30));
            }
        }
        assertThat(cluster.await(cluster.registry().checkAll(rivals)).refused())
                .as("claims that outlived their writers")
                .isNotEmpty();

        cluster.runSeconds(3_800);

        assertThat(cluster.await(cluster.registry().putAll(rivals)).refused()).isEmpty();
    }

    @Test
    void aRestoreBringsBackWithoutABudgetASensorWhoseShareIsTaken() {
        TestCluster cluster = new TestCluster(7, 1);
        cluster.await(cluster.registry().put(sensor(0, 20)));
        cluster.await(cluster.admin().markRestore(true));
        cluster.await(cluster.admin().beginRestore(0));

        cluster.await(cluster.admin()
                .restoreSensors(Stream.of(sensor(1, 20), sensor(2, 10))
                        .map(sensor -> new BackedUp(sensor, null, 0, false, ByteString.EMPTY))
                        .toList()));

        assertThat(cluster.listAll())
                .map(Registered::sensor)
                .containsExactlyInAnyOrder(sensor(0, 20), sensor(1, 0), sensor(2, 10));
    }

    private static Sensor sensor(int n, int share) {
        return Sensor.of("q" + n, KINDS.get(n % KINDS.size()), "north", 51.5, -0.12)
                .withDevice(DEVICE, share);
    }
}
