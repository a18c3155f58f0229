package org.harbinger.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class ListsDuringRestoreTest {
    @Test
    void theSensorsThatAreThereAreListedWithAWarning(@TempDir Path folder) throws IOException {
        try (OneServer server = new OneServer(folder.resolve("one"))) {
            server.operator
                    .call("PUT", "/v1/sensors/d", Map.of("kind", "bike-dock", "lat", 1, "lon", 2, "reads_per_hour", 0))
                    .join();
            List<String> warnings = new ArrayList<>();
            assertThat(SensorsCommand.listed(server.operator, "min_misses=0", warnings::add))
                    .hasSize(1);
            assertThat(warnings).isEmpty();

            server.operator.call("PUT", "/v1/restores/current", null).join();

            assertThat(SensorsCommand.listed(server.operator, "min_misses=0", warnings::add))
                    .hasSize(1);
            assertThat(warnings).singleElement().asString().contains("incomplete");
        }
    }
}
