package org.harbinger.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.harbinger.api.PushedReading;
import org.harbinger.gateway.push.Uploader;
import org.harbinger.runtime.RealHost;
import org.harbinger.wire.BulkReport;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
@Tag("fast")
class MqttUndatedTest {
    private final BlockingQueue<String> warnings = new LinkedBlockingQueue<>();
    private final BlockingQueue<PushedReading> pushed = new LinkedBlockingQueue<>();

    @Test
    void aMessageWithNoTimeCountsOnlyIfItWasJustPublished(@TempDir Path folder) throws Exception {
        Uploader uploader = new Uploader(this::push, RealHost.CLOCK, warnings::add);
        try (Mosquitto broker = new Mosquitto(folder, "allow_anonymous true")) {
            new RunningBridge(broker, true, uploader).close();
            broker.close();
            broker.start();
            broker.publish("docks/1", List.of("{\"id\": \"queued\", \"value\": 1}"));
            broker.publish("docks/2", List.of("{\"id\": \"retained\", \"value\": 2}"), "--retain");

            try (var _ = new RunningBridge(broker, true, uploader)) {
                assertThat(warnings.take()).startsWith("The message on docks/2 is retained and has no time");
                broker.publish("docks/3", List.of("{damaged", "{\"id\": \"live\", \"value\": 3}"));

                assertThat(pushed.take().id()).isEqualTo("live");
                assertThat(warnings.take()).isEqualTo("The message on docks/3 is neither a number nor valid JSON");
            }
        }
    }

    private CompletableFuture<BulkReport> push(List<PushedReading> readings) {
        pushed.addAll(readings);
        return CompletableFuture.completedFuture(new BulkReport(readings.size(), 0, 0, List.of()));
    }
}
