package org.harbinger.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.harbinger.api.Gateway;
import org.harbinger.ports.Ports;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A spare that has a sensor already, and runs a gateway of the live cluster. */
@Timeout(120)
class SpareClusterTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRestorePausesThatGatewayUntilTheOldClusterHasStopped(boolean pausedInBackup, @TempDir Path folder)
            throws IOException {
        Path file = folder.resolve("backup.jsonl.gz");
        String address = Ports.freeAddress();
        try (OneServer live = new OneServer(folder.resolve("live"));
                OneServer spare = new OneServer(folder.resolve("spare"))) {
            live.operator
                    .putGateways(List.of(new Gateway("g", address, 5, pausedInBackup)))
                    .join();
            BackupCommand.save(live.operator, file);
            spare.operator
                    .putGateways(List.of(new Gateway("g", address, 5, false)))
                    .join();
            spare.operator
                    .call("PUT", "/v1/sensors/d", Map.of("kind", "bike-dock", "gateway", "g", "lat", 51.5, "lon", 0))
                    .join();
            while (spare.operator.status().join().path("sensors").asLong() == 0) {
                Thread.onSpinWait();
            }

            RestoreCommand.restore(spare.operator, file);
            assertThat(spare.operator.gateways().join())
                    .extracting(Gateway::paused)
                    .containsExactly(true);

            spare.startGateways("g");
            RestoreCommand.restore(spare.operator, file, true);
            assertThat(spare.operator.gateways().join())
                    .extracting(Gateway::paused)
                    .containsExactly(pausedInBackup);
        }
    }
}
