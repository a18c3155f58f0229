package org.harbinger.index.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.harbinger.api.Answer;
import org.harbinger.api.Label;
import org.harbinger.api.PushedReading;
import org.harbinger.api.Query;
import org.harbinger.api.Reason;
import org.harbinger.api.Rows;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.harbinger.index.metadata.ApiKey;
import org.harbinger.runtime.FairQueue;
import org.harbinger.runtime.Loop;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A search for a sensor that has never been read, on a server whose queue has or has not just been full. */
class PressedSearchTest {
    private final TestCluster cluster = new TestCluster(1, 1);

    @ParameterizedTest
    @CsvSource({"false, 0.9, 1", "true, 0.9, 0", "true, 1, 1"})
    void shouldWaitUnderPressureOnlyIfTheQueryInsists(boolean pressed, double confidence, int verified) {
        Query query = TestCluster.verifying(cluster.register(1).getFirst()).withThresholds(confidence, 0);
        cluster.runSeconds(2);
        if (pressed) {
            press();
        }

        Answer answer = cluster.search("s0", query);

        assertThat(answer.complete()).isTrue();
        assertThat(answer.counts().verifiedMatch()).isEqualTo(verified);
        assertThat(answer.counts().unchecked()).isEqualTo(1 - verified);
    }

    /** The dock's reading is young enough to use, and leaves a doubt that a calm server pays a read to end. */
    @ParameterizedTest
    @CsvSource({"false, ", "true, NOT_WAITED"})
    void shouldSayThatItDidNotWait(boolean pressed, @Nullable Reason reason) {
        Sensor dock = cluster.register(1).getFirst();
        cluster.runSeconds(700);
        cluster.await(cluster.registry()
                .push(List.of(PushedReading.of(dock.id(), 5, cluster.sim.nowMillis() - 600_000)), ""));
        if (pressed) {
            press();
        }

        Rows rows = cluster.search("s0", TestCluster.verifying(dock).withThresholds(0.9, 0.1))
                .rows();

        assertThat(rows.label(0)).isEqualTo(pressed ? Label.UNCHECKED : Label.VERIFIED_MATCH);
        assertThat(pressed ? rows.reason(0) : null).isEqualTo(reason);
    }

    @Test
    void shouldWaitUnderPressureForAReadingOfTheAgeThatWasAskedFor() {
        Query query = TestCluster.verifying(cluster.register(1).getFirst()).withThresholds(0.9, 0);
        cluster.runSeconds(2);
        press();

        assertThat(cluster.search("s0", query.withMaxAgeSeconds(60)).counts().verifiedMatch())
                .isEqualTo(1);
    }

    private void press() {
        Loop loop = cluster.queryLoop("s0");
        cluster.await(
                CompletableFuture.runAsync(() -> fillAndEmpty(cluster.node().queueOf(loop)), loop));
        cluster.sim.runFor(Duration.ofMillis(100));
    }

    private static void fillAndEmpty(FairQueue queue) {
        List<FairQueue.Job> jobs = new ArrayList<>();
        for (FairQueue.Job job; (job = queue.admit(ApiKey.ANONYMOUS, false)) != null; ) {
            jobs.add(job);
        }
        jobs.forEach(FairQueue.Job::close);
    }
}
