package org.harbinger.index.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.harbinger.runtime.Role;
import org.harbinger.sim.Simulation;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("fast")
class BulkPacerTest {
    private final Simulation sim = new Simulation(1);
    private boolean queriesQueue = true;
    private int written;
    private final BulkPacer pacer =
            new BulkPacer(sim.addMachine("s", Role.SERVER, 1).boot(), () -> queriesQueue);

    @Test
    void aBulkWriteGoesSlowlyUntilQueriesNoLongerQueue() {
        CompletableFuture<List<Integer>> write = write(10_000);
        sim.runFor(Duration.ofSeconds(3));
        assertThat(written).isBetween(3_500, 4_600);

        queriesQueue = false;
        assertThat(sim.await(write, Duration.ofMillis(100))).hasSize(10_000);
    }

    @Test
    void severalWritesShareThePace() {
        List.of(write(10_000), write(10_000), write(10_000))
                .forEach(write -> assertThat(write).isNotDone());
        sim.runFor(Duration.ofSeconds(3));

        assertThat(written).isBetween(3_500, 4_600);
    }

    @Test
    void aSmallWriteDoesNot() {
        assertThat(write(10)).isDone();
    }

    @Test
    void aLastingOverloadDelaysACallOnlyOnce() {
        assertThat(sim.await(write(20_000), Duration.ofSeconds(11))).hasSize(20_000);
    }

    private CompletableFuture<List<Integer>> write(int rows) {
        return pacer.inSlices(Collections.nCopies(rows, 0), 200, slice -> {
            written += slice.size();
            return CompletableFuture.completedFuture(slice);
        });
    }
}
