package org.harbinger.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GeneratedClientTest {
    /** The generator's Python client for Pydantic 1, which is the version that Debian has. */
    @Test
    void aPythonClientMadeFromTheOpenApiFileWorks(@TempDir Path folder) throws Exception {
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
        String generated = folder.resolve("client").toString();
        try (OneServer server = new OneServer(folder.resolve("cluster"))) {
            run(new ProcessBuilder(
                    java,
                    "-Xmx400m",
                    "-jar",
                    "target/openapi-generator-cli.jar",
                    "generate",
                    "-g",
                    "python-pydantic-v1",
                    "-i",
                    server.url + "/openapi.yaml",
                    "-o",
                    generated));

            ProcessBuilder python = new ProcessBuilder(
                    "/usr/bin/python3", "src/test/python/use_generated_client.py", server.url, server.token);
            python.environment().put("PYTHONPATH", generated);
            run(python);
        }
    }

    private static void run(ProcessBuilder command) throws Exception {
        Process process = command.redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.waitFor()).as(output).isZero();
    }
}
