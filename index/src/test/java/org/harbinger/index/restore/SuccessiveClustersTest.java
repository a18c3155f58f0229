package org.harbinger.index.restore;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.harbinger.api.Gateway;
import org.harbinger.api.PushedReading;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.harbinger.knownbugs.KnownBug;
import org.harbinger.sim.Simulation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One backup is restored into a second cluster, and then into a third that knows nothing of the second. */
class SuccessiveClustersTest {
    private static final Sensor DOCK = Sensor.of("d", TestCluster.KIND, "north", 51.5, -0.12);

    private final TestCluster first = new TestCluster(5, 3);

    /** A cluster that is created at the moment when another is lost. */
    static TestCluster successorOf(TestCluster lost) {
        return new TestCluster(new Simulation(lost.sim.nowMillis(), lost.sim.nowMillis()), 3);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void seqRisesThoughGatewaysWereResumedInManyRequests(boolean sideBySide) {
        Backup backup = backUp();
        TestCluster second = successorOf(first);
        List<String> ids = IntStream.range(0, 20).mapToObj(n -> "g" + n).toList();
        ids.forEach(second::startGateway);
        second.await(second.admin().markRestore(true));
        second.await(second.admin()
                .restoreGateways(
                        ids.stream().map(SuccessiveClustersTest::running).toList(), false));
        backup.restoreInto(second);

        ids.stream()
                .map(id -> {
                    CompletableFuture<Void> resumed = second.admin().putGateways(List.of(running(id)));
                    if (!sideBySide) {
                        second.await(resumed);
                    }
                    return resumed;
                })
                .toList()
                .forEach(second::await);

        assertSeqRisesInTheSuccessorOf(second, backup);
    }

    @Test
    void seqRisesThoughARestoreWasRunManyTimes() {
        Backup backup = backUp();
        TestCluster second = successorOf(first);
        for (int run = 0; run < 20; run++) {
            backup.restoreInto(second);
            Backup.of(second).restoreInto(second);
        }

        assertSeqRisesInTheSuccessorOf(second, backup);
    }

    @Test
    void seqRisesJustAfterARecovery() {
        Backup backup = backUp();
        recover(first);

        assertSeqRisesInTheSuccessorOf(first, backup);
    }

    @Test
    void numbersRiseInAClusterWhoseClockIsAYearBehind() {
        TestCluster second = successorOf(first);
        backUp().restoreInto(second);
        Backup backup = Backup.of(second);
        long seq = pushedSeq(second);
        long version = change(second);
        TestCluster third = new TestCluster(new Simulation(7, first.sim.nowMillis() - 365 * 86_400_000L), 3);

        backup.restoreInto(third);

        assertThat(third.await(third.registry().get("d")).reading().seq()).isGreaterThan(seq);
        long restored = versionOf("d", third);
        assertThat(restored).isGreaterThan(version);
        recover(third);
        assertThat(change(third)).isGreaterThan(restored + 1_000);
    }

    @Test
    @KnownBug(
            value = "it has the inputs that the second had: journal/bugs/numbers-rest-on-clock.md",
            failsWith = "[0-9]{16}L to be greater than: [0-9]{16}L")
    void numbersRiseInAThirdClusterWhoseClockIsBehindTheSeconds() {
        Backup backup = backUp();
        TestCluster second = new TestCluster(new Simulation(7, first.sim.nowMillis() + 3_600_000), 3);
        backup.restoreInto(second);
        long seq = pushedSeq(second);
        long version = change(second);

        TestCluster third = successorOf(first);
        backup.restoreInto(third);

        assertThat(third.await(third.registry().get("d")).reading().seq()).isGreaterThan(seq);
        assertThat(versionOf("d", third)).isGreaterThan(version);
    }

    @Test
    void noVersionIsGivenOutTwice() {
        Backup backup = backUp();
        long inFirst = change(first);
        TestCluster second = successorOf(first);
        backup.restoreInto(second);
        assertThat(versionOf("d", second)).isGreaterThan(inFirst);
        long inSecond = change(second);

        TestCluster third = successorOf(second);
        backup.restoreInto(third);

        assertThat(versionOf("d", third)).isGreaterThan(inSecond);
    }

    @Test
    void aSpareThatTestedTheBackupTakesOverAboveALaterCluster() {
        Backup backup = backUp();
        TestCluster spare = successorOf(first);
        backup.restoreInto(spare);
        TestCluster second = successorOf(spare);
        backup.restoreInto(second, true);
        long lost = change(second);
        while (spare.sim.nowMillis() < second.sim.nowMillis()) {
            spare.runSeconds(1);
        }

        backup.restoreInto(spare, true);

        assertThat(versionOf("d", spare)).isGreaterThan(lost);
    }

    @Test
    void sensorsThatWereRegisteredBeforeTheRestoreLeapOnce() {
        Backup backup = backUp();
        long lost = change(first);
        TestCluster second = successorOf(first);
        second.await(second.registry().put(DOCK));
        second.register(1);

        backup.restoreInto(second);
        List<Long> versions = List.of(versionOf("d", second), versionOf("d0", second));
        backup.restoreInto(second);

        assertThat(versions)
                .allMatch(version -> version > lost)
                .containsExactly(versionOf("d", second), versionOf("d0", second));
    }

    private Backup backUp() {
        first.await(first.registry().put(DOCK));
        pushedSeq(first);
        return Backup.of(first);
    }

    private static void assertSeqRisesInTheSuccessorOf(TestCluster lost, Backup backup) {
        long seen = pushedSeq(lost);
        TestCluster next = successorOf(lost);
        backup.restoreInto(next);
        assertThat(next.await(next.registry().get("d")).reading().seq()).isGreaterThan(seen);
    }

    private static long pushedSeq(TestCluster cluster) {
        cluster.runSeconds(2);
        cluster.await(cluster.registry().push(List.of(PushedReading.of("d", 7, cluster.sim.nowMillis())), ""));
        return cluster.await(cluster.registry().get("d")).reading().seq();
    }

    private static void recover(TestCluster cluster) {
        List<String> lost = List.of("s1", "s2");
        lost.forEach(server -> cluster.machine(server).crash());
        cluster.await(cluster.admin().forceRecoveryOfCopies(lost));
    }

    private static long change(TestCluster cluster) {
        return cluster.await(cluster.registry()
                        .change("d", old -> TestCluster.named(old, old.name().isEmpty() ? "changed" : "")))
                .version();
    }

    private static long versionOf(String id, TestCluster cluster) {
        return cluster.await(cluster.registry().get(id)).version();
    }

    private static Gateway running(String id) {
        return new Gateway(id, id + ":1", 1, false);
    }
}
