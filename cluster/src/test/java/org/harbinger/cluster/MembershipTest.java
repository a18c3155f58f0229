package org.harbinger.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.harbinger.sim.SimDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Failures that overlap with each other, or with a move. */
class MembershipTest {
    private static final long GROUP = 1;
    private static final Duration SILENCE = Duration.ofSeconds(10);

    private final RegisterCluster cluster = new RegisterCluster(5);

    @ParameterizedTest
    @CsvSource({"a, b", "a, c", "c, a", "c, b", "c, a b"})
    void aDeadServerDoesNotHoldUpLaterRestarts(String dead, String restarted) {
        cluster.create(GROUP, "a", "b", "c");
        cluster.write("a", GROUP, 7);
        cluster.machine(dead).losePower();
        cluster.simulation.runFor(SILENCE);
        List<String> servers = List.of(restarted.split(" "));
        servers.forEach(name -> cluster.machine(name).losePower());
        servers.forEach(cluster::boot);

        assertThat(cluster.read("b", GROUP)).isEqualTo(7);
        cluster.write("b", GROUP, 8);
    }

    @Test
    void oneOfTwoVotersRestartsWithoutTheMap() {
        cluster.create(GROUP, "a", "b", "c");
        cluster.crash("c");
        cluster.simulation.runFor(SILENCE);
        cluster.witnesses.remove(GROUP);
        cluster.crash("b");
        cluster.boot("b");

        cluster.write("b", GROUP, 8);
    }

    @Test
    void aWriteAlwaysNeedsTwoDisks() {
        cluster.create(GROUP, "a", "b", "c");
        cluster.crash("c");
        cluster.simulation.runFor(SILENCE);
        cluster.crash("b");
        cluster.runUntil(() -> cluster.leader(GROUP).isEmpty());

        cluster.assertStuck(GROUP);
        assertThat(cluster.replica("a", GROUP).status().voters()).containsExactly("a", "b");
    }

    @Test
    void anOldDiskFromBeforeTheDropAndTheDroppedServerDoNotElectALeader() {
        cluster.create(GROUP, "a", "b", "c");
        SimDisk.Image old = cluster.machine("b").disk().copy();
        cluster.machine("c").pause();
        cluster.simulation.runFor(SILENCE);
        assertThat(cluster.replica("a", GROUP).status().voters()).containsExactly("a", "b");
        cluster.write("a", GROUP, 7);
        cluster.crash("a", "b");
        cluster.machine("b").disk().restore(old);
        cluster.boot("b");
        cluster.machine("c").resume();
        cluster.assertStuck(GROUP);

        cluster.boot("a");
        assertThat(cluster.read("b", GROUP)).isEqualTo(7);
        cluster.place("a", GROUP, "a", "b", "c");
        assertThat(cluster.read("c", GROUP)).isEqualTo(7);
    }

    @Test
    void anOldDiskFromBeforeAServerWasTakenBackWaitsForThatServer() {
        cluster.create(GROUP, "a", "b", "c");
        cluster.crash("c");
        cluster.simulation.runFor(SILENCE);
        SimDisk.Image old = cluster.machine("a").disk().copy();
        cluster.boot("c");
        cluster.place("a", GROUP, "a", "b", "c");
        cluster.machine("b").pause();
        cluster.write("a", GROUP, 7);
        cluster.crash("a", "c");
        cluster.machine("a").disk().restore(old);
        cluster.boot("a");
        cluster.crash("b");
        cluster.boot("b");
        cluster.assertStuck(GROUP);

        cluster.boot("c");
        assertThat(cluster.read("a", GROUP)).isEqualTo(7);
    }

    @Test
    void aDroppedServerComesBackFromItsOwnLog() throws IOException {
        cluster.create(GROUP, "a", "b", "c");
        for (int value = 1; value <= 50; value++) {
            cluster.write("a", GROUP, value);
        }
        cluster.simulation.runFor(Duration.ofSeconds(20));
        List<String> snapshots = snapshotsOn("c");
        cluster.crash("c");
        cluster.simulation.runFor(SILENCE);
        cluster.boot("c");
        cluster.simulation.runFor(SILENCE);
        assertThat(cluster.replica("c", GROUP).status().waiting()).contains("taken back");
        cluster.place("a", GROUP, "a", "b", "c");

        assertThat(cluster.read("c", GROUP)).isEqualTo(50);
        assertThat(snapshotsOn("c")).isNotEmpty().isEqualTo(snapshots);
    }

    @Test
    void aSilentServerIsNotAdded() {
        cluster.create(GROUP, "a", "b", "c");
        cluster.crash("c");
        cluster.simulation.runFor(SILENCE);
        cluster.on("a").place(GROUP, cluster.names, List.of("a", "b", "c"), SILENCE);

        assertThat(cluster.simulation.runUntil(
                        () -> !cluster.replica("a", GROUP).status().learners().isEmpty(), SILENCE))
                .isFalse();
    }

    /** The move takes some tens of milliseconds, or longer when the leader must hand over first. */
    @ParameterizedTest
    @CsvSource({"a, c", "b, c", "c, c", "d, c", "a, a", "b, a", "d, a"})
    void noDeathAtAnyMomentOfAMoveStrandsTheGroup(String victim, String leaver) {
        List<String> target = Stream.of("a", "b", "c", "d")
                .filter(name -> !name.equals(leaver))
                .toList();
        boolean finished = false;
        for (long micros = 0; !finished; micros += 250 + micros / 50) {
            RegisterCluster moving = new RegisterCluster(micros, 5, 4_096);
            moving.create(GROUP, "a", "b", "c");
            moving.write("a", GROUP, 7);
            moving.simulation.runFor(Duration.ofMillis(500));
            moving.witnesses.put(GROUP, List.of("a", "b", "c", "d"));
            var move = moving.on("e").place(GROUP, moving.names, target, SILENCE);
            moving.simulation.runFor(Duration.ofNanos(1_000 * micros));
            finished = move.isDone();
            moving.machine(victim).losePower();

            moving.write("e", GROUP, 8);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"b", "c", "d"})
    void twoOfFourVotersCommitNothing(String companion) {
        cluster.create(GROUP, "a", "b", "c");
        cluster.place("e", GROUP, "a", "b", "c", "d");
        cluster.simulation.runFor(Duration.ofMillis(300));
        assertThat(cluster.leader(GROUP)).contains("a");
        assertThat(cluster.replica("a", GROUP).status().voters()).hasSize(4);
        Stream.of("b", "c", "d").filter(name -> !name.equals(companion)).forEach(cluster::crash);

        assertThat(cluster.failureOf(cluster.replica("a", GROUP).propose(Register.write(8, 0))))
                .isNotNull();
    }

    private List<String> snapshotsOn(String server) throws IOException {
        return cluster.host(server).disk().list().stream()
                .filter(name -> name.startsWith("snapshot-"))
                .toList();
    }
}
