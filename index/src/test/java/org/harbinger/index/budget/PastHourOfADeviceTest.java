package org.harbinger.index.budget;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.harbinger.protocol.Radio.Reply;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Every sensor here is on one battery, whether or not that has been declared yet. Every third round of replies is lost. */
class PastHourOfADeviceTest {
    private final TestCluster cluster = new TestCluster(1, 1);

    @ParameterizedTest
    @CsvSource({"'', 1, false", "'', 0, false", "'', 1, true", "its former name, 1, false"})
    void followsASensorThatJoinsTheDevice(String formerDevice, int share, boolean removedFirst) {
        put(List.of(sensor(0, 30).withDevice(formerDevice, 30)));
        demandFor(3_000);
        if (removedFirst) {
            cluster.await(cluster.registry().delete("q0"));
        }

        put(IntStream.range(0, 30)
                .mapToObj(n -> sensor(29 - n, n == 29 ? share : 1))
                .toList());

        assertThatItKeepsToThirtyAndReads("q29");
    }

    @Test
    void outlastsARestoreThatKnowsNothingOfTheSensorsThatSpentIt() {
        spendTheHourAtOnce();
        NewCluster.restore(cluster, List.of());

        put(List.of(sensor(30, 30)));

        assertThatItKeepsToThirtyAndReads("q30");
    }

    @Test
    void isInDoubtForASensorThatWasRegisteredBeforeTheRestore() {
        put(List.of(sensor(0, 30)));
        cluster.await(cluster.admin().beginRestore(0));
        cluster.runSeconds(5);
        cluster.transmissions.clear();

        demandFor(3_500);

        assertThat(cluster.transmissions).isEmpty();
        assertThatItKeepsToThirtyAndReads("q0");
    }

    @Test
    void delaysNoSensorThatJoinsAloneOrAnHourLater() {
        put(List.of(sensor(0, 30).withDevice("", 30)));
        put(List.of(sensor(0, 20)));
        demandFor(3_700);
        assertThat(cluster.transmissions.get("q0")).hasSizeGreaterThan(15);

        put(List.of(sensor(1, 10)));
        demandFor(60);
        assertThat(cluster.transmissions).containsKey("q1");
    }

    private void spendTheHourAtOnce() {
        put(IntStream.range(0, 30).mapToObj(n -> sensor(n, 1)).toList());
        demandFor(60);
        assertThat(cluster.transmissions).hasSize(30);
    }

    private void assertThatItKeepsToThirtyAndReads(String id) {
        demandFor(4_500);
        List<Long> nanos = cluster.transmissions.values().stream()
                .flatMap(List::stream)
                .map(TestCluster.Transmission::nanos)
                .sorted()
                .toList();
        for (int i = 30; i < nanos.size(); i++) {
            assertThat(nanos.get(i) - nanos.get(i - 30)).isGreaterThan(3_600_000_000_000L);
        }
        assertThat(cluster.transmissions).containsKey(id);
    }

    private void put(List<Sensor> sensors) {
        assertThat(cluster.await(cluster.registry().putAll(sensors)).refused()).isEmpty();
    }

    private void demandFor(int seconds) {
        for (int step = 0; step < seconds / 20; step++) {
            cluster.reply = step % 3 == 2 ? Reply.NONE : Reply.fresh(7);
            cluster.demand(sensor(0, 0));
            cluster.runSeconds(20);
        }
    }

    private static Sensor sensor(int n, int share) {
        return Sensor.of("q" + n, TestCluster.KIND, "north", 51.5, -0.12).withDevice("post", share);
    }
}
