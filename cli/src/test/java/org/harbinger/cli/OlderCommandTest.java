package org.harbinger.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.harbinger.api.ClusterVersion;
import org.harbinger.api.Release;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The requests with which the commands of earlier releases begin a backup or a restore. */
@Timeout(120)
class OlderCommandTest {
    @TempDir
    Path folder;

    @Test
    void aCommandThatIsOlderThanTheClusterTakesAndRestoresNoBackup() throws IOException {
        int version = ClusterVersion.SPOKEN.newest();
        List<String> older =
                List.of("", agent("harbinger/0.2.0"), agent("harbinger/9 (cluster version " + (version - 1) + ")"));
        List<String> others = List.of(
                agent("curl/8"),
                agent(Release.USER_AGENT),
                agent("harbinger/9 (cluster version " + (version + 1) + ")"));
        try (OneServer server = new OneServer(folder)) {
            for (String agent : older) {
                for (String request :
                        List.of("GET /v1/keys?hashes=true", "PUT /v1/restores/current", "POST /v1/restores")) {
                    assertThat(send(server, request, agent)).contains(" 409 ", "older than the cluster");
                }
                assertThat(send(server, "GET /v1/sensors?limit=10000&models=true", agent))
                        .contains(" 200 ");
                assertThat(send(server, "GET /v1/keys", agent)).contains(" 200 ");
            }
            assertThat(Wholeness.basisOf(server.operator).incomplete()).isFalse();

            for (String agent : others) {
                assertThat(send(server, "GET /v1/keys?hashes=true", agent)).contains(" 200 ");
                assertThat(send(server, "PUT /v1/restores/current", agent)).contains(" 200 ");
            }
        }
    }

    @Test
    void aCommandThatKnowsOfNoDevicesListsNoSensorThatHasOne() throws IOException {
        try (OneServer server = new OneServer(folder)) {
            server.operator
                    .call(
                            "PUT",
                            "/v1/sensors/d",
                            Map.of("kind", "bike-dock", "lat", 1, "lon", 1, "reads_per_hour", 0, "device", "post"))
                    .join();

            assertThat(send(server, "GET /v1/sensors", agent("harbinger/0.2.0")))
                    .contains(" 409 ", "older than the cluster");
            assertThat(send(server, "GET /v1/sensors", agent("harbinger/0.3.0 (cluster version 8)")))
                    .contains(" 200 ");
        }
    }

    private static String agent(String name) {
        return "User-Agent: " + name + "\r\n";
    }

    private static String send(OneServer server, String target, String headers) throws IOException {
        URI url = URI.create(server.url);
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), url.getPort())) {
            String request = target + " HTTP/1.1\r\nHost: " + url.getAuthority() + "\r\nAuthorization: Bearer "
                    + server.token + "\r\nConnection: close\r\n" + headers + "\r\n";
            socket.getOutputStream().write(request.getBytes(UTF_8));
            return new String(socket.getInputStream().readAllBytes(), UTF_8);
        }
    }
}
