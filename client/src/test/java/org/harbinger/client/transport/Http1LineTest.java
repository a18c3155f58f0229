package org.harbinger.client.transport;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
@Tag("fast")
class Http1LineTest {
    private static final class Outcome implements Line.Listener {
        final CompletableFuture<Boolean> replied = new CompletableFuture<>();

        @Override
        public void replied(Line.Response response) {
            replied.complete(true);
        }

        @Override
        public void failed(Throwable cause) {
            replied.complete(false);
        }
    }

    private final HttpServer server =
            HttpServer.create(new InetSocketAddress(InetAddress.getByAddress(new byte[] {127, 0, 0, 1}), 0), 0);
    private final HttpTransport transport = new HttpTransport(false, null, 1, host -> new InetAddress[] {
        InetAddress.getByAddress(new byte[] {127, 0, 0, (byte) 251}),
        server.getAddress().getAddress()
    });

    Http1LineTest() throws IOException {
        server.createContext("/", exchange -> {
            exchange.sendResponseHeaders(200, -1);
            exchange.close();
        });
        server.start();
    }

    @AfterEach
    void stop() {
        transport.close();
        server.stop(0);
    }

    @Test
    void aNameWhoseFirstAddressIsDownIsReachedAtItsNext() throws Exception {
        for (int request = 0; request < 4; request++) {
            Outcome outcome = new Outcome();
            transport.execute(() -> send(lineTo("two.invalid"), outcome));

            assertThat(outcome.replied.get()).isEqualTo(request > 0);
        }
    }

    @Test
    void cancellingAnExchangeThatIsOverSparesTheNextOnItsConnection() throws Exception {
        Line line = lineTo("127.0.0.1");
        Outcome first = new Outcome();
        Outcome second = new Outcome();
        Line.Exchange over = CompletableFuture.supplyAsync(() -> send(line, first), transport)
                .get();
        first.replied.get();

        transport.execute(() -> {
            send(line, second);
            over.cancel();
        });

        assertThat(second.replied.get()).isTrue();
    }

    private Line lineTo(String host) {
        return transport.lineTo(
                URI.create("http://" + host + ":" + server.getAddress().getPort()), () -> {});
    }

    private static Line.Exchange send(Line line, Outcome outcome) {
        return line.send(Line.Message.get("/", Map.of()), outcome);
    }
}
