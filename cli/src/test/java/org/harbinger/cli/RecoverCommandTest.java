package org.harbinger.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class RecoverCommandTest {
    @Test
    void shouldPrintTheReportAndNeedTheTokenInForce(@TempDir Path folder) throws IOException {
        try (OneServer server = new OneServer(folder)) {
            assertThat(run(0, server.url, server.token)).contains("nothing was forced");
            assertThat(run(1, server.url, "another")).contains("not the operator's token");
        }
    }

    private static String run(int exitCode, String url, String token) throws IOException {
        try (Launched command = new Launched(Map.of("HARBINGER_TOKEN", token), "servers", "recover", "--url", url)) {
            assertThat(command.awaitExit()).as(command::output).isEqualTo(exitCode);
            return command.output();
        }
    }
}
