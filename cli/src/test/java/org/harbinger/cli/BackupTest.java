package org.harbinger.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.harbinger.api.Family;
import org.harbinger.api.Gateway;
import org.harbinger.api.Kind;
import org.harbinger.api.Reach;
import org.harbinger.api.Sensor;
import org.harbinger.ports.Ports;
import org.harbinger.wire.Json;
import org.harbinger.wire.SensorState;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.node.ObjectNode;

/** Backs up one real server and restores into another, through HTTP. */
@Timeout(120)
class BackupTest {
    private static final List<Sensor> SENSORS = IntStream.range(0, 50)
            .mapToObj(n -> new Sensor("é/" + n, n % 2 == 0 ? "noise" : "bike-dock", "g", n, -n, "\"" + n, n, 12, false)
                    .withDevice(n == 0 ? "post" : "", 12)
                    .withHeartbeatSeconds(n % 5 * 600)
                    .withReach(n % 7 == 6 ? Reach.ON_WAKE : Reach.ALWAYS)
                    .withReadsPerDay(n % 3 * 360))
            .toList();
    private static final SensorState.LastReading READING =
            new SensorState.LastReading(1, 7, Instant.parse("2026-01-01T00:00:00Z"));

    @Test
    void restoresWhatIsMissingFromAWholeFileAndNothingFromADamagedOne(@TempDir Path folder) throws IOException {
        Path file = folder.resolve("backup.jsonl.gz");
        try (OneServer old = new OneServer(folder.resolve("old"));
                OneServer fresh = new OneServer(folder.resolve("fresh"))) {
            old.operator
                    .putKind(new Kind("noise", "dB", Family.CONTINUOUS, 0, 140))
                    .join();
            old.operator
                    .putGateways(List.of(new Gateway("g", Ports.freeAddress(), 5, true)))
                    .join();
            old.operator.putSensors(SENSORS, false).join();
            old.operator.changeSettings(Map.of("dead_after_s", 77)).join();
            old.operator.call("PUT", "/v1/keys/app", Map.of("queries_per_s", 9)).join();
            assertThat(BackupCommand.save(old.operator, file)).isEqualTo(SENSORS.size());
            assertThatThrownBy(() -> BackupCommand.save(old.operator, file)).hasMessageContaining("never replaces");

            byte[] whole = Files.readAllBytes(file);
            Path cut = Files.write(folder.resolve("cut"), Arrays.copyOf(whole, whole.length - 3));
            assertThatThrownBy(() -> RestoreCommand.restore(fresh.operator, cut))
                    .hasMessageContaining("damaged");
            assertThat(fresh.operator.gateways().join()).isEmpty();
            assertThat(isComplete(fresh)).isTrue();

            Path halting = folder.resolve("halting");
            SensorState stray = old.operator.sensor("é/1").join();
            BackupFile.Catalog catalog = BackupCommand.catalogOf(old.operator);
            BackupFile.write(
                    halting,
                    catalog,
                    List.of(BackupFile.Lines.of(List.of(withHistory(stray, new byte[] {1}))))
                            .iterator());
            assertThatThrownBy(() -> RestoreCommand.restore(fresh.operator, halting))
                    .hasMessageContaining("nothing was restored: sensor é/1");
            assertThat(fresh.operator.gateways().join()).isEmpty();
            assertThat(isComplete(fresh)).isTrue();
            fresh.operator.call("PUT", "/v1/restores/current", null).join();
            assertThatThrownBy(() -> RestoreCommand.restore(fresh.operator, cut))
                    .hasMessageContaining("damaged");
            assertThat(isComplete(fresh)).isFalse();

            assertThat(RestoreCommand.restore(fresh.operator, file)).isEqualTo(SENSORS.size());
            KeyRestore.of(fresh.operator, file).takeAll();
            assertThat(BackupCommand.catalogOf(fresh.operator)).isEqualTo(BackupCommand.catalogOf(old.operator));
            List<SensorState> restored = fresh.operator
                    .sensors(SENSORS.stream().map(Sensor::id).toList(), false)
                    .join();
            assertThat(restored).extracting(SensorState::sensor).isEqualTo(SENSORS);
            assertThat(restored).allMatch(state -> state.readsLeft() == 0 && state.modelVersion() == 1);

            assertThat(isComplete(fresh)).isTrue();

            Sensor moved = Sensor.of("é/1", "bike-dock", "g", 60, 60);
            fresh.operator.putSensor(moved).join();
            fresh.operator.deleteSensor("é/2").join();
            assertThat(RestoreCommand.restore(fresh.operator, file)).isOne();
            assertThat(fresh.operator.sensor("é/1").join().sensor()).isEqualTo(moved);

            Path read = folder.resolve("read");
            BackupFile.write(
                    read,
                    catalog,
                    List.of(BackupFile.Lines.of(List.of(withHistory(stray, null))))
                            .iterator());
            fresh.operator.deleteSensor("é/1").join();
            RestoreCommand.restore(fresh.operator, read);
            SensorState back = fresh.operator.sensor("é/1").join();
            assertThat(back.misses()).isEqualTo(3);
            assertThat(back.reading())
                    .usingRecursiveComparison()
                    .ignoringFields("seq")
                    .isEqualTo(READING);
        }
    }

    private static SensorState withHistory(SensorState state, byte[] model) {
        ObjectNode json = Json.MAPPER.valueToTree(state);
        json.put("misses", 3).put("model", model).set("reading", Json.MAPPER.valueToTree(READING));
        return Json.MAPPER.treeToValue(json, SensorState.class);
    }

    private static boolean isComplete(OneServer server) {
        return server.operator
                .call("GET", "/v1/search?kind=bike-dock&gte=1&mode=count", null)
                .join()
                .path("complete")
                .asBoolean();
    }
}
