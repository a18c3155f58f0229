package org.harbinger.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.harbinger.api.Gateway;
import org.harbinger.client.HarbingerClient;
import org.harbinger.ports.Ports;
import org.harbinger.server.ClusterFolder;
import org.harbinger.server.access.Secrets;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A real server without seeds, whose command line keeps {@code --create}. */
@Timeout(180)
class CreationTest {
    private static final String ADVICE = "  If this is a new cluster, run once: harbinger create --url ";

    /** Longer than a server listens for a cluster before it creates one. */
    private static final Duration TIME_TO_CREATE = Duration.ofSeconds(6);

    private String address;

    @TempDir
    Path folder;

    @Test
    void shouldCreateAClusterOnlyWhenToldToAndOnlyOnce() throws Exception {
        address = Ports.freeAddress();
        Path credentials = folder.resolve("credentials");
        ClusterFolder.create(credentials);
        String token = ClusterFolder.token(credentials);
        List<Path> issued = filesIn(credentials);
        Files.setPosixFilePermissions(credentials, PosixFilePermissions.fromString("r-x------"));

        try (Launched server = start("first-disk")) {
            String url = server.awaitLine(ADVICE);
            assertThat(create(1, url, Secrets.newOperatorToken())).contains("not the operator's token");
            assertThat(create(2, url + "," + url, token)).contains("exactly one server");
            assertThat(create(0, url, token)).contains("Created");
            assertThat(readiness(url)).isEqualTo(200);
            assertThat(create(1, url, token)).contains("already belongs to a cluster");
        }
        try (Launched server = start("first-disk")) {
            server.awaitLine("ready ");
            assertThat(server.output()).doesNotContain(ADVICE);
        }
        try (Launched server = start("new-disk")) {
            String url = server.awaitLine(ADVICE);
            Thread.sleep(TIME_TO_CREATE);
            assertThat(readiness(url)).isEqualTo(503);

            Files.setPosixFilePermissions(credentials, PosixFilePermissions.fromString("rwx------"));
            assertThat(filesIn(credentials)).isEqualTo(issued);
            Files.delete(ClusterFolder.tokenFile(credentials));
            assertThat(create(1, url, token)).contains("cannot read operator.token");
        }
    }

    @Test
    void shouldCreateNoSecondClusterWithCredentialsWhoseFirstHadAGateway() throws Exception {
        address = Ports.freeAddress();
        Path credentials = folder.resolve("credentials");
        ClusterFolder.create(credentials);
        String token = ClusterFolder.token(credentials);
        try (Launched server = start("first-disk")) {
            String url = server.awaitLine(ADVICE);
            create(0, url, token);
            try (HarbingerClient client = HarbingerClient.to(url).build()) {
                client.operator(token)
                        .putGateways(List.of(new Gateway("g", Ports.freeAddress(), 5, false)))
                        .join();
            }
            while (new CreationNote(credentials).refusal().isEmpty()) {
                Thread.sleep(50);
            }
        }

        try (Launched server = start("new-disk")) {
            String url = server.awaitLine(ADVICE);

            assertThat(create(1, url, token)).contains("harbinger init", "created-");
            assertThat(readiness(url)).isEqualTo(503);
        }
    }

    private Launched start(String data) throws IOException {
        return new Launched(
                Map.of(),
                "index",
                "--name=s1",
                "--create",
                "--threads=1",
                "--directory-partitions=1",
                "--data=" + folder.resolve(data),
                "--credentials=" + folder.resolve("credentials"),
                "--address=" + address,
                "--http=127.0.0.1:0");
    }

    private static String create(int exitCode, String url, String token) throws IOException {
        try (Launched command = new Launched(Map.of("HARBINGER_TOKEN", token), "create", "--url", url)) {
            assertThat(command.awaitExit()).as(command::output).isEqualTo(exitCode);
            return command.output();
        }
    }

    private static int readiness(String url) throws Exception {
        try (HttpClient http = HttpClient.newHttpClient()) {
            HttpRequest request =
                    HttpRequest.newBuilder(URI.create(url + "/readyz")).build();
            return http.send(request, HttpResponse.BodyHandlers.discarding()).statusCode();
        }
    }

    private static List<Path> filesIn(Path folder) throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            return files.sorted().toList();
        }
    }
}
