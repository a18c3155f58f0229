package org.harbinger.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.harbinger.cluster.ClusterException.Reason;
import org.harbinger.sim.Machine;
import org.harbinger.sim.SimDisk;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("fast")
class RestartGateTest {
    private static final long GROUP = 1;

    private final RegisterCluster cluster = new RegisterCluster(5);

    @Test
    void anOldDiskAndALaggingReplicaDoNotElectALeader() {
        cluster.create(GROUP, "a", "b", "c");
        SimDisk.Image old = cluster.machine("b").disk().copy();
        cluster.crash("c");
        cluster.write("a", GROUP, 7);
        cluster.crash("a", "b");
        cluster.machine("b").disk().restore(old);
        cluster.boot("b");
        cluster.boot("c");

        cluster.assertStuck(GROUP);
        assertThat(cluster.replica("c", GROUP).status().waiting()).contains("no answer from a");

        cluster.boot("a");
        assertThat(cluster.read("b", GROUP)).isEqualTo(7);
        assertThat(cluster.read("c", GROUP)).isEqualTo(7);
    }

    @Test
    void anOldDiskDoesNotFollowALeaderThatWasReplaced() {
        cluster.create(GROUP, "a", "b", "c");
        SimDisk.Image old = cluster.machine("b").disk().copy();
        cluster.machine("a").pause();
        cluster.write("b", GROUP, 7);
        cluster.crash("b");
        cluster.machine("c").pause();
        cluster.machine("b").disk().restore(old);
        cluster.boot("b");
        cluster.machine("a").resume();

        assertThat(cluster.failureOf(cluster.replica("a", GROUP).confirmRead())).isEqualTo(Reason.UNAVAILABLE);
        assertThat(cluster.isSound("b", GROUP)).isFalse();

        cluster.machine("c").resume();
        assertThat(cluster.read("a", GROUP)).isEqualTo(7);
    }

    @Test
    void oneOfTwoVotersIsRepairedFromAnOldDiskThatHoldsItsEarlierSeat() {
        cluster.create(GROUP, "a", "b", "c");
        SimDisk.Image earlierSeat = cluster.machine("b").disk().copy();
        cluster.place("a", GROUP, "a", "c");
        cluster.place("a", GROUP, "a", "b", "c");
        cluster.place("a", GROUP, "a", "b");
        cluster.write("a", GROUP, 2);
        cluster.crash("a", "b", "c");
        cluster.machine("b").disk().restore(earlierSeat);
        cluster.boot("a");
        cluster.boot("b");

        assertThat(cluster.read("b", GROUP)).isEqualTo(2);
    }

    @Test
    void anOldDiskLearnsTheTermThatItForgotBeforeItTakesEntries() {
        cluster.create(GROUP, "a", "b", "c");
        cluster.simulation.runFor(Duration.ofSeconds(1));
        Map<String, SimDisk.Image> old = Map.of(
                "b",
                cluster.machine("b").disk().copy(),
                "c",
                cluster.machine("c").disk().copy());
        cluster.machine("a").pause();
        cluster.simulation.network().isolate(cluster.machine("a"));
        cluster.write("b", GROUP, 7);
        String forgetful = cluster.leader(GROUP).orElseThrow();
        Machine bystander = cluster.machine(forgetful.equals("b") ? "c" : "b");
        cluster.crash(forgetful);
        cluster.machine(forgetful).disk().restore(old.get(forgetful));
        cluster.simulation.runFor(Duration.ofSeconds(2));
        cluster.simulation.network().rejoin(cluster.machine("a"));
        cluster.simulation.network().cut(cluster.machine("a"), bystander);
        cluster.simulation.network().cut(bystander, cluster.machine("a"));
        cluster.boot(forgetful);
        cluster.machine("a").resume();
        // Long enough to answer the survey, and too short to start an election.
        cluster.simulation.runFor(Duration.ofMillis(4));
        bystander.pause();

        assertThat(cluster.failureOf(cluster.replica("a", GROUP).propose(Register.write(1, 0))))
                .isNotNull();
        bystander.resume();
        assertThat(cluster.read(forgetful, GROUP)).isEqualTo(7);
    }

    @Test
    void aClusterThatLosesPowerGoesOnByItself() {
        cluster.create(GROUP, "a", "b", "c");
        cluster.write("a", GROUP, 7);
        cluster.names.forEach(name -> cluster.machine(name).losePower());
        List.of("a", "b", "c").forEach(cluster::boot);

        assertThat(cluster.simulation.runUntil(() -> cluster.leader(GROUP).isPresent(), Duration.ofSeconds(1)))
                .isTrue();
        assertThat(cluster.read("c", GROUP)).isEqualTo(7);
    }

    @Test
    void aRestartOfThreeVotersDoesNotWaitForADeadLearner() {
        cluster.create(GROUP, "a", "b", "c");
        cluster.write("a", GROUP, 7);
        cluster.on("a").place(GROUP, List.of("a"), List.of("a", "b", "d"), Duration.ofSeconds(1));
        cluster.runUntil(() -> !cluster.replica("a", GROUP).status().learners().isEmpty());
        cluster.crash("d");
        cluster.runUntil(() -> !cluster.replica("b", GROUP).status().learners().isEmpty());
        List.of("a", "b", "c").forEach(name -> cluster.machine(name).losePower());
        List.of("a", "b", "c").forEach(cluster::boot);

        assertThat(cluster.read("b", GROUP)).isEqualTo(7);
    }

