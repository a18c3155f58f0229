package org.harbinger.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A replica moves to d from another server in d's zone. The other two voters have a zone each. */
class ZoneMoveTest {
    private static final long GROUP = 1;
    private static final Duration SILENCE = Duration.ofSeconds(10);

    @ParameterizedTest
    @CsvSource({"c, c d", "c, a", "c, b", "a, a d", "a, b", "a, c"})
    void noZonesLossAtAnyMomentStrandsTheGroup(String leaver, String zone) {
        List<String> lost = List.of(zone.split(" "));
        boolean finished = false;
        for (long micros = 0; !finished; micros += 500 + micros / 20) {
            RegisterCluster cluster = new RegisterCluster(micros, 5, 4_096);
            CompletableFuture<Void> move = beginMove(cluster, leaver);
            cluster.simulation.runFor(Duration.ofNanos(1_000 * micros));
            finished = move.isDone();
            lost.forEach(name -> cluster.machine(name).losePower());

            cluster.write("e", GROUP, 8);
            // The lost voters are dropped too, or a restart would wait for them.
            cluster.simulation.runFor(SILENCE.multipliedBy(2));
            String leader = cluster.leader(GROUP).orElseThrow();
            assertThat(cluster.replica(leader, GROUP).status().voters()).doesNotContainAnyElementsOf(lost);
        }
    }

    @Test
    void theZoneOfTheMoveNeitherWritesNorReadsAlone() {
        RegisterCluster cluster = new RegisterCluster(5);
        beginMove(cluster, "a");
        cluster.runUntil(() -> cluster.isSound("d", GROUP));
        cluster.crash("e");
        cluster.simulation.runFor(Duration.ofMillis(300));
        assertThat(cluster.replica("a", GROUP).status().voters()).hasSize(4);
        assertThat(cluster.leader(GROUP)).contains("a");
        cluster.crash("b", "c");

        List<CompletableFuture<?>> calls = List.of(
                cluster.replica("a", GROUP).confirmRead(),
                cluster.replica("d", GROUP).confirmRead(),
                cluster.replica("a", GROUP).propose(Register.write(8, 0)));
        assertThat(calls).allSatisfy(call -> assertThat(cluster.failureOf(call)).isNotNull());
    }

    @Test
    void aNewcomerReplacesTheVoterOfItsOwnZoneThoughOthersAreLeavingToo() {
        RegisterCluster cluster = new RegisterCluster(6);
        Map<String, String> zones = Map.of("a", "x", "b", "y", "c", "z", "d", "z", "e", "y", "f", "x");
        cluster.create(GROUP, "a", "b", "c");
        cluster.witnesses.put(GROUP, cluster.names);
        CompletableFuture<Void> move =
                cluster.on("a").place(GROUP, cluster.names, List.of("d", "e", "f"), zones, SILENCE);

        cluster.runUntil(() -> {
            cluster.leader(GROUP)
                    .ifPresent(leader -> assertThat(
                                    cluster.replica(leader, GROUP).status().voters())
                            .map(zones::get)
                            .contains("x", "y", "z"));
            return move.isDone();
        });
        assertThat(move).isCompleted();
    }

    private static CompletableFuture<Void> beginMove(RegisterCluster cluster, String leaver) {
        cluster.create(GROUP, "a", "b", "c");
        cluster.write("a", GROUP, 7);
        cluster.simulation.runFor(Duration.ofMillis(500));
        cluster.witnesses.put(GROUP, List.of("a", "b", "c", "d"));
        List<String> target = Stream.of("a", "b", "c", "d")
                .filter(name -> !name.equals(leaver))
                .toList();
        return cluster.on("e").place(GROUP, cluster.names, target, Map.of(leaver, "z", "d", "z"), SILENCE);
    }
}
