package org.harbinger.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A group takes ten writes a second, while each fsync of its voter b is slow, but too quick to count as hung. */
@Tag("fast")
class SlowDiskTest {
    private static final long GROUP = 1;
    private static final Duration PATIENCE = Duration.ofMinutes(3);

    private final RegisterCluster cluster = new RegisterCluster(1, 6, 1 << 20);

    @ParameterizedTest
    @ValueSource(ints = {700, 3_000, 8_000})
    void aDeadVoterIsReplaced(int syncMillis) {
        begin(syncMillis, "a", "b", "c", "d", "e");
        cluster.crash("e");

        moveTo("a", "b", "c", "d", "f");
    }

    @ParameterizedTest
    @ValueSource(ints = {700, 3_000, 8_000})
    void anotherVoterIsDrained(int syncMillis) {
        begin(syncMillis, "a", "b", "c", "d");

        moveTo("a", "b", "c");
    }

    @ParameterizedTest
    @ValueSource(ints = {700, 3_000, 8_000})
    void theLeaderIsDrained(int syncMillis) {
        begin(syncMillis, "a", "b", "c", "d");

        moveTo("b", "c", "d");
    }

    @ParameterizedTest
    @ValueSource(ints = {700, 3_000, 8_000})
    void aDeadVoterIsDroppedThoughThatNeedsTheSlowOne(int syncMillis) {
        begin(syncMillis, "a", "b", "c", "d");
        cluster.crash("d");

        writeUntil(() -> voters().size() == 3);

        assertThat(voters()).containsExactlyInAnyOrder("a", "b", "c");
    }

    @ParameterizedTest
    @ValueSource(ints = {700, 3_000, 8_000})
    void theSlowServerCanBeTheNewcomer(int syncMillis) {
        begin(syncMillis, "a", "c", "d");

        moveTo("a", "b", "c");
    }

    private void begin(int syncMillis, String... servers) {
        cluster.create(GROUP, servers);
        cluster.witnesses.put(GROUP, cluster.names);
        cluster.machine("b").disk().slow(Duration.ofMillis(syncMillis));
        long busyNanos = cluster.simulation.nowNanos() + Duration.ofSeconds(3).toNanos();
        writeUntil(() -> cluster.simulation.nowNanos() > busyNanos);
    }

    private void moveTo(String... servers) {
        CompletableFuture<Void> move = cluster.on("a").place(GROUP, cluster.names, List.of(servers), PATIENCE);
        writeUntil(move::isDone);
        assertThat(move).as(cluster::toString).isCompleted();
        cluster.simulation.runFor(Duration.ofMillis(200)); // A status is published at each tick.
        assertThat(voters()).containsExactlyInAnyOrder(servers);
    }

    private List<String> voters() {
        return cluster.replica(cluster.leader(GROUP).orElseThrow(), GROUP)
                .status()
                .voters();
    }

    private void writeUntil(BooleanSupplier done) {
        for (int value = 0; value < 10 * PATIENCE.toSeconds() && !done.getAsBoolean(); value++) {
            var _ = cluster.on("a").submit(GROUP, cluster.names, Register.write(value, 100), PATIENCE);
            cluster.simulation.runFor(Duration.ofMillis(100));
        }
    }
}
