package org.harbinger.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.harbinger.server.Secrets;
import org.harbinger.wire.Json;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What {@code servers recover} does with tokens. A real recovery of the metadata takes 40 s, so a scripted server stands in. */
@Timeout(120)
class RecoverCommandTest {
    private static final String NEEDS_TOKEN = "409 {\"detail\":\"a new one\",\"parameter\":\"new_token\"}";
    private static final String REPLACED = "200 {\"done\":[\"It went on.\"],\"new_token_in_force\":true}";

    /** The file that held each new token when it arrived. */
    private final List<String> savedIn = new CopyOnWriteArrayList<>();

    @TempDir
    Path folder;

    @Test
    void shouldSaveEachNewTokenBeforeSendingItAndOverwriteNone() throws IOException {
        Files.writeString(folder.resolve("new.token"), "of an earlier run");

        String output = against(NEEDS_TOKEN, NEEDS_TOKEN, REPLACED);

        assertThat(savedIn).containsExactly("new.token.2", "new.token.3");
        assertThat(folder.resolve("new.token")).hasContent("of an earlier run");
        assertThat(output).contains("It went on.").endsWith("new.token.3)\n").doesNotContain("hbo_");
    }

    @Test
    void shouldSayThatTheNewTokenIsInForceThoughTheReplyIsLost() throws IOException {
        String output = against(NEEDS_TOKEN, "401 {\"detail\":\"not the token\"}", "200 {}");

        assertThat(output).contains("has finished", "The new token is in force");
    }

    /** The server carries on a request whose command has been killed, so that run's token may be the one that wins. */
    @Test
    void shouldNameTheTokenThatAnEarlierRunPutInForce() throws IOException {
        try (OneServer server = new OneServer(folder.resolve("server"))) {
            Files.writeString(folder.resolve("new.token"), "of a run that came to nothing\n");
            Files.writeString(folder.resolve("new.token.2"), server.token + "\n");
            Files.writeString(folder.resolve("new.token.3"), Secrets.newOperatorToken() + "\n");
            String advice = "export HARBINGER_TOKEN=$(cat " + folder.resolve("new.token.2") + ")";

            assertThat(run(0, server.url, server.token)).contains("is in force", advice);
            assertThat(run(1, server.url, Secrets.newOperatorToken())).contains(advice);
        }
    }

    @Test
    void shouldAskForTheOldTokenIfNoEarlierRunHasReplacedIt() throws IOException {
        try (OneServer server = new OneServer(folder.resolve("server"))) {
            String unused = Secrets.newOperatorToken();
            Files.writeString(folder.resolve("new.token"), unused + "\n");

            assertThat(run(1, server.url, unused)).contains("the token from before");
        }
    }

    @Test
    void shouldMakeNoTokenIfTheMapIsNotForced() throws IOException {
        try (OneServer server = new OneServer(folder.resolve("server"))) {
            assertThat(run(0, server.url, server.token)).doesNotContain("token");
            assertThat(run(0, server.url, "", "--credentials=" + folder.resolve("server")))
                    .doesNotContain("token");
        }
        assertThat(folder.resolve("new.token")).doesNotExist();
    }

    private String against(String... replies) throws IOException {
        List<String> left = new CopyOnWriteArrayList<>(replies);
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", exchange -> answer(exchange, left));
        server.start();
        try {
            return run(0, "http://127.0.0.1:" + server.getAddress().getPort(), "old");
        } finally {
            server.stop(0);
        }
    }

    /** A client that waits long for a reply checks the server's health, which must not use up the script. */
    private void answer(HttpExchange exchange, List<String> script) throws IOException {
        String reply = exchange.getRequestURI().getPath().equals("/healthz") ? "200 {}" : script.removeFirst();
        String token = Json.MAPPER
                .readTree(exchange.getRequestBody().readAllBytes())
                .path("new_token")
                .asString("");
        try (Stream<Path> files = Files.list(folder)) {
            for (Path file : files.toList()) {
                if (Files.readString(file).strip().equals(token)) {
                    savedIn.add(file.getFileName().toString());
                }
            }
        }
        byte[] body = reply.substring(4).getBytes(UTF_8);
        exchange.sendResponseHeaders(Integer.parseInt(reply.substring(0, 3)), body.length);
        exchange.getResponseBody().write(body);
        exchange.close();
    }

    private String run(int exitCode, String url, String token, String... more) throws IOException {
        String[] words = Stream.concat(
                        Stream.of("servers", "recover", "--url", url, "--out=" + folder.resolve("new.token")),
                        Stream.of(more))
                .toArray(String[]::new);
        try (Launched command = new Launched(Map.of("HARBINGER_TOKEN", token), words)) {
            assertThat(command.awaitExit()).as(command::output).isEqualTo(exitCode);
            return command.output();
        }
    }
}
