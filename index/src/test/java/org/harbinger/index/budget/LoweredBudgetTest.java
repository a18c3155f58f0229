package org.harbinger.index.budget;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.function.Consumer;
import org.harbinger.api.Sensor;
import org.harbinger.index.ArmedDocks;
import org.harbinger.index.TestCluster;
import org.harbinger.protocol.Radio;
import org.harbinger.protocol.wire.Arm;
import org.junit.jupiter.api.Test;

/** A dock that can be armed, behind a radio that takes a second to bring its answers, has its budget lowered. */
class LoweredBudgetTest {
    private final TestCluster cluster = new TestCluster(5, 3);
    private final ArmedDocks docks = new ArmedDocks(cluster.sim);
    private final Sensor sensor =
            Sensor.of("d", TestCluster.KIND, "north", 51.5, -0.12).withReports(true);
    private final ArmedDocks.Dock dock = docks.dock(sensor.id());

    @Test
    void shouldNotKeepAnArmThatWasOnItsWayWhenTheBudgetWasLowered() {
        register();
        cluster.startSearch("s0", TestCluster.verifying(sensor));
        assertThat(cluster.sim.runUntil(() -> dock.arm.getEdgesCount() > 0, Duration.ofSeconds(5)))
                .isTrue();

        assertThat(contactsInTheHourAfterLoweringTo(4)).isLessThanOrEqualTo(4);
    }

    @Test
    void shouldKeepToTheLeastBudgetFromWhenItIsAcknowledged() {
        register();
        cluster.demand(sensor);
        cluster.runSeconds(1_000);
        assertThat(dock.arm.getEdgesList()).containsExactly(4.5);

        assertThat(contactsInTheHourAfterLoweringTo(1)).isLessThanOrEqualTo(1);
    }

    /** After a removal there is no reading to compare a report to, so it is not taken. */
    @Test
    void shouldPayForAReportThatItCannotUse() {
        register();
        cluster.demand(sensor);
        cluster.runSeconds(1_000);
        for (int read = 0; read < 3; read++) {
            cluster.demand(sensor);
            cluster.runSeconds(10);
        }
        cluster.await(cluster.registry().delete("d"));
        cluster.await(cluster.registry()
                .put(new Sensor("d", sensor.kind(), "north", sensor.lat(), sensor.lon(), "", 0, 1, false)));
        cluster.runSeconds(5);
        int before = dock.contactMillis.size();

        dock.report(Radio.Reply.fresh(2));
        for (int minute = 0; minute < 59; minute++) {
            cluster.runSeconds(60);
            cluster.demand(sensor);
        }

        assertThat(dock.contactMillis).hasSize(before + 1);
    }

    /** Its arm is filed under its former kind and cell. The pause keeps a probe from ending that arm first. */
    @Test
    void shouldPayForAReportAfterAMoveToAnotherShard() {
        register();
        cluster.demand(sensor);
        cluster.runSeconds(1_000);
        assertThat(dock.arm.getEdgesList()).containsExactly(4.5);
        cluster.await(cluster.registry()
                .put(new Sensor("d", "air-monitor", "north", 52, 1, "", 0, 1, true).withReports(true)));
        cluster.runSeconds(300);
        int before = dock.contactMillis.size();

        dock.set(0);
        cluster.runSeconds(10);
        Sensor resumed = new Sensor("d", "air-monitor", "north", 52, 1, "", 0, 1, false).withReports(true);
        cluster.await(cluster.registry().put(resumed));
        for (int minute = 0; minute < 59; minute++) {
            cluster.demand(resumed);
            cluster.runSeconds(58);
        }
        assertThat(dock.contactMillis).hasSize(before + 1);

        cluster.runSeconds(600);
        cluster.demand(resumed);
        assertThat(dock.contactMillis).hasSize(before + 2);
    }

    private void register() {
        cluster.radios = _ -> slowRadio();
        cluster.gateway("north").crash();
        cluster.startGateway("north");
        cluster.await(cluster.registry().put(sensor.withReports(false)));
        cluster.settle();
        for (int second = 0; second < 60; second += 5) {
            cluster.search("s0", TestCluster.nearby());
            cluster.runSeconds(5);
        }
        cluster.await(cluster.registry().put(sensor));
    }

    private long contactsInTheHourAfterLoweringTo(int budget) {
        cluster.await(cluster.registry()
                .put(new Sensor("d", sensor.kind(), "north", sensor.lat(), sensor.lon(), "", 0, budget, false)
                        .withReports(true)));
        long startMillis = cluster.sim.nowNanos() / 1_000_000;
        for (int step = 0; step < 360; step++) {
            dock.set(step / 3 % 2 * 7);
            cluster.search("s0", TestCluster.nearby());
            cluster.runSeconds(10);
        }
        return dock.contactMillis.stream()
                .filter(millis -> millis > startMillis && millis < startMillis + 3_600_000)
                .count();
    }

    private Radio slowRadio() {
        return new Radio() {
            @Override
            public boolean reaches(String id) {
                return true;
            }

            @Override
            public void listen(Listener listener) {
                docks.listen(listener);
            }

            @Override
            public void transmit(String id, long seq, Consumer<Reply> done) {
                docks.transmit(id, seq, later(done));
            }

            @Override
            public void transmit(String id, long seq, Arm arm, Consumer<Reply> done) {
                docks.transmit(id, seq, arm, later(done));
            }

            private Consumer<Reply> later(Consumer<Reply> done) {
                return reply -> cluster.sim.after(Duration.ofSeconds(1), () -> done.accept(reply));
            }
        };
    }
}
