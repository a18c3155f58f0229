package org.harbinger.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import org.harbinger.api.Coverage;
import org.harbinger.api.PushedReading;
import org.harbinger.gateway.mqtt.MqttBridge.Undated;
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

    /** The broker has its default limits, and the bridge is held up only while the burst is published. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void noCoverageSpansTheMessagesThatABrokerHasDropped(boolean version5, @TempDir Path folder) throws Exception {
        CompletableFuture<Boolean> clusterIsBack = new CompletableFuture<>();
        Uploader uploader = new Uploader(
                readings -> readings.isEmpty() ? push(readings) : clusterIsBack.thenCompose(_ -> push(readings)),
                RealHost.CLOCK);
        try (Mosquitto broker = new Mosquitto(folder, "allow_anonymous true");
                var bridge = new RunningBridge(broker, version5, uploader, Undated.REFUSED, "")) {
            long sinceMillis = bridge.coverages.take().sinceMillis();
            broker.publish(
                    "docks/all",
                    IntStream.range(0, BACKLOG)
                            .mapToObj(n -> "{\"id\": \"d%d\", \"value\": 1, \"time\": %d}"
                                    .formatted(n, System.currentTimeMillis() + 60_000))
                            .toList());
            long publishedMillis = System.currentTimeMillis();
            clusterIsBack.complete(true);

            Coverage next;
            do {
                next = bridge.coverages.take();
            } while (next.throughMillis() < publishedMillis);
            assertThat(pushed.size()).as("the broker has dropped some").isLessThan(BACKLOG);
            assertThat(next.sinceMillis()).isGreaterThan(sinceMillis).isGreaterThanOrEqualTo(publishedMillis);
        }
    }

    private CompletableFuture<BulkReport> push(List<PushedReading> readings) {
        pushed.addAll(readings);
        return CompletableFuture.completedFuture(new BulkReport(readings.size(), 0, 0, List.of()));
    }
}
