package org.harbinger.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
@Tag("fast")
class MetricsTest {
    @Test
    void oneScrapeServesAllWhoAskedBeforeItBegan() throws InterruptedException {
        Metrics metrics = new Metrics();
        AtomicInteger scrapes = new AtomicInteger();
        CompletableFuture<Void> begun = new CompletableFuture<>();
        CompletableFuture<Void> mayEnd = new CompletableFuture<>();
        metrics.gauge("slow", "Waits", () -> {
            begun.complete(null);
            mayEnd.join();
            return scrapes.incrementAndGet();
        });
        Thread first = Thread.ofPlatform().start(metrics::scrape);
        begun.join();
        List<Thread> others = Stream.generate(() -> Thread.ofPlatform().start(metrics::scrape))
                .limit(20)
                .toList();
        while (others.stream().anyMatch(thread -> thread.getState() == Thread.State.RUNNABLE)) {
            Thread.sleep(1);
        }

        mayEnd.complete(null);
        first.join();
        for (Thread other : others) {
            other.join();
        }

        assertThat(scrapes).hasValue(2);
    }
}
