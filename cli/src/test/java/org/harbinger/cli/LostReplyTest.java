package org.harbinger.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import org.harbinger.api.Gateway;
import org.harbinger.server.access.Secrets;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class LostReplyTest {
    private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

    @Test
    void aNewKeysSecretIsShownThoughTheFirstReplyIsLost(@TempDir Path folder) throws IOException {
        try (OneServer server = new OneServer(folder);
                ServerSocket proxy = new ServerSocket(0, 50, LOOPBACK)) {
            AtomicBoolean lost = new AtomicBoolean();
            int port = URI.create(server.url).getPort();
            Thread.startVirtualThread(
                    () -> relay(proxy, port, reply -> reply.contains("\"secret\"") && !lost.getAndSet(true)));

            String secret = put(server, "http://127.0.0.1:" + proxy.getLocalPort());
            assertThat(lost).isTrue();
            assertThat(Secrets.hash(secret)).as(secret).isEqualTo(hashOfKey(server));

            assertThat(put(server, server.url)).contains("Its secret is the same");
            assertThat(hashOfKey(server)).isEqualTo(Secrets.hash(secret));
        }
    }

    @Test
    void aNewKeysSecretIsShownThoughNoReplyEverConfirmsIt(@TempDir Path folder) throws IOException {
        AtomicBoolean lost = new AtomicBoolean();
        try (OneServer server = new OneServer(folder);
                Meddler proxy = new Meddler(
                        server,
                        request -> !request.startsWith("PUT ")
                                ? Meddler.Fate.PASSED
                                : lost.getAndSet(true) ? Meddler.Fate.UNAUTHORIZED : Meddler.Fate.REPLY_LOST);
                Launched command = new Launched(
                        Map.of("HARBINGER_TOKEN", server.token, "HARBINGER_URL", proxy.url),
                        "keys",
                        "put",
                        "app",
                        "--queries-per-s",
                        "5")) {
            assertThat(command.awaitExit()).isOne();

            assertThat(command.output().lines().map(Secrets::hash)).contains(hashOfKey(server));
        }
    }

    @Test
    void aTokenThatWasReplacedIsSaidToBeThoughTheFirstReplyIsLost(@TempDir Path folder) throws IOException {
        try (OneServer server = new OneServer(folder);
                ServerSocket proxy = new ServerSocket(0, 50, LOOPBACK)) {
            AtomicBoolean lost = new AtomicBoolean();
            int port = URI.create(server.url).getPort();
            Thread.startVirtualThread(
                    () -> relay(proxy, port, reply -> reply.contains("\"saved\"") && !lost.getAndSet(true)));

            Path file = folder.resolve("new.token");
            assertThat(run(
                            0,
                            server,
                            "http://127.0.0.1:" + proxy.getLocalPort(),
                            "replace-token",
                            "--out",
                            file.toString()))
                    .isEqualTo("The new token is in force.");
            assertThat(lost).isTrue();
            assertThat(run(1, server, server.url, "replace-token", "--out", file + "2"))
                    .contains("not the operator's token");
            assertThat(server.client
                            .operator(Files.readString(file).strip())
                            .kinds()
                            .join())
                    .isNotEmpty();
        }
    }

    @Test
    void aKeyThatWasRevokedIsNotCalledUnknownThoughTheFirstReplyIsLost(@TempDir Path folder) throws IOException {
        try (OneServer server = new OneServer(folder);
                ServerSocket proxy = new ServerSocket(0, 50, LOOPBACK)) {
            AtomicBoolean lost = new AtomicBoolean();
            int port = URI.create(server.url).getPort();
            Thread.startVirtualThread(
                    () -> relay(proxy, port, reply -> reply.contains("\"existed\"") && !lost.getAndSet(true)));
            server.operator
                    .call("PUT", "/v1/keys/app", Map.of("queries_per_s", 5))
                    .join();

            assertThat(run(0, server, "http://127.0.0.1:" + proxy.getLocalPort(), "keys", "revoke", "app"))
                    .startsWith("The key app is gone.");
            assertThat(lost).isTrue();
            assertThat(hashOfKey(server)).isEmpty();
        }
    }

    @Test
    void aCommandFailsIfItsOutputIsLost(@TempDir Path folder) throws IOException {
        try (OneServer server = new OneServer(folder)) {
            ProcessBuilder command = Launched.builder(
                            Main.class,
                            Map.of("HARBINGER_TOKEN", server.token, "HARBINGER_URL", server.url),
                            "keys",
                            "put",
                            "app",
                            "--queries-per-s",
                            "5")
                    .redirectOutput(new File("/dev/full"));
            Process process = command.start();
            String said = new String(process.getErrorStream().readAllBytes(), StandardCharsets.UTF_8);

            assertThat(process.onExit().join().exitValue()).as(said).isOne();
            assertThat(said).contains("could not write to standard output");
        }
    }

    /** As in {@code status | grep -q healthy}. */
    @Test
    void aReaderThatHasLeftFailsOnlyACommandWithASecret(@TempDir Path folder) throws IOException {
        try (OneServer server = new OneServer(folder)) {
            assertThat(exitWithNoReader(server, "kinds")).isZero();
            assertThat(exitWithNoReader(server, "keys", "put", "app", "--queries-per-s", "5"))
                    .isOne();
        }
    }

    private static int exitWithNoReader(OneServer server, String... args) throws IOException {
        ProcessBuilder command = Launched.builder(
                Main.class, Map.of("HARBINGER_TOKEN", server.token, "HARBINGER_URL", server.url), args);
        List<String> held = new ArrayList<>(List.of("sh", "-c", "read _; exec \"$@\"", "sh"));
        held.addAll(command.command());
        Process process = command.command(held)
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
        process.getInputStream().close();
        process.getOutputStream().close();
        return process.onExit().join().exitValue();
    }

    @Test
    void anImportThatIsRefusedPartWaySaysThatSomeWasSaved(@TempDir Path folder) throws IOException {
        try (OneServer server = new OneServer(folder);
                ServerSocket proxy = new ServerSocket(0, 50, LOOPBACK)) {
            AtomicBoolean lost = new AtomicBoolean();
            int port = URI.create(server.url).getPort();
            Thread.startVirtualThread(() -> relay(proxy, port, reply -> {
                if (!reply.contains("\"created\":1") || lost.getAndSet(true)) {
                    return false;
                }
                server.operator
                        .call("PUT", "/v1/operator-token", Map.of("token", Secrets.newOperatorToken()))
                        .join();
                return true;
            }));
            server.operator
                    .putGateways(List.of(new Gateway("g", "127.0.0.1:1", 5, true)))
                    .join();
            Path file = Files.writeString(folder.resolve("docks.csv"), "id,kind,gateway,lat,lon\nd1,bike-dock,g,1,2\n");

            Map<String, String> environment = Map.of(
                    "HARBINGER_TOKEN", server.token, "HARBINGER_URL", "http://127.0.0.1:" + proxy.getLocalPort());
            try (Launched command = new Launched(environment, "import", file.toString())) {
                assertThat(command.awaitExit()).as(command.output()).isOne();
                assertThat(command.output()).contains("not the operator's token", "Stopped with at least 0 saved");
            }
            try (Launched command = new Launched(environment, "import", file.toString())) {
                assertThat(command.awaitExit()).isOne();
                assertThat(command.output())
                        .contains("not the operator's token")
                        .doesNotContain("saved");
            }
        }
    }

    private static String put(OneServer server, String url) throws IOException {
        return run(0, server, url, "keys", "put", "app", "--queries-per-s", "5");
    }

    /** The command's last line. */
    private static String run(int exit, OneServer server, String url, String... words) throws IOException {
        Map<String, String> environment = Map.of("HARBINGER_TOKEN", server.token, "HARBINGER_URL", url);
        try (Launched command = new Launched(environment, words)) {
            assertThat(command.awaitExit()).as(command.output()).isEqualTo(exit);
            return command.output().lines().toList().getLast();
        }
    }

    private static String hashOfKey(OneServer server) {
        return server.operator
                .call("GET", "/v1/keys?hashes=true", null)
                .join()
                .at("/keys/0/secret_hash")
                .asString("");
    }

    private static void relay(ServerSocket proxy, int port, Predicate<String> losesReply) {
        try {
            while (true) {
                Socket near = proxy.accept();
                Socket far = new Socket(LOOPBACK, port);
                Thread.startVirtualThread(() -> copy(near, far, _ -> false));
                Thread.startVirtualThread(() -> copy(far, near, losesReply));
            }
        } catch (IOException _) {
            // The test has closed the proxy.
        }
    }

    private static void copy(Socket from, Socket to, Predicate<String> breaks) {
        byte[] bytes = new byte[8192];
        try (from;
                to) {
            int count;
            while ((count = from.getInputStream().read(bytes)) > 0
                    && !breaks.test(new String(bytes, 0, count, StandardCharsets.ISO_8859_1))) {
                to.getOutputStream().write(bytes, 0, count);
            }
        } catch (IOException _) {
            // The other direction has closed both.
        }
    }
}
