package org.harbinger.index.arm;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.harbinger.api.Sensor;
import org.harbinger.index.ArmedDocks;
import org.harbinger.index.TestCluster;
import org.harbinger.protocol.Radio;
import org.harbinger.protocol.wire.Arm;
import org.harbinger.protocol.wire.Result;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A dock that north has armed is given to south, still with {@code reports}. It keeps an arm for each gateway. */
class FormerGatewayTest {
    private final TestCluster cluster = new TestCluster(5, 1);
    private final ArmedDocks northsRadio = new ArmedDocks(cluster.sim);
    private final ArmedDocks southsRadio = new ArmedDocks(cluster.sim);
    private final ArmedDocks.Dock north = northsRadio.dock("d");
    private final ArmedDocks.Dock south = southsRadio.dock("d");
    private Sensor sensor =
            Sensor.of("d", TestCluster.KIND, "north", 51.5, -0.12).withReports(true);

    @BeforeEach
    void arm() {
        restart("north", northsRadio);
        restart("south", southsRadio);
        cluster.await(cluster.registry().put(sensor));
        driveFor(1_200);
        assertThat(north.arm.getEdgesList()).containsExactly(4.5);
    }

    @Test
    void shouldCancelThroughTheFormerGatewayAndThenArmThroughTheNew() {
        moveSouth(-0.12);
        driveFor(5_400);

        assertThat(north.arm.getEdgesList()).isEmpty();
        assertThat(south.arm.getEdgesList()).containsExactly(4.5);
        assertThatNoHourHasOver(30);
    }

    @Test
    void shouldReadThroughTheFormerGatewayOnlyToCancelItsArm() {
        cluster.runSeconds(10);
        moveSouth(-0.12);
        int reads = north.reads;
        driveFor(3_600);

        assertThat(north.reads).isEqualTo(reads + 1);
        assertThat(north.arm.getEdgesList()).isEmpty();
    }

    @Test
    void shouldRepeatOnlyACancelWhoseOutcomeWasLostInAMoveToAnotherShard() {
        cluster.runSeconds(10);
        int reads = north.reads;
        moveSouth(-0.12);
        cluster.sim.runUntil(() -> north.reads > reads, Duration.ofMinutes(10));
        cluster.sim.network().isolate(cluster.gateway("north"));
        sensor = Sensor.of("d", "air-monitor", "south", 51.5, -0.12).withReports(true);
        cluster.await(cluster.registry().put(sensor));
        cluster.sim.network().heal();
        driveFor(5_400);

        assertThat(north.reads).isEqualTo(reads + 2);
        assertThat(north.arm.getEdgesList()).isEmpty();
        assertThat(abandonedArms()).isZero();
        assertThatNoHourHasOver(30);
    }

    @Test
    void shouldAbandonNoArmThatHasEndedWhenItsGatewayGetsAnotherEndpoint() {
        northsRadio.endpoint = 1;
        driveFor(3_600);
        cluster.await(cluster.registry().put(sensor.withReports(false)));
        driveFor(1_200);
        int before = abandonedArms();

        northsRadio.endpoint = 3;
        restart("north", northsRadio);
        cluster.await(cluster.registry().put(sensor));
        driveFor(3_600);

        assertThat(north.arm.getEdgesList()).containsExactly(4.5);
        assertThat(abandonedArms()).isEqualTo(before);
    }

    @Test
    @ExpectedToFail(
            value = "No record says that none was sent: journal/bugs/abandons-arm-of-silent-sensor.md",
            withExceptions = AssertionError.class)
    void shouldAbandonNoArmOfAGatewayThatNeverSentOne() {
        List<Arm> sent = new ArrayList<>();
        Radio silent = new Radio() {
            @Override
            public boolean reaches(String id) {
                return true;
            }

            @Override
            public void transmit(String id, long seq, Consumer<Reply> done) {
                done.accept(Reply.NONE);
            }

            @Override
            public void transmit(String id, long seq, Arm arm, Consumer<Reply> done) {
                sent.add(arm);
                done.accept(Reply.NONE);
            }
        };
        restart("north", silent);
        restart("south", silent);
        driveFor(3_600);
        sent.clear();
        moveSouth(-0.12);
        cluster.sim.runUntil(() -> sent.size() == 3, Duration.ofHours(2));
        cluster.runSeconds(20);
        assertThat(sent).isNotEmpty().allMatch(arm -> arm.getEdgesCount() == 0);
        sensor = Sensor.of("d", TestCluster.KIND, "north", 51.5, -0.12).withReports(true);
        cluster.await(cluster.registry().put(sensor));
        driveFor(7_200);

        assertThat(abandonedArms()).isEqualTo(1);
    }