    @Test
    void aRestartDoesNotWaitForAServerThatWasRemovedLast() {
        cluster.create(GROUP, "a", "b", "c");
        cluster.write("a", GROUP, 7);
        cluster.crash("c");
        cluster.place("a", GROUP, "a", "b");
        cluster.simulation.runFor(Duration.ofSeconds(1));
        List.of("a", "b").forEach(name -> cluster.machine(name).losePower());
        List.of("a", "b").forEach(cluster::boot);

        assertThat(cluster.read("b", GROUP)).isEqualTo(7);
    }

    @Test
    void aMembershipThatHasBeenReplacedDoesNotComeBackToLife() {
        cluster.create(GROUP, "a", "b", "c");
        Map<String, SimDisk.Image> old = new TreeMap<>();
        List.of("a", "b", "c")
                .forEach(name -> old.put(name, cluster.machine(name).disk().copy()));
        cluster.place("a", GROUP, "a", "d", "e");
        cluster.write("a", GROUP, 7);
        cluster.crash("a", "b", "c", "d", "e");
        old.forEach((name, image) -> {
            cluster.machine(name).disk().restore(image);
            cluster.boot(name);
        });

        cluster.assertStuck(GROUP);
        assertThat(cluster.replica("a", GROUP).status().waiting()).contains("d, e", "later membership");

        cluster.boot("d");
        cluster.boot("e");
        assertThat(cluster.read("a", GROUP)).isEqualTo(7);
        cluster.runUntil(() -> cluster.replica("b", GROUP) == null && cluster.replica("c", GROUP) == null);
    }

    @Test
    void aLateCreationDoesNotStartAnEmptyGroupOnAWipedFounder() {
        cluster.create(GROUP, "a");
        cluster.place("a", GROUP, "a", "b", "c");
        cluster.write("a", GROUP, 7);
        cluster.crash("a", "b", "c");
        cluster.machine("a").disk().wipe();
        cluster.boot("a");
        cluster.on("a").create(GROUP, ByteString.EMPTY, List.of("a"), Duration.ofSeconds(5));

        cluster.assertStuck(GROUP);

        cluster.boot("b");
        cluster.boot("c");
        assertThat(cluster.read("a", GROUP)).isEqualTo(7);
    }

    @Test
    void aWipedVoterIsRepairedEvenWhenTheOtherCannotLeadWithoutIt() {
        cluster.create(GROUP, "a", "b");
        cluster.write("a", GROUP, 7);
        cluster.crash("a", "b");
        cluster.machine("a").disk().wipe();
        cluster.boot("a");
        cluster.boot("b");

        assertThat(cluster.read("a", GROUP)).isEqualTo(7);
    }

    @Test
    void twoWipedDisksWaitForTheOperator() {
        cluster.create(GROUP, "a", "b", "c");
        cluster.crash("a", "b");
        Stream.of("a", "b").forEach(name -> {
            cluster.machine(name).disk().wipe();
            cluster.boot(name);
        });
        cluster.runUntil(() -> cluster.leader(GROUP).isEmpty());

        cluster.assertStuck(GROUP);
        assertThat(cluster.replica("c", GROUP).status().waiting()).contains("a, b is missing or damaged");
    }

    @Test
    void theOperatorRecoversFromTheMostCompleteSurvivorAndFencesOffTheRest() {
        cluster.create(GROUP, "a", "b", "c");
        cluster.crash("b");
        cluster.write("a", GROUP, 7);
        assertThat(cluster.failureOf(cluster.on("d").recover(GROUP, List.of("a", "c", "d"), ByteString.EMPTY)))
                .isEqualTo(Reason.FAILED);
        cluster.crash("a", "c");
        cluster.boot("b");
        cluster.boot("c");
        cluster.assertStuck(GROUP);

        assertThat(cluster.failureOf(cluster.on("d").recover(GROUP, List.of("a", "b"), ByteString.EMPTY)))
                .as("a silent server may have the most complete log")
                .isEqualTo(Reason.UNAVAILABLE);
        assertThat(cluster.await(cluster.on("d").recover(GROUP, List.of("b", "c", "d"), Register.write(5, 0))))
                .isEqualTo("c");
        assertThat(cluster.read("c", GROUP)).isEqualTo(7);

        cluster.boot("a");
        cluster.runUntil(() -> Stream.of("a", "b")
                .map(name -> cluster.replica(name, GROUP))
                .allMatch(kept ->
                        kept != null && String.valueOf(kept.status().waiting()).startsWith("kept")));
        assertThat(cluster.simulation.runUntil(
                        () -> cluster.isSound("a", GROUP) || cluster.isSound("b", GROUP), Duration.ofSeconds(20)))
                .isFalse();
        cluster.place("d", GROUP, "a", "c", "d");
        cluster.runUntil(() -> cluster.replica("b", GROUP) == null);
        assertThat(cluster.read("a", GROUP)).isEqualTo(7);
    }

    @Test
    void aRecoveredGroupAppliesTheOperatorsCommandBeforeItLeads() {
        cluster.create(GROUP, "a", "b", "c");
        cluster.crash("a", "b");
        cluster.await(cluster.on("c").recover(GROUP, List.of("c"), Register.write(99, 0)));

        cluster.runUntil(() -> cluster.leader(GROUP).isPresent());
        assertThat(cluster.register("c", GROUP).value).isEqualTo(99);
    }
}
