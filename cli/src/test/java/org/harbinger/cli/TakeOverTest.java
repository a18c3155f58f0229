package org.harbinger.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The command's part in a spare's take-over. SuccessiveClustersTest has the rest. */
@Timeout(120)
class TakeOverTest {
    @Test
    void versionsLeapAgainOnlyWhenTheSpareTakesOver(@TempDir Path folder) throws IOException {
        Path file = folder.resolve("backup.jsonl.gz");
        try (OneServer old = new OneServer(folder.resolve("old"));
                OneServer spare = new OneServer(folder.resolve("spare"))) {
            old.operator
                    .call("PUT", "/v1/sensors/d", Map.of("kind", "bike-dock", "lat", 1, "lon", 2, "reads_per_hour", 0))
                    .join();
            BackupCommand.save(old.operator, file);
            RestoreCommand.restore(spare.operator, file);
            long tested = version(spare);
            RestoreCommand.restore(spare.operator, file);
            assertThat(version(spare)).isEqualTo(tested);

            RestoreCommand.restore(spare.operator, file, true);

            assertThat(version(spare)).isGreaterThan(tested + 1_000);
        }
    }

    private static long version(OneServer server) {
        return server.operator
                .call("GET", "/v1/sensors/d", null)
                .join()
                .path("version")
                .asLong();
    }
}