    @Test
    void shouldNotReadAPausedSensorToCancelItsArm() {
        cluster.runSeconds(10);
        sensor = new Sensor("d", TestCluster.KIND, "south", 51.5, -0.12, "", 0, 30, true).withReports(true);
        cluster.await(cluster.registry().put(sensor));
        int reads = north.reads;
        driveFor(600);

        assertThat(north.reads).isEqualTo(reads);
        assertThat(south.reads).isZero();
    }

    @Test
    void shouldRememberTheFormerGatewayThroughRemovalAndANewPlace() {
        cluster.await(cluster.registry().delete("d"));
        moveSouth(-0.13);
        driveFor(5_400);

        assertThat(north.arm.getEdgesList()).isEmpty();
        assertThatNoHourHasOver(30);
    }

    @Test
    void shouldNotArmAgainWhileTheFormerGatewayIsOnlyCutOff() {
        cluster.sim.network().isolate(cluster.gateway("north"));
        cluster.runSeconds(20);
        moveSouth(-0.12);
        driveFor(5_400);

        assertThat(south.reads).isGreaterThan(15);
        assertThat(south.arm.getEdgesList()).isEmpty();
        assertThatNoHourHasOver(30);
    }

    /** Otherwise its later reports would be numbered below a read. */
    @Test
    void shouldEndTheArmOfADeviceThatHoldsOnlyOneWithItsFirstReadThroughTheNewGateway() {
        restart("south", northsRadio);
        cluster.sim.network().isolate(cluster.gateway("north"));
        cluster.runSeconds(600);
        moveSouth(-0.12);
        int reads = north.reads;
        driveFor(300);

        assertThat(north.reads).isGreaterThan(reads);
        assertThat(north.arm.getEdgesList()).isEmpty();
    }

    @Test
    void shouldKeepBackTheLastReportOfAnArmWhoseGatewayHasBeenDeleted() {
        cluster.gateway("north").crash();
        cluster.runSeconds(20);
        moveSouth(-0.12);
        cluster.await(cluster.admin().deleteGateway("north"));

        assertThatItIsArmedAgainWithFiveContactsKeptBack();
    }

    @Test
    void shouldKeepBackTheLastReportOfAnArmThatItsGatewayCanNoLongerReach() {
        restart("north", new Radio() {
            @Override
            public boolean reaches(String id) {
                return false;
            }

            @Override
            public void transmit(String id, long seq, Consumer<Reply> done) {
                throw new AssertionError("it is not on the list");
            }
        });
        moveSouth(-0.12);

        assertThatItIsArmedAgainWithFiveContactsKeptBack();
    }

    @Test
    void shouldReadThroughTheNewGatewayWhileTheFormerIsAlwaysBusy() {
        restart("north", new Radio() {
            @Override
            public boolean reaches(String id) {
                return true;
            }

            @Override
            public void transmit(String id, long seq, Consumer<Reply> done) {
                done.accept(new Reply(Result.RESULT_BUSY, 0, OptionalLong.empty()));
            }
        });
        moveSouth(-0.12);
        driveFor(1_800);
        assertThat(south.reads).isGreaterThan(4);

        restart("north", northsRadio);
        driveFor(600);
        assertThat(north.arm.getEdgesList()).isEmpty();
    }

    private void assertThatItIsArmedAgainWithFiveContactsKeptBack() {
        north.arm = Arm.getDefaultInstance();
        driveFor(1_800);
        cluster.machine("s0").crash();
        cluster.start("s0");
        cluster.runSeconds(10);
        north.contactMillis.clear();
        south.contactMillis.clear();
        driveFor(5_400);

        assertThat(south.arm.getEdgesList()).containsExactly(4.5);
        assertThatNoHourHasOver(25);
    }

    private int abandonedArms() {
        return cluster.listAll().getFirst().liabilities().abandonedArms();
    }

    private void moveSouth(double lon) {
        sensor = Sensor.of("d", TestCluster.KIND, "south", 51.5, lon).withReports(true);
        cluster.await(cluster.registry().put(sensor));
    }

    private void driveFor(int seconds) {
        for (int step = 0; step < seconds / 10; step++) {
            north.set(step / 7 % 2 * 7);
            south.set(step / 7 % 2 * 7);
            cluster.search("s0", TestCluster.nearby());
            cluster.demand(sensor);
            cluster.runSeconds(10);
        }
    }

    private void assertThatNoHourHasOver(int most) {
        List<Long> contacts = Stream.concat(north.contactMillis.stream(), south.contactMillis.stream())
                .sorted()
                .toList();
        assertThat(contacts).hasSizeGreaterThan(most);
        for (int i = most; i < contacts.size(); i++) {
            assertThat(Duration.ofMillis(contacts.get(i) - contacts.get(i - most)))
                    .isGreaterThan(Duration.ofHours(1));
        }
    }

    private void restart(String gateway, Radio radio) {
        cluster.radios = _ -> radio;
        cluster.gateway(gateway).crash();
        cluster.startGateway(gateway);
    }
}
