package org.harbinger.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.harbinger.sim.SimDisk;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * In a group of five, a second disk is wiped while the replica on the first bad disk is still surveying. In each story the
 * leader a has sent a write only to e, and has paused. Then e has lost power, and with it its acknowledgement.
 */
@Tag("fast")
class TwoBadDisksTest {
    private static final long GROUP = 1;

    private final RegisterCluster cluster = new RegisterCluster(5);
    private CompletableFuture<?> write;

    @BeforeEach
    void forgetAnAcknowledgement() {
        cluster.create(GROUP, "a", "b", "c", "d", "e");
        cluster.await(cluster.on("a").moveLeader(GROUP, cluster.names, "a", RegisterCluster.PATIENCE));
        cluster.write("a", GROUP, 7);
        runMillis(1_000);
        SimDisk.Image old = cluster.machine("e").disk().copy();
        links("ab ac ad bc bd cd", false);
        write = cluster.replica("a", GROUP).propose(Register.write(8, 10));
        runMillis(50);
        cluster.machine("a").pause();
        links("ae", false);
        cluster.machine("e").losePower();
        cluster.machine("e").disk().restore(old);
    }

    /** b answers e before it has the write, and a answers only after it has committed the write and lost its disk. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aWipedLeaderDoesNotCompleteASurveyWhoseOtherAnswersAreOlder(boolean bothWiped) {
        if (bothWiped) {
            cluster.machine("e").disk().wipe();
        }
        cluster.boot("e");
        cluster.runUntil(() -> cluster.replica("e", GROUP) != null);
        runMillis(100);
        links("be", false);
        links("ab", true);
        cluster.machine("a").resume();
        cluster.simulation.runUntil(write::isDone, Duration.ofSeconds(3));
        assertThat(write).isCompleted();

        wipe("a");
        links("ae cd", true);
        links("ab", false);

        assertThatNoAcknowledgedWriteIsLost();
    }

    /** b confirms its fence against a, and loses it. Its own survey ends before c and d have a fence for it to adopt. */
    @Test
    void aFenceThatWasWipedDoesNotCompleteASurvey() {
        runMillis(1_000);
        cluster.boot("e");
        runMillis(100);
        links("ce de", false);
        runMillis(700);
        links("be", false);

        wipe("b");
        links("ab bc bd", true);
        cluster.runUntil(() -> cluster.replica("b", GROUP) != null);
        runMillis(500);
        cluster.machine("a").resume();
        cluster.simulation.runUntil(write::isDone, Duration.ofSeconds(3));
        assertThat(write).isCompleted();

        links("bc bd", false);
        links("cd ce de", true);

        assertThatNoAcknowledgedWriteIsLost();
    }

    /** Gives c, d and e the time to elect a leader by themselves, and then mends every link. */
    private void assertThatNoAcknowledgedWriteIsLost() {
        runMillis(4_000);
        links("ab ac ad ae bc bd be cd ce de", true);
        assertThat(cluster.read("c", GROUP)).as(cluster::toString).isEqualTo(8);
    }

    private void wipe(String name) {
        cluster.machine(name).losePower();
        cluster.machine(name).disk().wipe();
        cluster.boot(name);
    }

    private void runMillis(long millis) {
        cluster.simulation.runFor(Duration.ofMillis(millis));
    }

    /** Cuts or mends the links between pairs of servers, as in "ab cd". */
    private void links(String pairs, boolean up) {
        Stream.of(pairs.split(" ")).forEach(pair -> cluster.link(pair.substring(0, 1), pair.substring(1), up));
    }
}
