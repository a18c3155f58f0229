package org.harbinger.server.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.harbinger.runtime.Credentials;
import org.harbinger.runtime.HostPort;
import org.harbinger.runtime.Loop;
import org.harbinger.runtime.RealHost;
import org.harbinger.runtime.Role;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** One HTTP/1.1 connection of an app whose line is overloaded. A request that is parsed shows at the guard. */
@Timeout(60)
class HeadCacheTest implements Route.OnLoop {
    private static final Pattern LENGTH = Pattern.compile("content-length: (\\d+)");

    private final Set<String> overloaded = ConcurrentHashMap.newKeySet();
    private final AtomicInteger parsed = new AtomicInteger();
    private final AtomicInteger counted = new AtomicInteger();
    private RealHost host;
    private HttpFront front;
    private Socket socket;
    private String firstRefusal;

    @BeforeEach
    void floodOneConnection(@TempDir Path folder) throws IOException {
        Credentials.create(folder);
        host = RealHost.startWithoutDisk(1, Credentials.load(folder, Role.SERVER));
        List<Route> routes = List.of(
                Route.onLoop("GET /search", Route.Access.APP, this).taking("q"),
                Route.of("PUT /size", Route.Access.APP, request -> request.body().length));
        HttpFront.Guard guard = (_, headers) -> {
            parsed.incrementAndGet();
            return headers.get("x-api-key", "none");
        };
        front = new HttpFront(host, routes, guard, (_, status, _) -> counted.addAndGet(status == 429 ? 1 : 0));
        socket = new Socket(InetAddress.getLoopbackAddress(), front.listen(new HostPort("127.0.0.1", 0), null));
        socket.setTcpNoDelay(true);
        overloaded.add("flood");
        firstRefusal = ask(search("first", "flood"));
        ask(search("second", "flood"));
        parsed.set(0);
    }

    @AfterEach
    void stop() throws IOException {
        socket.close();
        front.close();
        host.close();
    }

    @Test
    void repeatsGetTheSameRefusalUnparsedUntilTheOverloadEnds() throws IOException {
        for (int i = 0; i < 100; i++) {
            assertThat(undated(ask(search("q" + i, "flood")))).isEqualTo(undated(firstRefusal));
        }
        assertThat(firstRefusal).startsWith("HTTP/1.1 429").contains("retry-after: 1", "overloaded");
        assertThat(parsed).hasValue(0);
        assertThat(counted).hasValue(102);

        overloaded.clear();
        assertThat(ask(search("after", "flood"))).startsWith("HTTP/1.1 200").endsWith("after");
    }

    @Test
    void anotherAppOnTheSameConnectionIsServed() throws IOException {
        assertThat(ask(search("mine", "quiet"))).endsWith("mine");
        assertThat(ask(search("more", "flood"))).startsWith("HTTP/1.1 429");
        assertThat(parsed).hasValue(1);
    }

    @Test
    void eachOfTwoRequestsInOnePacketGetsItsReply() throws IOException {
        for (int i = 0; i < 3; i++) {
            assertThat(ask(search("mine", "quiet") + search("more", "flood"))).endsWith("mine");
            assertThat(nextReply()).startsWith("HTTP/1.1 429");
            assertThat(ask(search("more", "flood") + search("mine", "quiet"))).startsWith("HTTP/1.1 429");
            assertThat(nextReply()).endsWith("mine");
        }
    }

    @Test
    void aBodyThatLooksLikeARepeatIsStillABody() throws IOException {
        String body = search("body", "flood");
        String head = "PUT /size HTTP/1.1\r\nHost: a\r\nExpect: 100-continue\r\nContent-Length: " + body.length();

        assertThat(ask(head + "\r\n\r\n")).startsWith("HTTP/1.1 100");
        assertThat(ask(body)).startsWith("HTTP/1.1 200").endsWith(body.length() + "\n");
    }

