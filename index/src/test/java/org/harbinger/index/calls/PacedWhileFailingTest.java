package org.harbinger.index.calls;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.harbinger.index.TestCluster;
import org.junit.jupiter.api.Test;

class PacedWhileFailingTest {
    private final TestCluster cluster = new TestCluster(1, 3);
    private final List<CompletableFuture<String>> calls = new ArrayList<>();
    private final PacedWhileFailing<String> paced =
            new PacedWhileFailing<>(cluster.queryLoop(cluster.running().getFirst()), () -> 5_000_000_000L, () -> {
                calls.add(new CompletableFuture<>());
                return calls.getLast();
            });

    @Test
    void afterAFailureCallersShareALaterCallUntilOneWorks() {
        var _ = paced.get();
        calls.getLast().completeExceptionally(new IllegalStateException());
        var _ = paced.get();
        cluster.runSeconds(1);

        var waiting = List.of(paced.get(), paced.get(), paced.get());
        cluster.runSeconds(1);
        assertThat(calls).hasSize(2);
        cluster.runSeconds(4);
        assertThat(calls).hasSize(3);
        calls.getLast().complete("later");
        assertThat(waiting).map(CompletableFuture::resultNow).containsOnly("later");

        var _ = List.of(paced.get(), paced.get());
        assertThat(calls).hasSize(5);
    }
}
