package org.harbinger.index.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.harbinger.api.Answer;
import org.harbinger.api.AskedSensor;
import org.harbinger.api.GenerationFence;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.Refusal;
import org.harbinger.api.Sensor;
import org.harbinger.index.MetadataWaits;
import org.harbinger.index.SeedsMissing;
import org.harbinger.index.TestCluster;
import org.harbinger.knownbugs.KnownBug;
import org.harbinger.sim.SimDisk;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A cluster grew from one server to three. The founder returns on a copy of its disk from when it was alone. */
class FoundersOldDiskTest {
    private final TestCluster cluster = new TestCluster(3, 1);
    private SimDisk.Image grown;

    @BeforeEach
    void putTheOldDiskBack() {
        cluster.register(20);
        var whenAlone = cluster.machine("s0").disk().copy();
        cluster.letGrow();
        List.of("s1", "s2").forEach(cluster::start);
        cluster.runSeconds(60);
        cluster.settle();
        cluster.await(cluster.registry().put(TestCluster.sensor("late", new Random(1))));
        cluster.machine("s0").losePower();
        grown = cluster.machine("s0").disk().copy();
        cluster.machine("s0").disk().restore(whenAlone);
        cluster.runSeconds(40);
    }

    @Test
    void shouldGiveNoCompleteAnswerThatLacksALaterSensor() {
        cluster.marks.clear();

        assertNoWrongAnswerAfterItsStart(List.of());
    }

    /** So the command line that an old folder meets always has seeds. */
    @Test
    void shouldNotStartOnItsGrownFolderWithoutSeeds() {
        cluster.machine("s0").disk().restore(grown);

        for (List<String> seeds : List.of(List.<String>of(), List.of("s0"))) {
            assertThatThrownBy(() -> cluster.start("s0", seeds))
                    .isInstanceOf(SeedsMissing.class)
                    .hasMessageEndingWith("--seed s1=s1:1,s2=s2:1");
            cluster.machine("s0").crash();
        }

        cluster.start("s0");
        cluster.settle();
        assertThat(cluster.listAll()).hasSize(21);
    }

    @Test
    void shouldEndWithoutSeedsOnAGrownFolderThatLacksTheCachedMetadata() throws IOException {
        cluster.machine("s0").disk().restore(grown);
        cluster.machine("s0").boot().disk().delete("map.cache");
        cluster.machine("s0").crash();

        cluster.start("s0", List.of());

        assertThat(cluster.await(cluster.node("s0").seedsMissing())).hasMessageEndingWith("--seed s1=s1:1,s2=s2:1");
    }

    @Test
    void shouldWaitForTheSeedsOnItsCommandLineWhileTheOthersAreDown() {
        stopTheOthersAndLeaveOnlyTheCommandLine();

        cluster.start("s0", List.of("s0", "s1", "s2"));
        cluster.runSeconds(20);

        assertThat(cluster.search("s0", TestCluster.everything()).complete()).isFalse();
        cluster.refusal(cluster.registry().delete("d0"));
        MetadataWaits.assertWaitsFor(cluster, "s1, s2");
        MetadataWaits.startAfter(cluster, List.of("s1", "s2"), 0);
        cluster.settle();
        assertThat(cluster.listAll()).hasSize(21);
    }

    @Test
    void shouldSendCallersElsewhereWhileItWaitsForItsSeeds() {
        stopTheOthersAndLeaveOnlyTheCommandLine();
        cluster.start("s0", List.of("s0", "s1", "s2"));
        cluster.runSeconds(20);
        assertThat(cluster.node("s0").isCutOff()).isTrue();

        MetadataWaits.goOn(cluster);

        assertThat(cluster.node("s0").isCutOff()).isFalse();
    }

    /** It forgets its metadata under the requests that it has open. Burn seed 44640002. */
    @Test
    void shouldSendOpenRequestsElsewhereWhenItSetsItsFolderAside() {
        cluster.sim.network().isolate(cluster.machine("s0"));
        cluster.start("s0", List.of("s0", "s1", "s2"));
        cluster.sim.runFor(Duration.ofMillis(900));
        CompletableFuture<Answer> search =
                cluster.startSearch("s0", Query.byId(List.of(AskedSensor.of("d0", Range.atLeast(5)))));
        CompletableFuture<?> lookUp = cluster.node("s0").registry().get("d1");

        cluster.sim.network().heal();

        assertThat(cluster.refusal(lookUp).code()).isEqualTo(Refusal.Code.UNAVAILABLE);
        assertThat(cluster.refusal(search).code()).isEqualTo(Refusal.Code.UNAVAILABLE);
    }

    @Test
    void shouldGoOnWithoutThoseSeedsIfTheOperatorSaysSo() {
        cluster.running().forEach(server -> cluster.machine(server).losePower());
        cluster.start("s0", List.of("s0", "s1", "s2"));
        cluster.runSeconds(20);

        MetadataWaits.goOn(cluster);

        assertThat(cluster.listAll()).hasSize(20);
    }

    @Test
    void shouldBeRefusedWithItsWholeMachinePutBackByTheClientsAndGatewaysThatKnewTheOthers() {
        GenerationFence client = new GenerationFence();
        assertThat(client.admits(cluster.node().topology().generation())).isTrue();
        Sensor sensor = cluster.await(cluster.registry().get("d0")).sensor();
        stopTheOthersAndLeaveOnlyTheCommandLine();
        cluster.runSeconds(1);
        cluster.transmissions.clear();

        cluster.start("s0", List.of());
        cluster.runSeconds(20);

        assertThat(cluster.demand(sensor).complete()).as("it serves").isTrue();
        assertThat(cluster.transmissions).isEmpty();
        assertThat(client.admits(cluster.node().topology().generation())).isFalse();
    }

    @Test
    void shouldGiveNoneWhileTheOthersAreDownEither() {
        cluster.running().forEach(server -> cluster.machine(server).losePower());

        assertNoWrongAnswerAfterItsStart(List.of());
    }

    @Test
    void shouldGiveNoneFromACopyThatLacksTheCachedMetadata() throws IOException {
        stopTheOthersAndLeaveOnlyTheCommandLine();
        cluster.machine("s0").boot().disk().delete("map.cache");
        cluster.machine("s0").crash();

        assertNoWrongAnswerAfterItsStart(List.of("s1", "s2"));
    }

    @Test
    void shouldNotTakeAnEmptySeedsAnswerAsLeaveToGoOn() {
        stopTheOthersAndLeaveOnlyTheCommandLine();
        cluster.machine("s1").disk().wipe();
        cluster.start("s1");

        assertNoWrongAnswerAfterItsStart(List.of("s1"));
    }

    @Test
    @KnownBug(
            value =
                    "with its whole machine put back, and while nobody calls it, the founder is just a cluster of one that restarts",
            failsWith = "could not find the following element.s.: ..late")
    void shouldGiveNoneWithItsWholeMachinePutBack() {
        stopTheOthersAndLeaveOnlyTheCommandLine();

        assertNoWrongAnswerAfterItsStart(List.of());
    }

    /** As where the credentials are read-only. */
    private void stopTheOthersAndLeaveOnlyTheCommandLine() {
        cluster.running().forEach(server -> cluster.machine(server).losePower());
        cluster.marks.clear();
    }

    private void assertNoWrongAnswerAfterItsStart(List<String> seeds) {
        cluster.start("s0", seeds);
        cluster.runSeconds(20);

        cluster.completeIds("s0").ifPresent(ids -> assertThat(ids).contains("late"));
    }
}
