package org.harbinger.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import org.harbinger.api.PushedReading;
import org.harbinger.gateway.push.Uploader;
import org.harbinger.runtime.RealHost;
import org.harbinger.wire.BulkReport;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class MqttBacklogTest {
    private static final int BACKLOG = 30_000;

    private final BlockingQueue<String> warnings = new LinkedBlockingQueue<>();
    private final BlockingQueue<PushedReading> pushed = new LinkedBlockingQueue<>();

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aBacklogOfOverOneWindowIsSavedBehindMessagesThatCannotBeUsed(boolean version5, @TempDir Path folder)
            throws Exception {
        Uploader uploader = new Uploader(this::push, RealHost.CLOCK, warnings::add);
        try (Mosquitto broker = new Mosquitto(folder, "allow_anonymous true\nmax_queued_messages 100000")) {
            new RunningBridge(broker, version5, uploader).close();
            broker.publish("docks/image", List.of("x".repeat(600_000)));
            broker.publish(
                    "docks/all",
                    IntStream.range(0, BACKLOG)
                            .mapToObj("{\"id\": \"d%d\", \"value\": 1, \"time\": 1800000000}"::formatted)
                            .toList());

            try (var _ = new RunningBridge(broker, version5, uploader)) {
                assertThat(warnings.take()).isEqualTo("The message on docks/image has over 262144 bytes");
                for (int n = 0; n < BACKLOG; n++) {
                    assertThat(pushed.take().id()).isEqualTo("d" + n);
                }
            }
        }
    }

    private CompletableFuture<BulkReport> push(List<PushedReading> readings) {
        pushed.addAll(readings);
        return CompletableFuture.completedFuture(new BulkReport(readings.size(), 0, 0, List.of()));
    }
}
