package org.harbinger.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.harbinger.sim.SimDisk;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Restarts and bad disks at every moment of a change of voters, while a client writes and snapshots are taken. */
class FaultsDuringChangesTest {
    private static final long GROUP = 1;
    private static final String CLIENT = "g";

    private RegisterCluster cluster;
    private long acknowledged;
    private boolean writing;
    private SimDisk.Image oldDiskOfC;

    @ParameterizedTest
    @CsvSource({
        "a b c d e, a b c d f, a",
        "a b c d e, a b c d f, f",
        "a b c d e, f b c d e, b",
        "a b c d, a b c d e, a",
        "a b c d, a b c e, a",
        "a b c d e, a b c d, a"
    })
    void oneMayDieWhileAllOthersRestart(String before, String after, String dead) {
        atEveryMoment(before, after, servers -> {
            servers.forEach(name -> cluster.machine(name).losePower());
            servers.stream().filter(name -> !name.equals(dead)).forEach(cluster::boot);
        });
    }

    @ParameterizedTest
    @CsvSource({"a, b", "a, f", "b, e"})
    void twoDisksMayBeWipedInAPowerCut(String one, String other) {
        atEveryMoment("a b c d e", "a b c d f", servers -> {
            servers.forEach(name -> cluster.machine(name).losePower());
            Stream.of(one, other).forEach(name -> cluster.machine(name).disk().wipe());
            servers.forEach(cluster::boot);
        });
    }

    @ParameterizedTest
    @CsvSource({
        "a b c d e, a b c d f, a",
        "a b c d e, a b c d f, f",
        "a b c d, a b c d e, a",
        "a b c, a b c d e, ''",
        "a b c d e, a b c, ''"
    })
    void aDiskFromBeforeTheChangeMayReturnInAPowerCut(String before, String after, String dead) {
        atEveryMoment(before, after, servers -> {
            servers.forEach(name -> cluster.machine(name).losePower());
            cluster.machine("c").disk().restore(oldDiskOfC);
            servers.stream().filter(name -> !name.equals(dead)).forEach(cluster::boot);
        });
    }

    private void atEveryMoment(String before, String after, Consumer<List<String>> fault) {
        boolean finished = false;
        for (long micros = 0; !finished; micros += 2_000 + micros / 10) {
            cluster = new RegisterCluster(micros, 7, 1_024);
            cluster.create(GROUP, before.split(" "));
            cluster.simulation.runFor(Duration.ofMillis(500));
            oldDiskOfC = cluster.machine("c").disk().copy();
            cluster.write(CLIENT, GROUP, 1);
            acknowledged = 1;
            List<String> servers =
                    Stream.of((before + " " + after).split(" ")).distinct().toList();
            cluster.witnesses.put(GROUP, servers);
            writing = true;
            keepWriting();
            CompletableFuture<Void> move =
                    cluster.on(CLIENT).place(GROUP, cluster.names, List.of(after.split(" ")), RegisterCluster.PATIENCE);
            cluster.simulation.runFor(Duration.ofNanos(1_000 * micros));
            finished = move.isDone();
            writing = false;
            cluster.crash(CLIENT);

            fault.accept(servers);

            cluster.runUntil(() -> cluster.leader(GROUP).isPresent());
            assertThat(cluster.read(cluster.leader(GROUP).orElseThrow(), GROUP))
                    .as(cluster::toString)
                    .isGreaterThanOrEqualTo(acknowledged);
        }
    }

    private void keepWriting() {
        long value = acknowledged + 1;
        cluster.on(CLIENT)
                .submit(GROUP, cluster.names, Register.write(value, 100), RegisterCluster.PATIENCE)
                .thenRun(() -> {
                    if (writing) {
                        acknowledged = value;
                        keepWriting();
                    }
                });
    }
}
