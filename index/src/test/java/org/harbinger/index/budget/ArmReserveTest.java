package org.harbinger.index.budget;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import org.harbinger.api.Family;
import org.harbinger.api.Gateway;
import org.harbinger.api.Kind;
import org.harbinger.api.Liabilities;
import org.harbinger.api.Refusal;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.harbinger.index.directory.BackedUp;
import org.harbinger.index.shard.wire.LocationEpoch;
import org.harbinger.protocol.Relay;
import org.harbinger.protocol.wire.Arm;
import org.harbinger.runtime.Host;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An arm keeps its part of the budget until its device has ended it. Contacts are counted at the device. */
class ArmReserveTest {
    private final TestCluster cluster = new TestCluster(5, 1);
    private final LossyDock dock = new LossyDock(cluster.sim);
    private Sensor sensor = Sensor.of("d", TestCluster.KIND, "north", 51.5, -0.12);

    @Test
    void whenItsGatewayDiesWhileArmingAndReturnsElsewhere() {
        dock.whenArmed = () -> restartGatewayAt(3);
        arm();

        assertThatABusyHourLeavesRoomForAReport();
    }

    @Test
    void whenTheNewWayToTheDeviceCannotCarryACancel() {
        arm();
        restartGatewayAt(0);

        assertThatABusyHourLeavesRoomForAReport();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void throughARestoreAndANewKey(boolean backupKnowsTheArm) {
        arm();
        restoreAnew(
                backupKnowsTheArm
                        ? backup()
                        : new BackedUp(sensor.withReports(true), null, 0, false, ByteString.EMPTY));
        restartGatewayAt(3);

        assertThatABusyHourLeavesRoomForAReport();
    }

    @Test
    void throughARestoreThatKnowsOnlyTheArmsBudget() {
        arm();
        Sensor lowered = sensor.withDevice("", 29).withReports(true);
        restoreAnew(new BackedUp(
                lowered,
                null,
                0,
                false,
                ByteString.EMPTY,
                false,
                new Liabilities(30, 0, false, 0),
                LocationEpoch.getDefaultInstance()));
        restartGatewayAt(3);
        cluster.runSeconds(3_700);

        assertThatABusyHourLeavesRoomForAReport();
    }

    @Test
    void throughANewKeyAndARestoreFromBeforeItsReportsWereSwitchedOn() {
        arm();
        restoreAnew(new BackedUp(sensor, null, 0, false, ByteString.EMPTY));
        restartGatewayAt(3);

        assertThatABusyHourLeavesRoomForAReport();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void throughARestoreFromBeforeItWasArmedElsewhere(boolean armedBefore) {
        if (armedBefore) {
            arm();
        } else {
            cluster.await(cluster.registry().put(sensor.withReports(true)));
        }
        BackedUp saved = backup();
        armElsewhere();
        assertThat(dock.arms()).isEqualTo(armedBefore ? 2 : 1);

        restoreAnew(saved);
        restartGatewayAt(1);

        assertThatABusyHourLeavesRoomForAReport();
    }

    @Test
    void aRestoreBehindTheSameEndpointKeepsBackOneArmsReport() {
        arm();

        restoreAnew(backup());
        runABusyHour();

        assertThat(dock.reports).isZero();
        assertThat(dock.mostInAnHour()).isBetween(24L, 25L);
    }

    @Test
    void throughARestoreOfASensorThatIsRegisteredAlready() {
        arm();

        NewCluster.restore(cluster, List.of(backup()), sensor);
        restartGatewayAt(3);

        assertThatABusyHourLeavesRoomForAReport();
    }

    @Test
    void throughARestoreOfARegisteredSensorFromBeforeItWasArmedElsewhere() {
        arm();
        BackedUp saved = backup();
        armElsewhere();
        assertThat(dock.arms()).isEqualTo(2);

        restartGatewayAt(1);
        NewCluster.restore(cluster, List.of(saved), sensor);

        assertThatABusyHourLeavesRoomForAReport();
    }

    @Test
    void aClustersOwnBackupRevivesNoArmThatHasEnded() {
        arm();
        BackedUp saved = backup();
        cluster.await(cluster.registry().put(sensor));
        demandFor(3_000);

        cluster.await(cluster.admin().markRestore(true));
        cluster.await(cluster.admin().beginRestore(0));
        cluster.await(cluster.admin().restoreSensors(List.of(saved), true));

        assertThat(dock.arms()).isZero();
        assertThat(backup().liabilities().armEndpoint()).isNull();
    }

    @Test
    void aSensorThatIsRegisteredAlreadyTakesABackupsLiabilitiesOnce() {
        Sensor reporting = sensor.withReports(true);
        Liabilities owed = new Liabilities(0, 2, true, 5_000);
        List<BackedUp> saved = List.of(new BackedUp(
                reporting, null, 0, false, ByteString.EMPTY, false, owed, LocationEpoch.getDefaultInstance()));

        NewCluster.restore(cluster, saved, reporting);
        cluster.await(cluster.admin().markRestore(true));
        cluster.await(cluster.admin().beginRestore(0));
        cluster.await(cluster.admin().restoreSensors(saved));

        assertThat(backup().liabilities().abandonedArms()).isEqualTo(2);
        assertThat(backup().liabilities().offender()).isTrue();
        assertThat(backup().liabilities().debtSeconds()).isBetween(4_900, 5_000);
    }

    @Test
    void anOutcomeThatOnlyTheServerLostCostsNothing() {
        dock.whenArmed = () -> cluster.sim.network().isolate(cluster.gateway("north"));
        arm();
        cluster.machine("s0").crash();
        cluster.sim.network().heal();
        cluster.start("s0");

        assertThatTheWholeBudgetComesBack();
    }

    @Test
    void whenAStandbyTakesOverAndTheFirstProcessLivesOn() {
        arm();
        Host standby = cluster.gateway("standby").boot();
        standby.network()
                .listen(
                        "standby:1",
                        new Relay(
                                "north",
                                50,
                                dock.radio(3),
                                standby.clock(),
                                standby.loops().getFirst(),
                                standby.newRandom()));
        cluster.await(cluster.admin().putGateways(List.of(new Gateway("north", "standby:1", 50, false))));
        dock.restless = true;

        demandFor(10_000);

        assertThat(dock.mostInAnHour()).isBetween(20L, 30L);
        assertThat(dock.reports).as("all that is kept back for the old arm").isEqualTo(1);
    }

    @Test
    void aSensorJoinsADeviceOnlyOnceItsArmIsCancelledWhichNeedsNoSearch() {
        arm();
        cluster.sim.network().isolate(cluster.gateway("north"));
        cluster.await(cluster.registry().put(sensor));

        assertThat(cluster.refusal(cluster.registry().put(sensor.withDevice("quay", 30))))
                .hasMessageContaining("may still be reporting");

        cluster.sim.network().heal();
        cluster.runSeconds(600);
        assertThat(dock.arms()).isZero();
        cluster.await(cluster.registry().put(sensor.withDevice("quay", 30)));
    }

    @Test
    void anArmThatEndedLongAgoTakesNoShareInARestore() {
        arm();
        cluster.await(cluster.registry().put(sensor.withDevice("", 5).withReports(true)));
        cluster.runSeconds(7_500);
        assertThat(dock.arms()).isZero();
        cluster.await(cluster.registry().put(sensor));
        List<Sensor> sharing = List.of(
                sensor.withDevice("quay", 5),
                Sensor.of("e", TestCluster.KIND, "north", 51.5, -0.12).withDevice("quay", 25));
        cluster.await(cluster.registry().putAll(sharing));

        NewCluster.restore(cluster, cluster.listAll().stream().map(BackedUp::of).toList());

        assertThat(cluster.listAll()).map(each -> each.sensor()).containsExactlyInAnyOrderElementsOf(sharing);
    }

    @Test
    void aRemovedSensorsAbandonedArmKeepsItsShareOfTheDevice() {
        abandonAnArm();
        cluster.await(cluster.registry().put(sensor.withDevice("quay", 1)));
        cluster.await(cluster.registry().delete("d"));
        cluster.runSeconds(7_500);

        Sensor air = Sensor.of("air", "air-monitor", "north", 51.5, -0.12);
        assertThat(cluster.refusal(cluster.registry().put(air.withDevice("quay", 26)))
                        .code())
                .isEqualTo(Refusal.Code.CONFLICT);
        cluster.await(cluster.registry().put(air.withDevice("quay", 25)));
    }

    @Test
    void aListOfContactsAllowsForAnAbandonedArm() {
        abandonAnArm();

        assertThat(cluster.await(cluster.registry().charges("d")).mayHoldArm()).isTrue();
    }

    @Test
    void aPauseEndsAnArmWhoseKindHasBeenRemoved() {
        cluster.await(cluster.admin().putKind(new Kind("trial", "bikes", Family.COUNT, 0, 100)));
        sensor = Sensor.of("d", "trial", "north", 51.5, -0.12);
        arm();
        cluster.await(cluster.registry()
                .put(new Sensor("d", TestCluster.KIND, "north", 51.5, -0.12, "", 0, 30, true).withReports(true)));
        cluster.await(cluster.admin().deleteKind("trial"));
        dock.restless = true;

        cluster.runSeconds(4_500);

        assertThat(dock.reports).isBetween(1, 2);
    }

    @Test
    void aDeviceThatReportsTooOftenIsStoppedAndNamed() {
        dock.haste = 3;
        arm();
        dock.restless = true;

        cluster.runSeconds(2_500);

        assertThat(dock.arms()).isZero();
        assertThat(dock.reports).isEqualTo(3);
        assertThat(backup().liabilities().offender()).isTrue();
    }

    private void arm() {
        restartGatewayAt(1);
        cluster.await(cluster.registry().put(sensor.withReports(true)));
        for (int step = 0; step < 300 && dock.arms() == 0; step++) {
            demandFor(10);
        }
        assertThat(dock.arms()).isEqualTo(1);
    }

    private void armElsewhere() {
        restartGatewayAt(3);
        dock.radio(3)
                .transmit(
                        "d",
                        1,
                        Arm.newBuilder()
                                .addEdges(5)
                                .setGapMs(300_000)
                                .setBurst(3)
                                .build(),
                        _ -> {});
    }

    private void abandonAnArm() {
        arm();
        restartGatewayAt(3);
        cluster.await(cluster.registry().put(sensor));
        demandFor(3_000);
    }

    private void assertThatABusyHourLeavesRoomForAReport() {
        runABusyHour();
        assertThat(dock.reports).isEqualTo(1);
        assertThat(dock.mostInAnHour()).isBetween(25L, 30L);
    }

    private void assertThatTheWholeBudgetComesBack() {
        runABusyHour();
        assertThat(dock.reports).isZero();
        assertThat(dock.mostInAnHour()).isBetween(29L, 30L);
    }

    private void runABusyHour() {
        cluster.runSeconds(10);
        cluster.await(cluster.registry().put(sensor));
        demandFor(3_000);
        cluster.runSeconds(600);
        demandFor(3_300);
        dock.restless = true;
        demandFor(300);
    }

    private void demandFor(int seconds) {
        for (long endMillis = cluster.sim.nowMillis() + 1_000L * seconds; cluster.sim.nowMillis() < endMillis; ) {
            cluster.demand(sensor);
            cluster.runSeconds(10);
        }
    }

    private void restartGatewayAt(long endpoint) {
        cluster.radios = _ -> dock.radio(endpoint);
        cluster.gateway("north").crash();
        cluster.startGateway("north");
    }

    private BackedUp backup() {
        return BackedUp.of(cluster.listAll().getFirst());
    }

    private void restoreAnew(BackedUp saved) {
        NewCluster.restore(cluster, List.of(saved));
    }
}
