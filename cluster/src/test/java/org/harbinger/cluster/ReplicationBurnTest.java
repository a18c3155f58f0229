package org.harbinger.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.harbinger.sim.Halt;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs {@link ReplicationBurn} on a fixed set of seeds. {@code -Dburn.seeds=10000} runs more, and {@code -Dburn.first} others. */
class ReplicationBurnTest {
    private static final Duration LENGTH = Duration.ofSeconds(Long.getLong("burn.seconds", 120));
    private static final int GROUPS = Integer.getInteger("burn.groups", 3);

    @Test
    void losesNoWriteAndServesNoStaleReadUnderRandomFaults() {
        burn(seed -> ReplicationBurn.run(seed, GROUPS, LENGTH));
    }

    @Test
    void doesTheSameWhenReplicasMoveWithinZones() {
        burn(seed -> ReplicationBurn.runWithinZones(seed, GROUPS, LENGTH));
    }

    @Test
    void doesTheSameWithFiveVoters() {
        burn(seed -> ReplicationBurn.runWithFive(seed, GROUPS, LENGTH));
    }

    @Test
    void doesTheSameWhileGroupsGrowAndShrink() {
        burn(seed -> ReplicationBurn.runResizing(seed, GROUPS, LENGTH));
    }

    private static void burn(LongFunction<ReplicationBurn.Result> run) {
        long first = Long.getLong("burn.first", 1);
        long seeds = Long.getLong("burn.seeds", 100);
        Queue<String> failures = new ConcurrentLinkedQueue<>();
        List<ReplicationBurn.Result> results = LongStream.range(first, first + seeds)
                .parallel()
                .mapToObj(seed -> runRecordingFailure(run, seed, failures))
                .flatMap(Optional::stream)
                .toList();

        assertThat(failures).isEmpty();
        assertThat(results.stream().mapToLong(ReplicationBurn.Result::writes).sum())
                .isGreaterThan(100 * seeds);
        assertThat(results.stream().mapToLong(ReplicationBurn.Result::reads).sum())
                .isGreaterThan(100 * seeds);
        assertThat(results.stream()
                        .mapToLong(ReplicationBurn.Result::leasedReads)
                        .sum())
                .isGreaterThan(100 * seeds);
        assertThat(results.stream()
                        .mapToLong(ReplicationBurn.Result::leaderlessReads)
                        .sum())
                .isGreaterThan(seeds);
        assertThat(results.stream().mapToLong(ReplicationBurn.Result::moves).sum())
                .isGreaterThan(seeds);
    }

    /** Seeds that once failed: 7, 13 and 26 on a hole in MicroRaft's log, 22 to 554 with no leader after healing, the last two on two bad files. */
    @ParameterizedTest
    @ValueSource(longs = {7, 13, 22, 26, 32, 554, 20_454, 21_754})
    void passesASeedThatOnceFailed(long seed) {
        assertThat(ReplicationBurn.run(seed, GROUPS, LENGTH).writes()).isPositive();
    }

    @Test
    void repeatsASeedExactly() {
        assertThat(ReplicationBurn.run(7, GROUPS, LENGTH)).isEqualTo(ReplicationBurn.run(7, GROUPS, LENGTH));
    }

    private static Optional<ReplicationBurn.Result> runRecordingFailure(
            LongFunction<ReplicationBurn.Result> run, long seed, Queue<String> failures) {
        try {
            return Optional.of(run.apply(seed));
        } catch (RuntimeException | AssertionError | Halt failure) {
            failures.add("seed " + seed + ": " + failure + ", from " + failure.getCause());
            return Optional.empty();
        }
    }
}
