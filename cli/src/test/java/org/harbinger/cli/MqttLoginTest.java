package org.harbinger.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The command against a broker that wants TLS, a client certificate and a password. */
@Timeout(120)
class MqttLoginTest {
    @TempDir
    Path folder;

    @Test
    void theBridgeLogsInOrSaysWhatIsWrong() throws IOException {
        makeCertificates();
        run("mosquitto_passwd -b -c passwords rivers@ttn se:same");
        try (OneServer server = new OneServer(folder.resolve("server"));
                Mosquitto broker = new Mosquitto(folder, """
                        certfile broker.pem
                        keyfile broker.key
                        cafile bridge.pem
                        require_certificate true
                        password_file passwords""");
                Launched right = bridge(server, "127.0.0.1:" + broker.port, "se:same");
                Launched wrongPassword = bridge(server, "127.0.0.1:" + broker.port, "guess");
                Launched wrongName = bridge(server, "localhost:" + broker.port, "se:same")) {
            assertThat(right.awaitLine("ready ")).isEqualTo("mqtts://127.0.0.1:" + broker.port);
            assertThat(wrongPassword.awaitExit()).isEqualTo(1);
            assertThat(wrongPassword.output()).contains("refuses the login").doesNotContain("guess");
            assertThat(wrongName.awaitExit()).isEqualTo(1);
            assertThat(wrongName.output()).contains("not trusted for that name");
        }
    }

    @Test
    void aRefusedCertificateEndsTheStart() throws IOException {
        makeCertificates();
        try (OneServer server = new OneServer(folder.resolve("server"));
                Mosquitto broker = new Mosquitto(folder, """
                        certfile broker.pem
                        keyfile broker.key
                        cafile broker.pem
                        require_certificate true""");
                Launched stranger = bridge(server, "127.0.0.1:" + broker.port, "se:same")) {
            assertThat(stranger.awaitExit()).isEqualTo(1);
            assertThat(stranger.output()).contains("refuses the client's certificate");
        }
    }

    private void makeCertificates() throws IOException {
        for (String name : List.of("broker", "bridge")) {
            run(
                    "openssl req -x509 -nodes -newkey ec -pkeyopt ec_paramgen_curve:P-256 -addext subjectAltName=IP:127.0.0.1"
                            + " -subj /CN=%1$s -keyout %1$s.key -out %1$s.pem".formatted(name));
        }
        run("openssl pkey -traditional -in bridge.key -out old-form.key");
    }

    private Launched bridge(OneServer server, String address, String password) throws IOException {
        String arguments =
                ("gateway --format tts --mqtt mqtts://%s --mqtt-user rivers@ttn --source-trust %2$s/broker.pem"
                                + " --mqtt-cert %2$s/bridge.pem --mqtt-key %2$s/old-form.key")
                        .formatted(address, folder);
        return new Launched(
                Map.of(
                        "HARBINGER_URL",
                        server.url,
                        "HARBINGER_TOKEN",
                        server.token,
                        "HARBINGER_MQTT_PASSWORD",
                        password),
                arguments.split(" "));
    }

    private void run(String command) throws IOException {
        Mosquitto.run(new ProcessBuilder(command.split(" ")).directory(folder.toFile()));
    }
}
