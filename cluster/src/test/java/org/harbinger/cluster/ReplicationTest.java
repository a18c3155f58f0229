package org.harbinger.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.harbinger.cluster.ClusterException.Reason;
import org.harbinger.sim.Halt;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplicationTest {
    private static final long GROUP = 1;

    private final RegisterCluster cluster = new RegisterCluster(5);

    @Test
    void aSingleServerCommitsReadsAndRestarts() {
        cluster.create(GROUP, "a");
        cluster.write("b", GROUP, 7);
        cluster.machine("a").losePower();
        cluster.boot("a");

        assertThat(cluster.read("a", GROUP)).isEqualTo(7);
    }

    @Test
    void aGroupGrowsMovesAndShrinks() {
        cluster.create(GROUP, "a");
        cluster.write("a", GROUP, 7);
        for (String[] servers : new String[][] {{"b"}, {"a", "b", "c"}, {"c", "d", "e"}, {"a"}}) {
            cluster.place("e", GROUP, servers);
            assertThat(cluster.read(servers[0], GROUP)).isEqualTo(7);
            assertThat(cluster.replica(servers[0], GROUP).status().voters()).containsExactlyInAnyOrder(servers);
        }
    }

    @Test
    void aLiveVoterIsNotRemovedWhileAnotherIsDead() {
        cluster.create(GROUP, "a", "b", "c");
        cluster.crash("c");
        cluster.simulation.runFor(Duration.ofSeconds(1));

        CompletableFuture<Void> move =
                cluster.on("a").place(GROUP, cluster.names, List.of("a", "c", "d"), Duration.ofSeconds(5));

        assertThat(cluster.failureOf(move)).isNotNull();
        cluster.write("a", GROUP, 7);
    }

    @Test
    void aVoterThatDiesDuringAMoveStrandsTheGroupOnlyWithinOneRoundTrip() {
        int stranded = 0;
        for (int delayMillis = 0; delayMillis < 200; delayMillis += 2) {
            RegisterCluster moving = new RegisterCluster(4);
            moving.create(GROUP, "a", "b", "c");
            moving.on("a").place(GROUP, moving.names, List.of("a", "c", "d"), Duration.ofSeconds(5));
            moving.simulation.runFor(Duration.ofMillis(delayMillis));
            moving.machine("c").losePower();
            moving.simulation.runFor(Duration.ofSeconds(3));
            if (moving.leader(GROUP).isPresent()) {
                moving.write("a", GROUP, 7);
            } else {
                stranded++;
                assertThat(moving.replica("a", GROUP).status().waiting()).contains("no answer from c");
            }
        }

        assertThat(stranded).isLessThanOrEqualTo(2);
    }

    @Test
    void aKilledLeaderIsReplacedAtOnce() {
        cluster.create(GROUP, "a", "b", "c");

        assertThat(failoverAfter(cluster.machine("a")::crash)).isLessThan(Duration.ofMillis(200));
    }

    @Test
    void aPausedLeaderIsReplacedInAboutASecond() {
        cluster.create(GROUP, "a", "b", "c");

        assertThat(failoverAfter(cluster.machine("a")::pause)).isLessThan(Duration.ofMillis(1_300));
    }

    private Duration failoverAfter(Runnable fault) {
        cluster.simulation.runFor(Duration.ofSeconds(1));
        assertThat(cluster.leader(GROUP)).contains("a");
        long startNanos = cluster.simulation.nowNanos();
        fault.run();
        cluster.runUntil(() -> cluster.leader(GROUP).isPresent());
        return Duration.ofNanos(cluster.simulation.nowNanos() - startNanos);
    }

    @Test
    void neitherSlowDisksNorAStallOfEveryServerCauseAnElection() {
        cluster.create(GROUP, "a", "b", "c");
        int term = cluster.replica("a", GROUP).status().term();
        cluster.names.forEach(name -> cluster.machine(name).disk().slow(Duration.ofSeconds(3)));
        cluster.write("a", GROUP, 7);
        cluster.names.forEach(name -> cluster.machine(name).pause());
        cluster.simulation.runFor(Duration.ofSeconds(10));
        cluster.names.forEach(name -> cluster.machine(name).resume());

        assertThat(cluster.read("b", GROUP)).isEqualTo(7);
        assertThat(cluster.replica("b", GROUP).status().term()).isEqualTo(term);
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "b"})
    void aWriteWaitsForTheFsyncOfEachServerInItsMajority(String slow) {
        cluster.create(GROUP, "a", "b", "c");
        cluster.crash("c");
        cluster.machine(slow).disk().slow(Duration.ofSeconds(10));
        CompletableFuture<ByteString> write = cluster.replica("a", GROUP).propose(Register.write(7, 0));
        cluster.simulation.runFor(Duration.ofSeconds(4));

        assertThat(write).isNotDone();
        assertThat(cluster.register("a", GROUP).value).isZero();
        assertThat(Register.valueOf(cluster.await(write))).isEqualTo(7);
    }

    @Test
    void slowDisksStillElectALeader() {
        cluster.create(GROUP, "a", "b", "c");
        cluster.names.forEach(name -> cluster.machine(name).disk().slow(Duration.ofSeconds(1)));
        cluster.crash("a");

        cluster.write("b", GROUP, 7);
    }

    @Test
    void aHandoverFailsNoRead() {
        cluster.create(GROUP, "a", "b", "c");
        cluster.read("c", GROUP);
        CompletableFuture<Void> moved = cluster.on("d").moveLeader(GROUP, cluster.names, "b", RegisterCluster.PATIENCE);
        while (!moved.isDone()) {
            cluster.await(cluster.replica("c", GROUP).confirmRead());
        }

        assertThat(cluster.leader(GROUP)).contains("b");
    }

    @Test
    void aLeaderThatIsCutOffConfirmsNoRead() {
        cluster.create(GROUP, "a", "b", "c");
        cluster.simulation.network().isolate(cluster.machine("a"));

        assertThat(cluster.failureOf(cluster.replica("a", GROUP).confirmRead())).isEqualTo(Reason.UNAVAILABLE);
    }

    @Test
    void aMachineThatThrowsHaltsItsServer() {
        cluster.create(GROUP, "a", "b", "c");
        List<Halt> halts = new ArrayList<>();
        cluster.simulation.onHalt(halts::add);
        cluster.replica("a", GROUP).propose(Register.write(Register.POISON, 0));

        cluster.runUntil(() -> halts.size() == 2);
        assertThat(halts).allSatisfy(halt -> assertThat(halt).hasMessageContaining("state machine of group 1"));
    }

    @Test
    void moreEntriesThanTheLogHoldsAreAppliedInOrder() {
        cluster.create(GROUP, "a", "b", "c");
        long written = 0;
        while (written < 40_000) {
            CompletableFuture<ByteString> last = null;
            for (int i = 0; i < 20; i++) {
                last = cluster.replica("a", GROUP).propose(Register.write(++written, 0));
            }
            assertThat(Register.valueOf(cluster.await(last))).isEqualTo(written);
        }
        cluster.place("a", GROUP, "a", "b", "d");

        assertThat(cluster.read("d", GROUP)).isEqualTo(written);
        assertThat(cluster.register("d", GROUP).history).isEqualTo(cluster.register("a", GROUP).history);
    }

    /** Servers b and d have two loops, of which the second runs this group. */
    @Test
    void aStalledLoopCausesNoElectionUnlessItStaysStalled() {
        RegisterCluster busy = new RegisterCluster(5);
        busy.create(1, "b", "d", "a");
        busy.simulation.runFor(Duration.ofSeconds(1));
        int term = busy.replica("b", 1).status().term();

        busy.machine("b").stallLastLoop(Duration.ofSeconds(4));
        busy.simulation.runFor(Duration.ofSeconds(2));
        busy.await(busy.replica("a", 1).confirmRead());
        busy.simulation.runFor(Duration.ofSeconds(3));
        busy.crash("a");
        busy.machine("d").stallLastLoop(Duration.ofSeconds(4));
        busy.simulation.runFor(Duration.ofSeconds(5));
        assertThat(busy.replica("b", 1).status().term()).isEqualTo(term);
        assertThat(busy.leader(1)).contains("b");

        busy.boot("a");
        busy.place("b", 1, "a", "b", "d");
        busy.machine("b").stallLastLoop(Duration.ofMinutes(5));
        busy.runUntil(() -> !busy.leader(1).orElse("b").equals("b"));
    }
}
