package org.harbinger.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.harbinger.api.Coverage;
import org.harbinger.api.Gateway;
import org.harbinger.api.PushedReading;
import org.harbinger.api.Refusal;
import org.harbinger.api.Sensor;
import org.harbinger.gateway.push.Uploader;
import org.harbinger.runtime.RealHost;
import org.harbinger.wire.BulkReport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A real broker, the bridge and a real server, each of which goes away in turn. */
@Timeout(120)
class MqttRestartsTest {
    private static final int SENSORS = 90;

    private final Uploader uploader = new Uploader(this::push, RealHost.CLOCK);
    private final Semaphore failedPushes = new Semaphore(0);
    private final Path folder;
    private final Mosquitto broker;
    private volatile OneServer server;

    MqttRestartsTest(@TempDir Path folder) throws IOException {
        this.folder = folder;
        broker = new Mosquitto(folder, "allow_anonymous true");
        server = new OneServer(folder.resolve("server"));
        server.operator.putGateways(List.of(Gateway.pushOnly("g"))).join();
        server.operator
                .putSensors(
                        IntStream.range(0, SENSORS)
                                .mapToObj(n -> Sensor.of("d" + n, "bike-dock", "g", 51, 0.001 * n))
                                .toList(),
                        false)
                .join();
    }

    @AfterEach
    void stop() throws IOException {
        broker.close();
        server.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void noMessageIsLostToARestartOfAnyOfThem(boolean version5) throws Exception {
        String token = server.token;
        try (var _ = new RunningBridge(broker, version5, uploader)) {
            broker.close();
            broker.start();
            publishDated(0, 30);
            awaitReadings(30);

            OneServer stopped = server;
            server = null;
            stopped.close();
            publishDated(30, 60);
            failedPushes.acquire();
        }
        publishDated(60, SENSORS);
        broker.close();
        broker.start();
        try (var _ = new RunningBridge(broker, version5, uploader)) {
            server = new OneServer(folder.resolve("server"), token);

            assertThat(awaitReadings(SENSORS))
                    .allSatisfy((id, value) -> assertThat(id).isEqualTo("d" + value));
        }
    }

    @Test
    void theBridgesCoverageBeginsAnewWhenTheBrokerRestarts() throws Exception {
        try (var bridge = new RunningBridge(broker, true, uploader)) {
            Coverage first = bridge.coverages.take();
            assertThat(bridge.coverages.take().sinceMillis()).isEqualTo(first.sinceMillis());

            broker.close();
            long stoppedMillis = System.currentTimeMillis();
            broker.start();

            Coverage next;
            do {
                next = bridge.coverages.take();
            } while (next.throughMillis() <= stoppedMillis);
            assertThat(next.sinceMillis()).isGreaterThanOrEqualTo(stoppedMillis);
        }
    }

    @Test
    void onlyAnEmptyClusterTellsTheBridgeToKeepItsReadings() throws IOException {
        List<PushedReading> unknown = List.of(PushedReading.of("stranger", 1, System.currentTimeMillis()));
        assertThat(push(unknown).join().refused())
                .map(BulkReport.RefusedLine::detail)
                .containsExactly("no sensor has this id");

        server.close();
        server = new OneServer(folder.resolve("replacement"));

        assertThat(push(unknown).join().refused())
                .map(BulkReport.RefusedLine::detail)
                .containsExactly(PushedReading.CLUSTER_IS_EMPTY);

        server.operator
                .putSensor(new Sensor("lone", "bike-dock", "", 51.5, -0.12, "", 0, 0, false))
                .join();
        assertThat(push(unknown).join().refused())
                .map(BulkReport.RefusedLine::detail)
                .containsExactly("no sensor has this id");
    }

    private void publishDated(int from, int to) throws IOException {
        broker.publish(
                "docks/all",
                IntStream.range(from, to)
                        .mapToObj(n -> "{\"id\": \"d%d\", \"value\": %d, \"time\": %d}"
                                .formatted(n, n, System.currentTimeMillis()))
                        .toList());
    }

    private Map<String, Integer> awaitReadings(int count) throws InterruptedException {
        List<String> ids = IntStream.range(0, SENSORS).mapToObj(n -> "d" + n).toList();
        for (; ; Thread.sleep(20)) {
            Map<String, Integer> values = server.operator.sensors(ids, false).join().stream()
                    .filter(state -> state.reading() != null)
                    .collect(Collectors.toMap(state -> state.sensor().id(), state ->
                            (int) state.reading().value()));
            if (values.size() >= count) {
                return values;
            }
        }
    }

    private CompletableFuture<BulkReport> push(List<PushedReading> readings) {
        OneServer running = server;
        if (running == null) {
            failedPushes.release();
            return CompletableFuture.failedFuture(new Refusal(Refusal.Code.UNAVAILABLE, "no server answers"));
        }
        return running.client.pusher(running.token).push(readings);
    }
}
