package org.harbinger.client;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.harbinger.api.Answer;
import org.harbinger.api.Area;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.wire.Format;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
@Tag("fast")
class ConnectionPoolTest {
    private static final Query QUERY = Query.of("bike-dock", Area.EVERYWHERE, Range.atLeast(5), Mode.RELIABLE)
            .withWaitMillis(4000);
    private static final String BODY = "{\"counts\":{},\"complete\":true}";
    private static final int CONNECTIONS = 40;

    @Test
    void aBusyLoopUsesTheConnectionsThatUnreadRepliesFree() throws IOException {
        List<Socket> sockets = new ArrayList<>();
        try (ServerSocket server = new ServerSocket(0, 4 * CONNECTIONS, InetAddress.getLoopbackAddress());
                HarbingerClient client = HarbingerClient.to("http://127.0.0.1:" + server.getLocalPort())
                        .format(Format.JSON)
                        .http2(false)
                        .patience(Duration.ofMinutes(1))
                        .build()) {
            CompletableFuture<Void> busy = new CompletableFuture<>();
            CompletableFuture<Void> free = new CompletableFuture<>();
            List<CompletableFuture<Answer>> searches = new ArrayList<>();
            for (int i = 0; i < CONNECTIONS; i++) {
                searches.add(client.newSession().search(QUERY, _ -> {
                    busy.complete(null);
                    free.join();
                }));
            }
            List<Socket> asked = new ArrayList<>();
            while (asked.size() < CONNECTIONS) {
                sockets.add(server.accept());
                if (readRequest(sockets.getLast()).startsWith("GET /v1/search")) {
                    asked.add(sockets.getLast());
                }
            }
            reply(asked.getFirst());
            busy.join();
            for (Socket socket : asked.subList(1, CONNECTIONS)) {
                reply(socket);
            }
            var _ = Stream.generate(() -> client.search(QUERY))
                    .limit(2 * CONNECTIONS)
                    .toList();
            free.complete(null);

            for (Socket socket : asked) {
                socket.setSoTimeout(10_000);
                assertThat(readRequest(socket)).startsWith("GET /");
            }
            assertThat(searches).allMatch(search -> search.join().complete());
        } finally {
            for (Socket socket : sockets) {
                socket.close();
            }
        }
    }

    private static String readRequest(Socket socket) throws IOException {
        StringBuilder request = new StringBuilder();
        while (request.indexOf("\r\n\r\n") < 0) {
            request.append((char) socket.getInputStream().readNBytes(1)[0]);
        }
        return request.toString();
    }

    private static void reply(Socket socket) throws IOException {
        String reply = "HTTP/1.1 200 OK\r\nContent-Length: " + BODY.length() + "\r\n\r\n" + BODY;
        socket.getOutputStream().write(reply.getBytes(US_ASCII));
    }
}
