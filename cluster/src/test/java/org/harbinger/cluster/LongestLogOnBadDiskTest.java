package org.harbinger.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.harbinger.sim.SimDisk;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** All servers restart, and the one with the longest log cannot lead. */
@Tag("fast")
class LongestLogOnBadDiskTest {
    private static final long GROUP = 1;

    @ParameterizedTest
    @CsvSource({"4, full", "5, full", "4, hung", "5, hung", "4, slow", "5, slow"})
    void theOthersGoOnAsIfItWereDead(int servers, String how) {
        RegisterCluster cluster = new RegisterCluster(servers);
        cluster.create(GROUP, cluster.names.toArray(String[]::new));
        cluster.write("a", GROUP, 7);
        List<String> others = cluster.names.subList(1, servers);
        others.forEach(name -> cluster.machine(name).losePower());
        var _ = cluster.replica("a", GROUP).propose(Register.write(8, 0));
        cluster.simulation.runFor(Duration.ofMillis(100));
        cluster.machine("a").losePower();

        SimDisk disk = cluster.machine("a").disk();
        disk.setFull(how.equals("full"));
        disk.setHung(how.equals("hung"));
        disk.slow(how.equals("slow") ? Duration.ofSeconds(2) : SimDisk.USUAL_SYNC);
        cluster.boot("a");
        cluster.simulation.runFor(Duration.ofSeconds(15));
        others.forEach(cluster::boot);

        assertThat(cluster.read("b", GROUP)).isIn(7L, 8L);
        cluster.write("b", GROUP, 9);

        disk.setFull(false);
        disk.setHung(false);
        disk.slow(SimDisk.USUAL_SYNC);
        cluster.place("b", GROUP, cluster.names.toArray(String[]::new));
        assertThat(cluster.read("a", GROUP)).isEqualTo(9);
    }

    @Test
    void twoOfThreeCopyItsEntriesSinceOneOfThemMayHaveForgottenAWrite() {
        RegisterCluster cluster = new RegisterCluster(3);
        cluster.create(GROUP, "a", "b", "c");
        cluster.write("a", GROUP, 7);
        SimDisk.Image old = cluster.machine("b").disk().copy();
        cluster.crash("c");
        cluster.write("a", GROUP, 8);
        cluster.simulation.runFor(Duration.ofMillis(100));
        cluster.crash("a", "b");
        cluster.machine("b").disk().restore(old);
        cluster.machine("a").disk().setFull(true);
        cluster.names.forEach(cluster::boot);

        assertThat(cluster.read("b", GROUP)).isEqualTo(8);
        assertThat(cluster.read("c", GROUP)).isEqualTo(8);

        cluster.machine("a").disk().setFull(false);
        cluster.place("b", GROUP, "a", "b", "c");
        assertThat(cluster.read("a", GROUP)).isEqualTo(8);
    }

    @Test
    void itsEntriesReplaceThoseOfAnEarlierLeader() {
        RegisterCluster cluster = new RegisterCluster(3);
        cluster.create(GROUP, "c", "a", "b");
        cluster.write("c", GROUP, 7);
        List.of("a", "b").forEach(name -> cluster.link("c", name, false));
        var _ = cluster.replica("c", GROUP).propose(Register.write(6, 0));
        cluster.write("a", GROUP, 8);
        cluster.simulation.runFor(Duration.ofMillis(100));
        cluster.crash("a", "b", "c");
        List.of("a", "b").forEach(name -> cluster.link("c", name, true));
        cluster.machine("b").disk().wipe();
        cluster.machine("a").disk().setFull(true);
        cluster.names.forEach(cluster::boot);

        assertThat(cluster.read("c", GROUP)).isEqualTo(8);
    }

    @Test
    void twoOfThreeCopyItsSnapshotIfOnlyThatHasWhatTheyLack() {
        RegisterCluster cluster = new RegisterCluster(3);
        cluster.create(GROUP, "a", "b", "c");
        SimDisk.Image old = cluster.machine("b").disk().copy();
        cluster.crash("c");
        for (int value = 1; value <= 100; value++) {
            cluster.write("a", GROUP, value);
        }
        cluster.simulation.runFor(Duration.ofSeconds(1));
        cluster.crash("a", "b");
        cluster.machine("b").disk().restore(old);
        cluster.machine("a").disk().setFull(true);
        cluster.names.forEach(cluster::boot);

        assertThat(cluster.read("b", GROUP)).isEqualTo(100);
        assertThat(cluster.read("c", GROUP)).isEqualTo(100);

        cluster.machine("a").disk().setFull(false);
        assertThat(cluster.read("b", GROUP)).isEqualTo(100);
    }

    @Test
    void itsEntriesReplaceOthersFarPastWhatIsKnownToBeCommitted() {
        RegisterCluster cluster = new RegisterCluster(1, 3, 32 << 20);
        cluster.create(GROUP, "c", "a", "b");
        for (int value = 0; value < 20; value++) {
            cluster.await(cluster.replica("c", GROUP).propose(Register.write(value, 500_000)));
        }
        List.of("a", "b").forEach(name -> cluster.link("c", name, false));
        var _ = cluster.replica("c", GROUP).propose(Register.write(6, 0));
        cluster.write("a", GROUP, 77);
        SimDisk.Image old = cluster.machine("c").disk().copy();
        List.of("a", "b").forEach(name -> cluster.link("c", name, true));
        cluster.simulation.runFor(Duration.ofSeconds(1));
        cluster.await(cluster.on("a").moveLeader(GROUP, cluster.names, "b", RegisterCluster.PATIENCE));
        cluster.write("b", GROUP, 78);
        cluster.simulation.runFor(Duration.ofMillis(100));
        List.of("a", "c").forEach(name -> cluster.link("b", name, false));
        var _ = cluster.replica("b", GROUP).propose(Register.write(5, 0));
        cluster.write("a", GROUP, 88);
        cluster.simulation.runFor(Duration.ofMillis(100));
        cluster.crash("a", "b", "c");
        List.of("a", "c").forEach(name -> cluster.link("b", name, true));
        cluster.machine("c").disk().restore(old);
        cluster.machine("a").disk().setFull(true);

        cluster.names.forEach(cluster::boot);

        assertThat(cluster.read("c", GROUP)).isEqualTo(88);
    }
}
