package org.harbinger.index.budget;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import org.harbinger.api.ClusterVersion;
import org.harbinger.api.Sensor;
import org.harbinger.api.VersionRange;
import org.harbinger.index.TestCluster;
import org.harbinger.index.directory.BackedUp;
import org.harbinger.protocol.Radio;
import org.harbinger.protocol.wire.Arm;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A device holds an arm that was sent in a history which the cluster has lost. Contacts are counted at the device. */
class UnseenArmTest {
    private static final Sensor PLAIN = Sensor.of("d", TestCluster.KIND, "north", 51.5, -0.12);
    private static final Sensor SOUTHERN = Sensor.of("d", TestCluster.KIND, "south", 51.5, -0.12);

    private TestCluster cluster;
    private LossyDock dock;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRecoveryLosesAChangeOfGateway(boolean reportedBefore) {
        start(3);
        if (reportedBefore) {
            arm(PLAIN, 1);
        } else {
            put(PLAIN);
        }

        loseInARecovery(() -> {
            if (reportedBefore) {
                put(SOUTHERN.withReports(true));
                sendArmFrom(3);
            } else {
                arm(SOUTHERN, 3);
            }
        });

        assertThatABusyHourLeavesRoom(PLAIN, 1);
    }

    @Test
    void aRecoveryLosesALifeAfterARemoval() {
        start(3);
        arm(PLAIN, 1);
        cluster.await(cluster.registry().delete("d"));

        loseInARecovery(() -> arm(SOUTHERN, 3));

        assertThatABusyHourLeavesRoom(PLAIN, 1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theNewClusterArmedItBeforeTheRestore(boolean inTheBackup) {
        start(1);
        put(PLAIN);
        List<BackedUp> saved = inTheBackup ? backup() : List.of();
        arm(SOUTHERN, 3);
        NewCluster.create(cluster);
        arm(PLAIN, 1);

        NewCluster.restoreInto(cluster, saved, false);

        assertThatABusyHourLeavesRoom(PLAIN, 1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theBackupLacksTheSensor(boolean registeredFirst) {
        start(1);
        arm(SOUTHERN, 3);
        NewCluster.create(cluster);
        if (registeredFirst) {
            put(PLAIN);
        }

        NewCluster.restoreInto(cluster, List.of(), false);

        assertThatABusyHourLeavesRoom(PLAIN, 1);
    }

    @ParameterizedTest
    @CsvSource({"true, true, false", "true, true, true", "true, false, false", "true, false, true", "false, true, true"
    })
    void theRestoreComesBeforeTheUpgradeIsFinalized(boolean reported, boolean finalizes, boolean olderBackup) {
        start(1);
        if (reported) {
            arm(PLAIN, 1);
        } else {
            put(PLAIN);
        }
        List<BackedUp> saved = olderBackup
                ? List.of(new BackedUp(PLAIN.withReports(reported), null, 0, false, ByteString.EMPTY))
                : backup();
        sendArmFrom(3);
        int before = ClusterVersion.SAFER_RULES.number() - 1;
        cluster.speaks = new VersionRange(before, before);
        NewCluster.create(cluster);
        cluster.speaks = ClusterVersion.SPOKEN;
        cluster.machine("s0").crash();
        cluster.start("s0");
        cluster.settle();

        NewCluster.restoreInto(cluster, saved, false);
        if (finalizes) {
            cluster.await(cluster.node().upgrade().finalizeUpgrade());
        }

        runABusyHour(PLAIN);
        assertThat(dock.reports).isEqualTo(1);
        assertThat(dock.mostInAnHour()).isBetween(20L, 30L);
    }

    @Test
    @ExpectedToFail(
            value = "The older rules keep nothing back: journal/bugs/restore-before-finalize-forgets-arm.md",
            withExceptions = AssertionError.class)
    void aSensorWithoutReportsIsRestoredAndTheUpgradeIsNotFinalized() {
        start(1);
        put(PLAIN);
        List<BackedUp> saved = backup();
        arm(SOUTHERN, 3);

        restoreBeforeFinalizing(saved);

        runABusyHour(PLAIN);
        assertThat(dock.mostInAnHour()).isLessThanOrEqualTo(30);
    }

    @Test
    @ExpectedToFail(
            value = "Finalizing covers only known sensors: journal/bugs/restore-before-finalize-forgets-arm.md",
            withExceptions = AssertionError.class)
    void aSensorThatTheBackupLacksIsRegisteredAfterFinalizing() {
        start(1);
        arm(SOUTHERN, 3);

        restoreBeforeFinalizing(List.of());
        cluster.await(cluster.node().upgrade().finalizeUpgrade());

        runABusyHour(PLAIN);
        assertThat(dock.mostInAnHour()).isLessThanOrEqualTo(30);
    }

    @Test
    void itIsArmedOnlyLongAfterTheRestore() {
        start(1);
        put(PLAIN);
        List<BackedUp> saved = backup();
        arm(SOUTHERN, 3);
        NewCluster.restore(cluster, saved);
        demandFor(2_000);

        arm(PLAIN, 1);

        assertThat(abandonedArms()).isEqualTo(1);
        assertThatABusyHourLeavesRoom(PLAIN, 1);
    }

    @Test
    void aRepeatedRestoreCostsNoMore() {
        start(1);
        arm(PLAIN, 1);
        List<BackedUp> saved = backup();
        NewCluster.restore(cluster, saved, PLAIN);
        demandFor(3_000);

        NewCluster.restoreInto(cluster, saved, false);
        demandFor(3_000);

        assertThat(abandonedArms()).isEqualTo(1);
    }

    @Test
    void aClustersOwnBackupRevivesNoArmAfterARecovery() {
        start(3);
        arm(PLAIN, 1);
        List<BackedUp> saved = backup();
        loseInARecovery(() -> {});
        put(PLAIN);
        demandFor(3_000);

        NewCluster.restoreInto(cluster, saved, true);

        assertThat(dock.arms()).isZero();
        assertThat(backup().getFirst().liabilities().armEndpoint()).isNull();
        demandFor(3_000);
        assertThat(abandonedArms()).as("the recovery's").isEqualTo(1);
    }

    @Test
    void aClusterThatHasLostNothingKeepsNothingBack() {
        start(1);
        put(PLAIN);
        List<BackedUp> saved = backup();
        cluster.await(cluster.registry().delete("d"));

        NewCluster.restoreInto(cluster, saved, true);

        runABusyHour(PLAIN);
        assertThat(dock.mostInAnHour()).isBetween(29L, 30L);
    }

    @Test
    void aDeviceThatCannotBeArmedKeepsNothingBack() {
        start(1);
        restartGateway("north", dock.radio(0));
        put(PLAIN);

        NewCluster.restore(cluster, backup());

        runABusyHour(PLAIN);
        assertThat(dock.mostInAnHour()).isBetween(29L, 30L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norDoesOneThatOurGatewayReadsOverHttp(boolean reports) {
        start(1);
        restartGateway("north", dock.radio(2));
        put(PLAIN.withReports(reports));
        demandFor(3_000);

        NewCluster.restore(cluster, backup());

        runABusyHour(PLAIN.withReports(reports));
        assertThat(dock.mostInAnHour()).isBetween(29L, 30L);
    }

    @Test
    @ExpectedToFail(
            value = "No reserve covers any number: journal/unseen-arms.md",
            withExceptions = AssertionError.class)
    void severalArmsWereLeftSinceTheBackup() {
        start(1);
        arm(PLAIN, 1);
        List<BackedUp> saved = backup();
        sendArmFrom(3);
        restartGateway("south", dock.radio(5));
        sendArmFrom(5);

        NewCluster.restore(cluster, saved);

        assertThatABusyHourLeavesRoom(PLAIN, 2);
    }

    @Test
    @ExpectedToFail(value = "It stays within 30: journal/unseen-arms.md", withExceptions = AssertionError.class)
    void aSensorWithASmallBudgetGotReportsAfterTheBackup() {
        start(1);
        Sensor frugal = PLAIN.withDevice("", 20);
        put(frugal);
        List<BackedUp> saved = backup();
        arm(SOUTHERN.withDevice("", 20), 3);

        NewCluster.restore(cluster, saved);

        assertThatABusyHourLeavesRoom(frugal, 1);
    }

    @Test
    @ExpectedToFail(value = "Nothing shows the change: journal/unseen-arms.md", withExceptions = AssertionError.class)
    void anAddressTranslatorChangesItsMapping() {
        start(1);
        arm(PLAIN, 1);

        dock.remap(1, 3);

        assertThatABusyHourLeavesRoom(PLAIN, 1);
    }

    private void start(int servers) {
        cluster = new TestCluster(5, servers);
        dock = new LossyDock(cluster.sim);
        restartGateway("north", dock.radio(1));
        restartGateway("south", dock.radio(3));
    }

    private void restartGateway(String name, Radio radio) {
        cluster.radios = _ -> radio;
        cluster.gateway(name).crash();
        cluster.startGateway(name);
    }

    private void put(Sensor sensor) {
        cluster.await(cluster.registry().put(sensor));
    }

    private void arm(Sensor sensor, long endpoint) {
        put(sensor.withReports(true));
        for (int step = 0; !dock.isArmedFrom(endpoint); step++) {
            if (step == 300) {
                throw new IllegalStateException("the dock was never armed");
            }
            demandFor(10);
        }
    }

    private void sendArmFrom(long endpoint) {
        Arm arm = Arm.newBuilder().addEdges(5).setGapMs(300_000).setBurst(3).build();
        dock.radio(endpoint).transmit("d", 1, arm, _ -> {});
    }

    private void restoreBeforeFinalizing(List<BackedUp> saved) {
        int before = ClusterVersion.SAFER_RULES.number() - 1;
        cluster.speaks = new VersionRange(before, before);
        NewCluster.create(cluster);
        cluster.speaks = ClusterVersion.SPOKEN;
        cluster.machine("s0").crash();
        cluster.start("s0");
        cluster.settle();
        NewCluster.restoreInto(cluster, saved, false);
    }

    private void loseInARecovery(Runnable history) {
        cluster.runSeconds(5);
        cluster.machine("s0").crash();
        cluster.runSeconds(10);
        history.run();
        List<String> lost = List.of("s1", "s2");
        lost.forEach(server -> cluster.machine(server).crash());
        cluster.start("s0");
        cluster.runSeconds(10);
        cluster.await(cluster.admin().forceRecovery(lost));
    }

    private void assertThatABusyHourLeavesRoom(Sensor sensor, int reports) {
        runABusyHour(sensor);
        assertThat(dock.reports).isEqualTo(reports);
        assertThat(dock.mostInAnHour()).isBetween(sensor.readsPerHour() - 5L, (long) sensor.readsPerHour());
    }

    private void runABusyHour(Sensor sensor) {
        cluster.runSeconds(10);
        put(sensor);
        demandFor(3_000);
        cluster.runSeconds(600);
        demandFor(3_300);
        dock.restless = true;
        demandFor(300);
    }

    private void demandFor(int seconds) {
        for (long endMillis = cluster.sim.nowMillis() + 1_000L * seconds; cluster.sim.nowMillis() < endMillis; ) {
            cluster.demand(PLAIN);
            cluster.runSeconds(10);
        }
    }

    private List<BackedUp> backup() {
        return cluster.listAll().stream().map(BackedUp::of).toList();
    }

    private int abandonedArms() {
        return backup().getFirst().liabilities().abandonedArms();
    }
}
