package org.harbinger.index.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.harbinger.api.Answer;
import org.harbinger.api.Query;
import org.harbinger.index.TestCluster;
import org.harbinger.index.metadata.ApiKey;
import org.harbinger.runtime.FairQueue;
import org.harbinger.runtime.Loop;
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
        Loop loop = cluster.queryLoop("s0");
        if (pressed) {
            cluster.await(
                    CompletableFuture.runAsync(() -> fillAndEmpty(cluster.node().queueOf(loop)), loop));
            cluster.sim.runFor(Duration.ofMillis(100));
        }

        Answer answer = cluster.search("s0", query);

        assertThat(answer.complete()).isTrue();
        assertThat(answer.counts().verifiedMatch()).isEqualTo(verified);
        assertThat(answer.counts().unchecked()).isEqualTo(1 - verified);
    }

    private static void fillAndEmpty(FairQueue queue) {
        List<FairQueue.Job> jobs = new ArrayList<>();
        for (FairQueue.Job job; (job = queue.admit(ApiKey.ANONYMOUS, false)) != null; ) {
            jobs.add(job);
        }
        jobs.forEach(FairQueue.Job::close);
    }
}
