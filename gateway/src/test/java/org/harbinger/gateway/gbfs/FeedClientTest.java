package org.harbinger.gateway.gbfs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ProxySelector;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import org.harbinger.api.StationCounts;
import org.harbinger.gateway.Authority;
import org.harbinger.gateway.Header;
import org.harbinger.gateway.TlsFiles;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FeedClientTest {
    @ParameterizedTest
    @CsvSource({
        "http://feed.test, http://feed.test:80, true",
        "https://feed.test:443, HTTPS://Feed.Test, true",
        "https://feed.test, https://feed.test.:, true",
        "http://feed_cache:8000, http://FEED_cache:08000, true",
        "http://[::1], http://[0:0:0:0:0:0:0:1]:80, true",
        "http://feed.test, https://feed.test, true",
        "https://feed.test, http://feed.test, false",
        "https://feed.test, http://feed.test:443, false",
        "http://feed.test, http://feed.test:8080, false",
        "http://feed.test:8080, https://feed.test, false",
        "http://feed.test, http://feed.test@other.test, false",
        "http://feed.test, http://www.feed.test, false"
    })
    void headersGoToTheSameServerHoweverItIsSpelt(URI start, URI link, boolean go) {
        assertThat(new Authority(start).maySendSecretsTo(new Authority(link))).isEqualTo(go);
    }

    /** The server is named as the proxy, so that no name is looked up. */
    @Test
    void aHostWithAnUnderscoreIsFollowedWithItsHeaders() throws Exception {
        List<String> heard = new CopyOnWriteArrayList<>();
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", exchange -> {
            try (exchange) {
                heard.add(exchange.getRequestHeaders().getFirst("Host") + " "
                        + exchange.getRequestHeaders().getFirst("X-Key"));
                exchange.sendResponseHeaders(200, 2);
                exchange.getResponseBody().write(new byte[] {'{', '}'});
            }
        });
        server.start();
        ProxySelector usual = ProxySelector.getDefault();
        ProxySelector.setDefault(ProxySelector.of(server.getAddress()));
        try {
            FeedClient client =
                    new FeedClient(URI.create("http://feed_cache/a"), Header.parseLines("X-Key: k"), TlsFiles.NONE);
            client.fetch(URI.create("http://feed_cache:80/b"), StationCounts.BIKES);
            client.fetch(URI.create("http://other_cache/b"), StationCounts.BIKES);
        } finally {
            ProxySelector.setDefault(usual);
            server.stop(0);
        }

        assertThat(heard).containsExactly("feed_cache k", "other_cache null");
    }

    @Test
    void lettersBeyondAsciiInALinkAreEncoded() throws Exception {
        try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            FutureTask<String> request = answerOnce(server, "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n{}");

            fetch("http://127.0.0.1:" + server.getLocalPort() + "/zürich/a%20b.json");

            assertThat(request.get()).isEqualTo("GET /z%C3%BCrich/a%20b.json HTTP/1.1");
        }
    }

    /** Any other failure puts every station in doubt. */
    @ParameterizedTest
    @CsvSource({
        "https, '', true",
        "http, upstream gone, true",
        "http, HTTP/1.1 408 Request Timeout, true",
        "http, HTTP/1.1 404 Not Found, false"
    })
    void aPublisherThatHasSaidNothingMayComeBack(String scheme, String statusLine, boolean mayPass) throws Exception {
        try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            var _ = answerOnce(server, statusLine.isEmpty() ? "" : statusLine + "\r\n\r\n");

            assertThatThrownBy(() -> fetch(scheme + "://127.0.0.1:" + server.getLocalPort()))
                    .isInstanceOfSatisfying(
                            FeedException.class,
                            failure -> assertThat(failure.mayPass()).isEqualTo(mayPass));
        }
    }

    private static void fetch(String url) throws Exception {
        new FeedClient(URI.create(url), List.of(), TlsFiles.NONE).fetch(URI.create(url), StationCounts.BIKES);
    }

    /** Gives the request's first line. */
    private static FutureTask<String> answerOnce(ServerSocket server, String reply) {
        FutureTask<String> request = new FutureTask<>(() -> {
            try (Socket client = server.accept()) {
                client.getOutputStream().write(reply.getBytes(StandardCharsets.US_ASCII));
                client.shutdownOutput();
                return new String(client.getInputStream().readAllBytes(), StandardCharsets.ISO_8859_1)
                        .split("\r\n", 2)[0];
            }
        });
        Thread.startVirtualThread(request);
        return request;
    }

    @Test
    void anUnderscoreWithHttpsIsRefusedWithItsCause() {
        assertThatThrownBy(() -> new FeedClient(URI.create("https://feed_cache/a"), List.of(), TlsFiles.NONE))
                .hasMessageContaining("underscore");
    }
}
