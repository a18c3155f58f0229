package org.harbinger.index.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.junit.jupiter.api.Test;

/** The shares of a device change while one server of three is away, and a recovery then goes on from that server. */
class RecoveredSharesTest {
    private static final List<String> LOST = List.of("s0", "s1");

    private final TestCluster cluster = new TestCluster(1, 3);

    @Test
    void shouldNotSpendAForgottenShareAgainWithinTheHour() {
        cluster.runSeconds(1); // The survivor must have saved the gateways, which so far only a majority has.
        cluster.machine("s2").crash();
        spendTheHourAtOnce();
        recover();

        cluster.await(cluster.registry().put(sensor(30, 30)));
        demandOnceALostLedgerAllows();
        assertThat(contacts()).isEqualTo(30);

        cluster.runSeconds(3_700);
        cluster.await(cluster.registry().put(sensor(99, 30).withDevice("another", 30)));
        demandOnceALostLedgerAllows();
        assertThat(cluster.transmissions).as("after the hour").containsKeys("q30", "q99");
    }

    @Test
    void shouldNotReadASensorWhoseShareHadPassedToOthers() {
        cluster.await(cluster.registry().put(sensor(99, 30)));
        cluster.runSeconds(1);
        cluster.machine("s2").crash();
        cluster.await(cluster.registry().delete("q99"));
        cluster.runSeconds(3_700);
        spendTheHourAtOnce();

        recover();
        demandOnceALostLedgerAllows();

        assertThat(contacts()).isEqualTo(30);
    }

    private void spendTheHourAtOnce() {
        List<Sensor> sensors =
                IntStream.range(0, 30).mapToObj(n -> sensor(n, 1)).toList();
        assertThat(cluster.await(cluster.registry().putAll(sensors)).refused()).isEmpty();
        cluster.runSeconds(5);
        cluster.demand(sensors.getFirst());
        assertThat(contacts()).isEqualTo(30);
    }

    /** All the sensors are at one place. */
    private void demandOnceALostLedgerAllows() {
        cluster.runSeconds(300);
        cluster.demand(sensor(0, 0));
    }

    private void recover() {
        LOST.forEach(server -> cluster.machine(server).losePower());
        cluster.start("s2");
        cluster.runSeconds(5);
        cluster.await(cluster.admin().forceRecoveryOfCopies(LOST));
    }

    private int contacts() {
        return cluster.transmissions.values().stream().mapToInt(List::size).sum();
    }

    private static Sensor sensor(int n, int share) {
        return Sensor.of("q" + n, TestCluster.KIND, "north", 51.5, -0.12).withDevice("post", share);
    }
}
