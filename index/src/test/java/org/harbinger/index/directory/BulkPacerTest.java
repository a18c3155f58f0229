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
    private final BulkPacer pacer =
            new BulkPacer(sim.addMachine("s", Role.SERVER, 1).boot(), () -> queriesQueue);

    @Test
    void aBulkWriteWaitsUntilQueriesNoLongerQueue() {
        CompletableFuture<List<Integer>> write = write(1_000);
        sim.runFor(Duration.ofSeconds(3));
        assertThat(write).isNotDone();

        queriesQueue = false;
        assertThat(sim.await(write, Duration.ofMillis(100))).hasSize(1_000);
    }

    @Test
    void aSmallWriteDoesNot() {
        assertThat(write(10)).isDone();
    }

    @Test
    void aLastingOverloadDelaysACallOnlyOnce() {
        assertThat(sim.await(write(1_000), Duration.ofSeconds(11))).hasSize(1_000);
    }

    private CompletableFuture<List<Integer>> write(int rows) {
        return pacer.inSlices(Collections.nCopies(rows, 0), 200, CompletableFuture::completedFuture);
    }
}
