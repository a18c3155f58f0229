package org.harbinger.index.gateways;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.harbinger.api.Label;
import org.harbinger.api.Sensor;
import org.harbinger.core.ledger.Ledger;
import org.harbinger.index.TestCluster;
import org.harbinger.index.admin.ClusterStatus;
import org.harbinger.protocol.Radio;
import org.harbinger.protocol.Radio.Reply;
import org.harbinger.protocol.wire.Result;
import org.junit.jupiter.api.Test;

/** A sensor that its gateway does not know, or whose replies it cannot use. */
class SensorProblemsTest {
    private final TestCluster cluster = new TestCluster(5, 3);
    private final Sensor sensor = Sensor.of("d", TestCluster.KIND, "north", 51.5, -0.12);
    private int offers;

    @Test
    void shouldChargeNothingForAnUnknownSensorAndNameItUntilItIsRead() {
        restart("north", withNoSensors());
        cluster.await(cluster.registry().put(sensor));
        demandFor(sensor, 120);

        assertThat(offers).isGreaterThan(1);
        assertThat(cluster.await(cluster.registry().get("d")).readsLeft()).isEqualTo(Ledger.BURST);
        assertThat(cluster.await(cluster.node()
                                .audit()
                                .pastHour("d", cluster.await(cluster.registry().charges("d"))))
                        .contacts())
                .isEmpty();
        assertThat(problems()).containsExactly("At gateway north, the device list lacks the sensor. Sensors: d.");
        // A gateway reloads its list, and a restart would cost it every arm.
        assertThat(cluster.status().problems().getFirst().action()).doesNotContain("restart");
        assertThat(cluster.status().health()).isEqualTo(ClusterStatus.Health.HEALTHY);

        cluster.radios = cluster::plainRadio;
        cluster.gateway("north").crash();
        cluster.startGateway("north");
        demandFor(sensor, 600);

        assertThat(cluster.transmissions.get("d")).isNotEmpty();
        assertThat(problems()).isEmpty();
    }

    /** No ledger slows these probes down. */
    @Test
    void shouldAskForAnUnknownSensorLessAndLessOften() {
        restart("north", withNoSensors());
        cluster.await(cluster.registry().put(sensor));
        demandFor(sensor, 3_600);

        assertThat(offers).isBetween(4, 20);
    }

    @Test
    void shouldChargeNothingAndBackOffAndNameTheSensorIfTheRadioIsNeverReadyInTime() {
        restart("north", new Radio() {
            @Override
            public boolean reaches(String id) {
                return true;
            }

            @Override
            public CompletableFuture<?> prepare(String id) {
                offers++;
                CompletableFuture<?> ready = new CompletableFuture<>();
                cluster.sim.after(Duration.ofSeconds(5), () -> ready.complete(null));
                return ready;
            }

            @Override
            public void transmit(String id, long seq, Consumer<Reply> done) {
                throw new AssertionError("its deadline has passed");
            }
        });
        cluster.await(cluster.registry().put(sensor));
        demandFor(sensor, 3_600);

        assertThat(offers).isBetween(4, 20);
        assertThat(cluster.await(cluster.registry().get("d")).readsLeft()).isEqualTo(Ledger.BURST);
        assertThat(problems()).singleElement().asString().contains("the read was not sent", "Sensors: d.");
    }

    @Test
    void shouldChargeForAnUnusableReplyAndNameItWhicheverServerLeads() {
        cluster.reply = new Reply(Result.RESULT_NO_REPLY, 0, OptionalLong.empty(), false, "it has \u001b[2Jstatus");
        cluster.await(cluster.registry().put(sensor));
        assertThat(cluster.demand(sensor).rows().label(0)).isEqualTo(Label.UNCHECKED);
        cluster.runSeconds(3);
        assertThat(cluster.await(cluster.registry().get("d")).readsLeft()).isLessThan(Ledger.BURST);

        // From now on no outcome repeats the problem.
        cluster.reply = Reply.NONE;
        String leader = cluster.status().groups().stream()
                .filter(group -> group.sensors() == 1 && group.holds().equals(TestCluster.KIND))
                .findFirst()
                .orElseThrow()
                .leader();
        cluster.machine(leader).crash();
        cluster.runSeconds(20);
        assertThat(problems()).containsExactly("At gateway north, it has ?[2Jstatus. Sensors: d.");

        cluster.await(cluster.registry().delete("d"));
        cluster.runSeconds(3);
        assertThat(problems()).isEmpty();
    }

    private List<String> problems() {
        return cluster.status().problems().stream()
                .map(ClusterStatus.Problem::what)
                .filter(what -> what.startsWith("At gateway"))
                .toList();
    }

    private void demandFor(Sensor wanted, int seconds) {
        for (int step = 0; step < seconds / 10; step++) {
            cluster.search("s0", TestCluster.nearby());
            cluster.demand(wanted);
            cluster.runSeconds(10);
        }
    }

    private Radio withNoSensors() {
        return new Radio() {
            @Override
            public boolean reaches(String id) {
                offers++;
                return false;
            }

            @Override
            public void transmit(String id, long seq, Consumer<Reply> done) {
                throw new AssertionError("it is not on the list");
            }
        };
    }

    private void restart(String gateway, Radio radio) {
        cluster.radios = _ -> radio;
        cluster.gateway(gateway).crash();
        cluster.startGateway(gateway);
    }
}
