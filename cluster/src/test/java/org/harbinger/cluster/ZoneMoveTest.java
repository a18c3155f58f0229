package org.harbinger.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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
        boolean finished = false;
        for (long micros = 0; !finished; micros += 250 + micros / 50) {
            RegisterCluster cluster = new RegisterCluster(micros, 5, 4_096);
            CompletableFuture<Void> move = beginMove(cluster, "a");
            cluster.simulation.runFor(Duration.ofNanos(1_000 * micros));
            finished = move.isDone();
            cluster.crash("b", "c");

            List<CompletableFuture<?>> calls = Stream.of("a", "d")
                    .map(name -> cluster.replica(name, GROUP))
                    .filter(Objects::nonNull)
                    .flatMap(replica -> Stream.<CompletableFuture<?>>of(
                            replica.confirmRead(), replica.propose(Register.write(8, 0))))
                    .toList();
            assertThat(calls)
                    .isNotEmpty()
                    .allSatisfy(call -> assertThat(cluster.failureOf(call)).isNotNull());
        }
    }

    /** The zones are a d g, b e and c f. In the last cases any two servers die, in place of a zone. */
    @ParameterizedTest
    @CsvSource({
        "a b c, a b c d e, a d",
        "a b c, a b c d e, b e",
        "a b c, a b c d e, c",
        "a b c d e, a b c, a d",
        "a b c d e, a b c, b e",
        "a b c d e, a b c, c",
        "a b c d e, a b c g e, a d g",
        "a b c d e, a b c g e, b e",
        "a b c d e, g b c d e, a d g",
        "a b c d e, a b c f e, a d",
        "a b c d e, a b c f e, c f",
        "a b c d e, a b c g e, a b",
        "a b c d e, a b c g e, b g",
        "a b c d e, a b c g e, c d"
    })
    void norDoesItStrandAGroupOfFiveOrOneThatGrowsOrShrinks(String before, String after, String zone) {
        List<String> lost = List.of(zone.split(" "));
        Map<String, String> zones = Map.of("a", "x", "d", "x", "g", "x", "b", "y", "e", "y", "c", "z", "f", "z");
        boolean finished = false;
        for (long micros = 0; !finished; micros += 1_000 + micros / 20) {
            RegisterCluster cluster = new RegisterCluster(micros, 8, 4_096);
            cluster.create(GROUP, before.split(" "));
            cluster.write("a", GROUP, 7);
            cluster.simulation.runFor(Duration.ofMillis(500));
            cluster.witnesses.put(GROUP, cluster.names.subList(0, 7));
            CompletableFuture<Void> move =
                    cluster.on("h").place(GROUP, cluster.names, List.of(after.split(" ")), zones, SILENCE);
            cluster.simulation.runFor(Duration.ofNanos(1_000 * micros));
            assertThat(move).isNotCompletedExceptionally();
            finished = move.isDone();
            lost.forEach(name -> cluster.machine(name).losePower());

            cluster.write("h", GROUP, 8);
            cluster.simulation.runFor(SILENCE.multipliedBy(2));
            String leader = cluster.leader(GROUP).orElseThrow();
            assertThat(cluster.replica(leader, GROUP).status().voters()).doesNotContainAnyElementsOf(lost);
        }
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
