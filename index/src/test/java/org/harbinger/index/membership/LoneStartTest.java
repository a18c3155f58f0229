package org.harbinger.index.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.harbinger.api.Sensor;
import org.harbinger.index.MetadataWaits;
import org.harbinger.index.TestCluster;
import org.harbinger.sim.SimDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A cluster grew from one server. That server's whole machine, with its command line, is put back to when it was alone. */
class LoneStartTest {
    private final TestCluster cluster = new TestCluster(3, 1);
    private SimDisk.Image whenAlone;
    private List<Sensor> sensors;

    @ParameterizedTest(name = "{0} servers, a stop of {1} s, of all: {2}")
    @CsvSource({"3,0,false", "3,10,false", "3,40,false", "5,10,false", "5,40,false", "3,40,true", "5,40,true"})
    void shouldRejoinItsClusterAndNeverLeadASecondOne(int servers, int stopSeconds, boolean allStop) {
        growTo(servers);
        List<String> stopped = allStop ? cluster.running() : List.of("s0");
        stopped.forEach(server -> cluster.machine(server).losePower());
        putTheMachineBack();
        cluster.runSeconds(stopSeconds);

        cluster.start("s0", List.of());
        stopped.stream().skip(1).forEach(cluster::start);

        for (int look = 0; look < 50; look++) {
            cluster.sim.runFor(Duration.ofMillis(200));
            cluster.completeIds("s0").ifPresent(ids -> assertThat(ids).hasSameSizeAs(sensors));
        }
        cluster.settle();
        cluster.assertHolds(sensors);
    }

    @ParameterizedTest(name = "{0} servers, which had run {1} s without it")
    @CsvSource({"3,0", "3,40", "5,0", "5,40"})
    void shouldGiveUpItsOwnHistoryWhenTheOthersTurnUpLater(int servers, int seconds) {
        growTo(servers);
        cluster.machine("s0").losePower();
        cluster.runSeconds(seconds);
        List<String> others = cluster.running();
        others.forEach(server -> cluster.machine(server).losePower());
        putTheMachineBack();
        cluster.start("s0", List.of());
        cluster.runSeconds(20);
        cluster.await(cluster.registry().delete("d0"));

        MetadataWaits.startAfter(cluster, others, 0);

        cluster.settle();
        cluster.assertHolds(sensors);
        assertThat(cluster.node("s0").seedsMissing()).isNotDone();
    }

    @Test
    void shouldLetNoServerJoinUntilItsCommandLineNamesAnother() {
        cluster.start("s1");
        cluster.runSeconds(10);

        assertThat(cluster.node("s1").topology().version()).isZero();
        assertThat(cluster.status().problems())
                .anyMatch(problem ->
                        problem.what().endsWith("s1.") && problem.action().contains("--seed"));
        cluster.letGrow();
        assertThat(cluster.settle().servers()).hasSize(2);
    }

    @Test
    void shouldPassNothingOfItsOwnHistoryToANewServer() {
        List<String> sound = growAndGoBack();
        cluster.start("s3");
        cluster.runSeconds(20);

        MetadataWaits.startAfter(cluster, sound, 0);

        assertThat(cluster.settle().servers()).hasSize(4);
        cluster.assertHolds(sensors);
    }

    /** The operator has wrongly said that no folder was put back. */
    @Test
    void shouldCallNothingCompleteOnceItHasGrownAgainAndMeetsTheOthers() {
        List<String> sound = growAndGoBack();
        cluster.letGrow();
        cluster.start("s3");
        cluster.runSeconds(20);

        MetadataWaits.startAfter(cluster, sound, 0);

        assertThat(cluster.running())
                .noneMatch(server ->
                        cluster.search(server, TestCluster.everything()).complete());
        cluster.refusal(cluster.registry().delete("d0"));
        assertThat(cluster.status().problems().getFirst().what()).contains("two histories", "s1, s2");
        for (String server : List.of("s0", "s3")) {
            cluster.machine(server).crash();
            cluster.machine(server).disk().wipe();
        }
        MetadataWaits.startAfter(cluster, List.of("s0", "s3"), 0);
        cluster.settle();
        cluster.assertHolds(sensors);
    }

    /** Gives the sound servers, which are stopped. */
    private List<String> growAndGoBack() {
        growTo(3);
        cluster.running().forEach(server -> cluster.machine(server).losePower());
        putTheMachineBack();
        cluster.start("s0", List.of());
        cluster.runSeconds(10);
        return List.of("s1", "s2");
    }

    private void putTheMachineBack() {
        cluster.machine("s0").disk().restore(whenAlone);
        cluster.marks.remove("s0");
    }

    private void growTo(int servers) {
        cluster.register(20);
        cluster.runSeconds(1);
        whenAlone = cluster.machine("s0").disk().copy();
        cluster.letGrow();
        IntStream.range(1, servers).forEach(n -> cluster.start("s" + n));
        cluster.runSeconds(60);
        cluster.settle();
        sensors = cluster.register(21);
    }
}
