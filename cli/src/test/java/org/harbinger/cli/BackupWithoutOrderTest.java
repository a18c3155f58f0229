package org.harbinger.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import org.harbinger.api.Gateway;
import org.harbinger.api.Sensor;
import org.harbinger.ports.Ports;
import org.harbinger.wire.SensorState;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A backup of 0.3.0 does not say when a sensor went out of service. */
@Timeout(120)
class BackupWithoutOrderTest {
    private final Instant now = Instant.now().truncatedTo(ChronoUnit.MILLIS);

    @ParameterizedTest
    @CsvSource({"3000, 2000, true", "3000, 3500, false", "5000, 3500, false", "-5000, 2000, false"})
    void onlyAPushFromSurelyAfterTheBackupReopensAStation(
            long fileAgeSeconds, long pushAgeSeconds, boolean reopens, @TempDir Path folder) throws IOException {
        Path file = folder.resolve("backup.jsonl.gz");
        Sensor dock = Sensor.of("d", "bike-dock", "g", 1, 2).withDevice("", 0);
        SensorState.LastReading last = new SensorState.LastReading(3, 1, now.minusSeconds(4_000));
        SensorState closed =
                new SensorState(dock, 1, last, 0, false, 0, false, true, 0, null, false, null, null, null, null);
        try (OneServer server = new OneServer(folder.resolve("new"))) {
            server.operator
                    .putGateways(List.of(new Gateway("g", Ports.freeAddress(), 5, true)))
                    .join();
            BackupFile.write(
                    file,
                    BackupCommand.catalogOf(server.operator),
                    List.of(BackupFile.Lines.of(List.of(closed))).iterator());
            Files.setLastModifiedTime(file, FileTime.from(now.minusSeconds(fileAgeSeconds)));
            RestoreCommand.restore(server.operator, file);

            Map<String, Object> push = Map.of("id", "d", "value", 12, "taken_at", now.minusSeconds(pushAgeSeconds));
            server.operator.call("POST", "/v1/readings", push).join();

            assertThat(server.operator
                            .call("GET", "/v1/sensors/d", null)
                            .join()
                            .at("/reading/value")
                            .asInt())
                    .isEqualTo(reopens ? 12 : 3);
        }
    }
}
