package org.harbinger.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.harbinger.api.Family;
import org.harbinger.api.Gateway;
import org.harbinger.api.Kind;
import org.harbinger.api.Sensor;
import org.harbinger.wire.SensorState;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Backs up one real server and restores into another, through HTTP. */
@Timeout(120)
class BackupTest {
    private static final List<Sensor> SENSORS = IntStream.range(0, 50)
            .mapToObj(n -> new Sensor("é/" + n, n % 2 == 0 ? "noise" : "bike-dock", "g", n, -n, "\"" + n, n, 12, false))
            .toList();

    @Test
    void restoresWhatIsMissingFromAWholeFileAndNothingFromADamagedOne(@TempDir Path folder) throws IOException {
        Path file = folder.resolve("backup.jsonl.gz");
        try (OneServer old = new OneServer(folder.resolve("old"));
                OneServer fresh = new OneServer(folder.resolve("fresh"))) {
            old.operator
                    .putKind(new Kind("noise", "dB", Family.CONTINUOUS, 0, 140))
                    .join();
            old.operator
                    .putGateways(List.of(new Gateway("g", OneServer.freeAddress(), 5, true)))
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

            assertThat(RestoreCommand.restore(fresh.operator, file)).isEqualTo(SENSORS.size());
            assertThat(BackupCommand.catalogOf(fresh.operator)).isEqualTo(BackupCommand.catalogOf(old.operator));
            List<SensorState> restored = fresh.operator
                    .sensors(SENSORS.stream().map(Sensor::id).toList(), false)
                    .join();
            assertThat(restored).extracting(SensorState::sensor).isEqualTo(SENSORS);
            assertThat(restored).allMatch(state -> state.readsLeft() == 0 && state.modelVersion() == 1);

            Sensor moved = Sensor.of("é/1", "bike-dock", "g", 60, 60);
            fresh.operator.putSensor(moved).join();
            fresh.operator.deleteSensor("é/2").join();
            assertThat(RestoreCommand.restore(fresh.operator, file)).isOne();
            assertThat(fresh.operator.sensor("é/1").join().sensor()).isEqualTo(moved);
        }
    }
}
