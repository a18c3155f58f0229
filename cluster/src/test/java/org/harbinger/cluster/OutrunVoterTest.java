package org.harbinger.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A group of four takes ten writes a second while its voter d is drained. Each fsync of b takes up to 8 s. */
@Tag("fast")
class OutrunVoterTest {
    private static final long GROUP = 1;
    private static final Duration PATIENCE = Duration.ofSeconds(90);

    private final RegisterCluster cluster = new RegisterCluster(1, 4, 64 << 20);

    @BeforeEach
    void slowOneDisk() {
        cluster.create(GROUP, "a", "b", "c", "d");
        cluster.machine("b").disk().slow(Duration.ofSeconds(8));
    }

    @Test
    void theDrainEndsIfTheSlowVoterKeepsUp() {
        assertDrainsBesideWritesOf(100);
    }

    @Test
    void theDrainEndsIfTheSlowVoterFallsBehind() {
        assertDrainsBesideWritesOf(20_000);
    }

    @Test
    void theDrainEndsIfTheSlowVoterCannotTakeTheWritesAtAll() {
        assertDrainsBesideWritesOf(150_000);
    }

    private void assertDrainsBesideWritesOf(int bytes) {
        for (int write = 0; write < 100; write++) {
            writeAndWait(bytes);
        }
        CompletableFuture<Void> drain = cluster.on("a").place(GROUP, cluster.names, List.of("a", "b", "c"), PATIENCE);
        for (int write = 0; write < 10 * PATIENCE.toSeconds() && !drain.isDone(); write++) {
            writeAndWait(bytes);
        }
        assertThat(drain).as(cluster::toString).isCompleted();
    }

    private void writeAndWait(int bytes) {
        var _ = cluster.on("a").submit(GROUP, cluster.names, Register.write(7, bytes), PATIENCE);
        cluster.simulation.runFor(Duration.ofMillis(100));
    }
}
