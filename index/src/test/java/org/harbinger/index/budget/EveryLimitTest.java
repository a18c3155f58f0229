package org.harbinger.index.budget;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.harbinger.api.Query;
import org.harbinger.api.Sensor;
import org.harbinger.api.SensorDraft;
import org.harbinger.index.TestCluster;
import org.harbinger.index.TestCluster.Transmission;
import org.harbinger.index.directory.BackedUp;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Sensors with every mix of limits are wanted all the time, while they go through the paths that carry a ledger, in a random order.
 * The model is the list of each one's contacts, which no limit may fall short of.
 */
class EveryLimitTest {
    private static final List<String> KINDS = List.of(TestCluster.KIND, "air-monitor");

    private final TestCluster cluster = new TestCluster(7, 1);
    private final List<Sensor> sensors = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void noPathAllowsMoreContactsThanALimit(long seed) {
        Random random = new Random(seed * 7_919);
        for (int hourly : List.of(1, 2, 7, 30)) {
            for (int daily : List.of(0, 1, 2, 12)) {
                sensors.add(sensor("d" + sensors.size(), TestCluster.KIND, hourly, daily));
            }
        }
        putAll();
        List<Runnable> paths = List.of(
                this::putAll,
                this::removeAndRegister,
                this::changeKinds,
                () -> NewCluster.restoreInto(cluster, backup(), true),
                () -> NewCluster.restore(cluster, backup()),
                this::importAndRestore);

        demandFor(600);
        importAndRestore();
        for (int step = 0; step < 12; step++) {
            demandFor(List.of(0, 300, 1_200, 4_500).get(random.nextInt(4)));
            paths.get(random.nextInt(paths.size())).run();
        }
        demandFor(1_200);

        assertThat(sensors).allSatisfy(sensor -> {
            assertThat(mostWithin(Duration.ofHours(1), sensor)).as("%s", sensor).isBetween(1L, (long)
                    sensor.readsPerHour());
            if (sensor.readsPerDay() > 0) {
                assertThat(mostWithin(Duration.ofDays(1), sensor))
                        .as("%s", sensor)
                        .isLessThanOrEqualTo(sensor.readsPerDay());
            }
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLimitThatIsLiftedOnAnyPathEndsWithinTheHour(boolean removedFirst) {
        sensors.add(sensor("d", TestCluster.KIND, 30, 1));
        putAll();
        demandFor(120);
        sensors.set(0, sensor("d", TestCluster.KIND, 30, 0));

        if (removedFirst) {
            removeAndRegister();
        } else {
            changeKinds();
        }
        demandFor(3_840);

        assertThat(cluster.transmissions.get("d")).hasSizeGreaterThan(1);
    }

    private void putAll() {
        assertThat(cluster.await(cluster.registry().putAll(sensors)).refused()).isEmpty();
    }

    private void removeAndRegister() {
        sensors.forEach(sensor -> cluster.await(cluster.registry().delete(sensor.id())));
        putAll();
    }

    private void changeKinds() {
        sensors.replaceAll(one ->
                sensor(one.id(), KINDS.get(1 - KINDS.indexOf(one.kind())), one.readsPerHour(), one.readsPerDay()));
        putAll();
    }

    private void importAndRestore() {
        List<BackedUp> backup = backup();
        NewCluster.create(cluster);
        cluster.await(cluster.registry()
                .putAll(sensors.stream()
                        .map(one -> new SensorDraft(
                                one.id(), one.kind(), "north", one.lat(), one.lon(), null, null, null, null))
                        .toList()));
        NewCluster.restoreInto(cluster, backup, false);
    }

    private List<BackedUp> backup() {
        return cluster.listAll().stream().map(BackedUp::of).toList();
    }

    private void demandFor(int seconds) {
        Query near = TestCluster.nearby();
        IntStream.range(0, seconds / 60).forEach(_ -> {
            cluster.search(
                    "s0",
                    Query.of(sensors.getFirst().kind(), near.area(), near.range(), near.mode())
                            .withThresholds(1, 0)
                            .withWaitMillis(500));
            cluster.runSeconds(60);
        });
    }

    private long mostWithin(Duration window, Sensor sensor) {
        List<Transmission> sent = cluster.transmissions.getOrDefault(sensor.id(), List.of());
        return sent.stream()
                .mapToLong(first -> sent.stream()
                        .filter(one -> first.nanos() <= one.nanos() && one.nanos() <= first.nanos() + window.toNanos())
                        .count())
                .max()
                .orElse(0);
    }

    private static Sensor sensor(String id, String kind, int readsPerHour, int readsPerDay) {
        return Sensor.of(id, kind, "north", 51.5, -0.12)
                .withDevice("", readsPerHour)
                .withReadsPerDay(readsPerDay);
    }
}