    @Test
    void theEndOfAHeadThatLooksLikeARepeatIsStillPartOfThatHead() throws IOException {
        // The reply to the first request shows that the start of the second has been read.
        ask(search("more", "flood") + "GET /search?q=mine HTTP/1.1\r\nx-api-key: quiet\r\nx-note: ");

        assertThat(ask(search("note", "flood"))).endsWith("mine");
    }

    @Test
    void requestsThatShareAHeadKeepTheirOwnQueries() throws IOException {
        for (String words : List.of("one", "two", "a?b", "x".repeat(1_900), "x".repeat(3_000), "three")) {
            assertThat(ask(search(words, "quiet"))).startsWith("HTTP/1.1 200").endsWith("\n" + words);
        }
    }

    @Test
    void moreAppsThanTheCacheHoldsAreNeverTakenForEachOther() throws IOException {
        for (int app = 0; app < 1_000; app += 2) {
            overloaded.add("app" + app);
        }
        for (int request = 0; request < 3_000; request++) {
            int app = request % 1_000;
            assertThat(ask(search("q", "app" + app))).startsWith(app % 2 == 0 ? "HTTP/1.1 429" : "HTTP/1.1 200");
        }
    }

    @Test
    void aNewConnectionIsRefusedOnALoopForQueries() throws IOException {
        socket.close();
        socket = new Socket(socket.getInetAddress(), socket.getPort());

        assertThat(ask(search("new", "flood"))).startsWith("HTTP/1.1 429");
    }

    @Test
    void aLongRepeatAfterManyShortOnesIsNotParsedEither() throws IOException {
        for (int i = 0; i < 100; i++) {
            ask(search("short", "flood"));
        }

        assertThat(ask(search("long".repeat(100), "flood"))).startsWith("HTTP/1.1 429");
        assertThat(parsed).hasValue(0);
    }

    @Test
    void aRepeatThatAsksToCloseIsClosed() throws IOException {
        for (int i = 0; i < 3; i++) {
            socket.close();
            socket = new Socket(socket.getInetAddress(), socket.getPort());
            ask(search("first", "flood"));

            assertThat(ask(search("last", "flood\r\nConnection: close"))).contains("429", "connection: close");
            assertThat(socket.getInputStream().read()).isEqualTo(-1);
        }
    }

    @Test
    void aHeadThatAnnouncesABodyIsNotKept() throws IOException {
        String body = search("body", "quiet");
        for (int i = 0; i < 3; i++) {
            assertThat(ask(search("head", "flood\r\nContent-Length: " + body.length())))
                    .startsWith("HTTP/1.1 429");
            assertThat(ask(body + search("next", "quiet"))).endsWith("next");
        }
    }

    @Override
    public CompletableFuture<Reply> handle(Request request) {
        byte[] echo = request.parameters().optional("q").getBytes(US_ASCII);
        return CompletableFuture.completedFuture(Reply.of("text/plain", echo));
    }

    @Override
    public boolean turnsAway(String caller, Loop loop) {
        assertThat(host.queryLoops()).contains(loop);
        return overloaded.contains(caller);
    }

    private static String search(String words, String app) {
        return "GET /search?q=" + words + " HTTP/1.1\r\nHost: a\r\nx-api-key: " + app + "\r\n\r\n";
    }

    private static String undated(String reply) {
        return reply.replaceFirst("date: .*", "");
    }

    private String ask(String bytes) throws IOException {
        socket.getOutputStream().write(bytes.getBytes(US_ASCII));
        return nextReply();
    }

    private String nextReply() throws IOException {
        InputStream in = socket.getInputStream();
        StringBuilder head = new StringBuilder();
        while (!head.toString().endsWith("\r\n\r\n")) {
            head.append((char) in.readNBytes(1)[0]);
        }
        Matcher length = LENGTH.matcher(head);
        return head + new String(in.readNBytes(length.find() ? Integer.parseInt(length.group(1)) : 0), US_ASCII);
    }
}
