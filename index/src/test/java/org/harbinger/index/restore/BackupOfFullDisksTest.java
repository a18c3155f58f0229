package org.harbinger.index.restore;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.harbinger.index.directory.Registry.Registered;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader whose disk fills hands over. Only then do the others find that they cannot store a vote. */
class BackupOfFullDisksTest {
    @ParameterizedTest
    @ValueSource(strings = {"s0 s1", "s0 s2", "s1 s2", "s0 s1 s2"})
    void shouldHaveEverySensor(String full) {
        TestCluster cluster = new TestCluster(5, 3);
        List<Sensor> sensors = cluster.register(40);
        cluster.settle();
        List.of(full.split(" ", -1))
                .forEach(server -> cluster.machine(server).disk().setFull(true));
        cluster.refusal(cluster.registry().put(Sensor.of("late", TestCluster.KIND, "north", 51.5, -0.12)));

        assertThat(cluster.await(cluster.admin().currentTopology()).gateways()).hasSize(2);
        assertThat(cluster.await(cluster.registry().kindModel(TestCluster.KIND)))
                .isEmpty();
        assertThat(Backup.of(cluster).sensors()).map(Registered::sensor).containsExactlyInAnyOrderElementsOf(sensors);
    }

    static Stream<Arguments> instants() {
        return Stream.of("s0", "s0 s1", "s1 s2", "s0 s1 s2")
                .flatMap(full -> IntStream.range(0, 12).mapToObj(instant -> Arguments.of(full, instant)));
    }

    @ParameterizedTest
    @MethodSource("instants")
    void shouldHaveEachSensorAsBeforeOrAfterAWriteThatWasCutShort(String full, int instant) {
        TestCluster cluster = new TestCluster(5, full.equals("s0") ? 1 : 3);
        List<Sensor> sensors = cluster.register(40);
        cluster.settle();
        Sensor added = Sensor.of("late", TestCluster.KIND, "north", 51.5, -0.12);
        Sensor moved = Sensor.of(sensors.get(0).id(), TestCluster.KIND, "north", 40.7, -74);
        var saving = cluster.registry().putAll(List.of(added, moved));
        var removing = cluster.registry().delete(sensors.get(1).id());
        cluster.sim.runFor(Duration.ofMillis(2L * instant));
        List.of(full.split(" ", -1))
                .forEach(server -> cluster.machine(server).disk().setFull(true));
        cluster.runSeconds(40);

        List<Sensor> saved =
                Backup.of(cluster).sensors().stream().map(Registered::sensor).toList();

        assertThat(saved).containsAll(sensors.subList(2, 40)).map(Sensor::id).doesNotHaveDuplicates();
        assertThat(saved).containsAnyOf(sensors.get(0), moved);
        if (!saving.isCompletedExceptionally()) {
            assertThat(saved).contains(added, moved);
        }
        if (!removing.isCompletedExceptionally()) {
            assertThat(saved).doesNotContain(sensors.get(1));
        }
    }
}
