package org.harbinger.index.gateways;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.harbinger.api.Rows;
import org.harbinger.api.Sensor;
import org.harbinger.index.ArmedDocks;
import org.harbinger.index.TestCluster;
import org.harbinger.protocol.Radio;
import org.harbinger.protocol.wire.Arm;
import org.harbinger.sim.NetworkConditions;
import org.junit.jupiter.api.Test;

/** One dock that holds 7 bikes, while something is wrong between it and the servers. */
class GatewayFaultsTest {
    private final TestCluster cluster = new TestCluster(5, 1);
    private final ArmedDocks docks = new ArmedDocks(cluster.sim);
    private final Sensor sensor =
            Sensor.of("d", TestCluster.KIND, "north", 51.5, -0.12).withReports(true);
    private final ArmedDocks.Dock dock = docks.dock(sensor.id());

    @Test
    void shouldNotCallAGatewaySilentOnceItsSensorsHaveLeft() {
        cluster.await(cluster.registry().put(sensor));
        cluster.gateway("north").crash();
        cluster.runSeconds(20);
        assertThat(cluster.status().silentGateways()).containsExactly("north");

        cluster.await(cluster.registry().put(Sensor.of("d", TestCluster.KIND, "south", 51.5, -0.12)));
        cluster.runSeconds(5);

        assertThat(cluster.status().silentGateways()).isEmpty();
    }

    @Test
    void shouldReadADeviceThatNeverAnswersAnArm() {
        useRadio(new Radio() {
            @Override
            public boolean reaches(String id) {
                return true;
            }

            @Override
            public void transmit(String id, long seq, Consumer<Reply> done) {
                docks.transmit(id, seq, done);
            }

            @Override
            public void transmit(String id, long seq, Arm arm, Consumer<Reply> done) {
                done.accept(Reply.NONE);
            }
        });
        cluster.await(cluster.registry().put(sensor.withReports(false)));
        askFor(60);
        cluster.await(cluster.registry().put(sensor));
        dock.set(9);
        askFor(3_600);

        assertThat(look().value(0)).isEqualTo(9);
    }

    @Test
    void shouldNotLeaveAnArmAliveBesideAPlainReadAndShouldCancelOneThatIsNoLongerAnswered() {
        List<String> probes = new ArrayList<>();
        boolean[] answersArms = {true};
        arm(new Radio() {
            @Override
            public boolean reaches(String id) {
                return true;
            }

            @Override
            public void transmit(String id, long seq, Consumer<Reply> done) {
                probes.add(dock.arm.getEdgesCount() > 0 ? "plain, beside an arm" : "plain");
                docks.transmit(id, seq, done);
            }

            @Override
            public void transmit(String id, long seq, Arm arm, Consumer<Reply> done) {
                probes.add(arm.getEdgesCount() > 0 ? "arm" : "cancel");
                if (answersArms[0] || arm.getEdgesCount() == 0) {
                    docks.transmit(id, seq, arm, done);
                } else {
                    done.accept(Reply.NONE);
                }
            }
        });
        answersArms[0] = false;
        dock.set(9);
        askFor(4 * 3_600);

        assertThat(look().value(0)).isEqualTo(9);
        assertThat(probes).contains("cancel").doesNotContain("plain, beside an arm");
    }

    @Test
    void shouldNotDateAReportByWhenAPausedServerReadIt() {
        arm(docks);
        cluster.machine("s0").pause();

        assertThatACrossingIsNoYoungerAfterHalfAMinute(cluster.machine("s0")::resume);
    }

    /** The report reaches it once it is sure of the time again, as when TCP has backed off. */
    @Test
    void shouldNotDateAReportByWhenASuspendedServerReadIt() {
        arm(docks);
        cluster.machine("s0").suspend();
        NetworkConditions slow =
                new NetworkConditions(Duration.ofMillis(30_400), Duration.ZERO, 0, 0, 0, Duration.ZERO);
        cluster.sim.network().setConditions(cluster.gateway("north"), slow);

        assertThatACrossingIsNoYoungerAfterHalfAMinute(cluster.machine("s0")::resume);
    }

    @Test
    void shouldNotDateAReportByWhenAPausedGatewayHeardIt() {
        arm(docks);
        cluster.gateway("north").pause();

        assertThatACrossingIsNoYoungerAfterHalfAMinute(cluster.gateway("north")::resume);
    }

    /** The outage is shorter than the kind's {@code max_age_s}, which would otherwise hide the difference. */
    @Test
    void shouldDoubtSilenceAfterAShortPowerCut() {
        arm(docks);
        cluster.demand(sensor);
        cluster.runSeconds(1);
        cluster.gateway("north").crash();
        cluster.machine("s0").losePower();
        cluster.runSeconds(600);
        cluster.start("s0");
        cluster.runSeconds(30);

        assertThat(cluster.status().silentGateways()).containsExactly("north");
        float afterTheCut = look().probability(0);
        // A change of gateway ends all trust in an arm, and leaves the forecast alone.
        cluster.gateway("south").crash();
        cluster.await(cluster.registry().put(Sensor.of("d", TestCluster.KIND, "south", 51.5, -0.12)));
        assertThat(afterTheCut).isLessThanOrEqualTo(look().probability(0) + 1e-4f);
    }

    /** The gateway keeps its boot, and no leader saw it fall silent. */
    @Test
    void shouldDoubtSilenceAfterAGatewaySleptWhileTheServersWereDown() {
        arm(docks);
        cluster.demand(sensor);
        cluster.runSeconds(1);
        // Or a read would bring a newer observation.
        cluster.await(cluster.registry()
                .put(new Sensor("d", sensor.kind(), "north", sensor.lat(), sensor.lon(), "", 0, 30, true)
                        .withReports(true)));
        cluster.machine("s0").losePower();
        cluster.gateway("north").suspend();
        cluster.runSeconds(2_400);
        cluster.gateway("north").resume();
        cluster.start("s0");
        cluster.runSeconds(30);

        float afterTheSleep = look().probability(0);
        cluster.gateway("south").crash();
        cluster.await(cluster.registry().put(Sensor.of("d", TestCluster.KIND, "south", 51.5, -0.12)));
        assertThat(afterTheSleep).isLessThanOrEqualTo(look().probability(0) + 1e-4f);
    }

    private void assertThatACrossingIsNoYoungerAfterHalfAMinute(Runnable resume) {
        dock.set(2);
        cluster.runSeconds(30);
        resume.run();
        cluster.runSeconds(3);

        assertThat(look().value(0)).isEqualTo(2);
        assertThat(look().ageSeconds(0)).isBetween(33, 60);
    }

    private void arm(Radio radio) {
        useRadio(radio);
        cluster.await(cluster.registry().put(sensor));
        askFor(60);
        cluster.demand(sensor);
        askFor(400);
        assertThat(dock.arm.getEdgesList()).isEqualTo(List.of(4.5));
    }

    private void useRadio(Radio radio) {
        cluster.radios = _ -> radio;
        cluster.gateway("north").crash();
        cluster.startGateway("north");
    }

    private void askFor(int seconds) {
        for (int second = 0; second < seconds; second += 5) {
            look();
            cluster.runSeconds(5);
        }
    }

    private Rows look() {
        return cluster.search("s0", TestCluster.nearby()).rows();
    }
}
