package org.harbinger.index.time;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.time.Duration;
import java.util.List;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.harbinger.sim.Machine;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A suspend stops the monotonic clock, and to one machine looks just like a wall clock that jumps ahead. */
@Tag("fast")
class SuspendTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void aSuspendOfEveryServerVoidsFreshnessAndMovesCivilTime(int servers) {
        TestCluster cluster = new TestCluster(1, servers);
        Sensor sensor = cluster.register(1).getFirst();
        cluster.settle();
        assertThat(cluster.demand(sensor).counts().verifiedMatch()).isOne();

        List<Machine> machines =
                cluster.running().stream().map(cluster::machine).toList();
        machines.forEach(Machine::suspend);
        cluster.sim.runFor(Duration.ofHours(8));
        machines.forEach(Machine::resume);

        for (int second = 0; second < 3; second++) {
            for (String name : cluster.running()) {
                var answer = cluster.search(name, TestCluster.verifying(sensor).withWaitMillis(0));
                assertThat(answer.counts().verifiedMatch()).isZero();
                assertThat(cluster.node(name).clock().wallMillis()).isCloseTo(cluster.sim.nowMillis(), within(50L));
            }
            cluster.runSeconds(1);
        }
        cluster.runSeconds(140);
        assertThat(cluster.demand(sensor).counts().verifiedMatch()).isOne();
    }

    @Test
    void otherServersRefuteAWallClockThatJumpsAhead() {
        TestCluster cluster = new TestCluster(2, 3);
        cluster.machine("s1").clock().jump(Duration.ofHours(1));
        assertThat(cluster.node("s1").clock().isInDoubt()).isTrue();

        cluster.runSeconds(1);

        assertThat(cluster.node("s1").clock().isInDoubt()).isFalse();
        assertThat(cluster.node("s1").clock().wallMillis()).isCloseTo(cluster.sim.nowMillis(), within(50L));
    }

    @Test
    void suspectedSuspendsRefillNoLedger() {
        TestCluster cluster = new TestCluster(3, 3);
        Sensor sensor = cluster.register(1).getFirst();
        cluster.settle();
        for (int round = 0; round < 10; round++) {
            cluster.demand(sensor);
            cluster.running().forEach(name -> cluster.machine(name).clock().jump(Duration.ofHours(1)));
            cluster.runSeconds(7);
        }
        assertThat(cluster.transmissions.get(sensor.id())).hasSizeBetween(1, 3);
    }
}
