package org.harbinger.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The requests with which the commands of 0.1.0 list the sensors, and begin a restore. */
@Timeout(120)
class OlderCommandTest {
    @TempDir
    Path folder;

    @Test
    void theirBackupsAreRefusedAndOtherListingsAreNot() throws IOException {
        try (OneServer server = new OneServer(folder)) {
            assertThat(list(server, "limit=10000&models=true", "")).contains(" 409 ", "0.1.0");
            assertThat(list(server, "limit=10000&models=false", "")).contains(" 409 ");
            assertThat(list(server, "part=0&parts=4&limit=10000&models=true", ""))
                    .contains(" 409 ");

            assertThat(list(server, "limit=10000&models=true", "User-Agent: curl/8\r\n"))
                    .contains(" 200 ");
            assertThat(list(server, "limit=100&models=true", "")).contains(" 200 ");
            assertThat(list(server, "limit=10000", "")).contains(" 200 ");
            assertThat(server.operator.listSensors(null, 10_000, true).join().sensors())
                    .isEmpty();
        }
    }

    @Test
    void theirRestoresAreRefused() throws IOException {
        try (OneServer server = new OneServer(folder)) {
            assertThat(send(server, "PUT /v1/restores/current", "")).contains(" 409 ", "0.1.0");
            assertThat(send(server, "POST /v1/restores", "")).contains(" 409 ", "0.1.0");
            assertThat(Wholeness.basisOf(server.operator).incomplete()).isFalse();

            assertThat(send(server, "PUT /v1/restores/current", "User-Agent: curl/8\r\n"))
                    .contains(" 200 ");
        }
    }

    private static String list(OneServer server, String parameters, String headers) throws IOException {
        return send(server, "GET /v1/sensors?" + parameters, headers);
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
