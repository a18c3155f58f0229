package org.harbinger.index.writes;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.harbinger.api.PushedReading;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.harbinger.index.TokenHolder;
import org.harbinger.index.directory.Registry;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** An upload's server is paused at ever later moments, and the token is replaced meanwhile. */
@Tag("fast")
class ModelOnItsWayTest {
    @Test
    void nothingIsSavedAfterTheReplacementIsAcknowledged() {
        TestCluster cluster = TestCluster.withThreeCopies(3, 8);
        cluster.await(cluster.registry().put(new Sensor("d", TestCluster.KIND, "north", 51.5, -0.12, "", 0, 0, false)));
        cluster.await(cluster.registry().push(List.of(PushedReading.of("d", 3, cluster.sim.nowMillis())), "north"));
        List<String> metadata = cluster.settle().groups().getFirst().members();
        List<String> shard =
                cluster.node().topology().shardsOf(TestCluster.KIND).getFirst().members();
        String late = cluster.running().stream()
                .filter(name -> !shard.contains(name) && !metadata.contains(name))
                .findFirst()
                .orElseThrow();
        var steady = cluster.node(metadata.getFirst());
        var upload = new Registry.ModelUpload(
                "d", cluster.await(steady.registry().get("d")).model());

        TokenHolder token = TokenHolder.FIRST;
        boolean finishedFirst = false;
        for (int micros = 0; !finishedFirst; micros += 500) {
            CompletableFuture<?> sent =
                    token.at(cluster.node(late), at -> at.registry().putModel(upload));
            cluster.sim.runFor(Duration.ofNanos(1_000L * micros));
            finishedFirst = sent.isDone();
            assertThat(sent).isNotCompletedExceptionally();
            cluster.machine(late).pauseAtNextSend();
            cluster.runSeconds(1);
            String next = "hash " + micros;
            cluster.await(token.at(steady, at -> at.admin().setOperatorTokenHash(next)));
            token = new TokenHolder(next);
            long version = cluster.await(steady.registry().get("d")).modelVersion();

            cluster.machine(late).resume();
            cluster.await(sent.handle((_, _) -> true));
            cluster.settle();

            assertThat(cluster.await(steady.registry().get("d")).modelVersion())
                    .as("paused after %d µs", micros)
                    .isEqualTo(version);
        }
    }
}
