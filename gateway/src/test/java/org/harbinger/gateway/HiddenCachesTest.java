package org.harbinger.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.harbinger.knownbugs.KnownBug;
import org.harbinger.protocol.Radio.Reply;
import org.harbinger.runtime.Clock;
import org.harbinger.runtime.NettyTransport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A proxy that keeps each target's first reply for good, and gives no sign of a hit. */
@Timeout(120)
class HiddenCachesTest implements Clock {
    private final EventLoopGroup loops = NettyTransport.newEventLoops("test", 1);
    private final HttpServer proxy = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    private final Map<String, String> cache = new ConcurrentHashMap<>(Map.of("/a", "12", "/b?x=1", "12"));
    private final Map<String, String> headers = new ConcurrentHashMap<>();
    private final List<String> targets = new CopyOnWriteArrayList<>();
    private final DeviceRadio radio = new DeviceRadio(
            Map.of(
                    "a", at("/a", ReplyFormat.ON_REQUEST),
                    "b", at("/b?x=1", ReplyFormat.ON_REQUEST),
                    "strict", at("/strict", ReplyFormat.ON_REQUEST),
                    "stored", at("/stored", ReplyFormat.UNDECLARED)),
            new DeviceRadio.Settings(Duration.ofSeconds(30), new InetSocketAddress(0), "secret", TlsFiles.NONE),
            _ -> {},
            loops,
            this);
    private volatile int bikes;
    private volatile int status = 200;

    HiddenCachesTest() throws IOException {
        proxy.createContext("/", exchange -> {
            String target = exchange.getRequestURI().toString();
            targets.add(target);
            headers.forEach(exchange.getResponseHeaders()::add);
            exchange.sendResponseHeaders(target.startsWith("/strict?") ? 404 : status, 0);
            exchange.getResponseBody()
                    .write(cache.computeIfAbsent(target, _ -> "" + bikes).getBytes(UTF_8));
            exchange.close();
        });
        proxy.start();
    }

    @AfterEach
    void stop() throws IOException {
        radio.close();
        proxy.stop(0);
        var _ = loops.shutdownGracefully(0, 0, TimeUnit.SECONDS);
    }

    @ParameterizedTest
    @CsvSource({"Server, nginx/1.22.1", "Server, openresty", "Via, 1.1 edge"})
    void noStoredValueIsUsedAndOneReadIsLost(String header, String value) {
        headers.put(header, value);

        assertThat(read("a")).isEqualTo(Reply.unusable(HiddenCaches.UNMARKED));
        for (int now = 0; now < 3; now++) {
            bikes = now;
            assertThat(read("a")).isEqualTo(Reply.fresh(now));
            assertThat(read("b")).isEqualTo(Reply.fresh(now));
        }
        read("stored");

        assertThat(targets.get(2)).startsWith("/b?x=1&harbinger_read=");
        assertThat(targets).hasSize(8).endsWith("/stored");
    }

    @ParameterizedTest
    @CsvSource({"Age, 0", "X-Cache, MISS"})
    void aMissThatTheProxyHasStoredVouchesForNothing(String header, String value) {
        headers.putAll(Map.of("Server", "nginx", header, value));

        assertThat(read("a")).isEqualTo(Reply.unusable(HiddenCaches.UNMARKED));
        assertThat(read("a").value()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"408", "429"})
    void anErrorThatPassesIsNoRefusalOfTheQuery(int passing) {
        headers.putAll(Map.of("Server", "nginx", "X-Cache", "MISS"));
        read("a");
        status = passing;
        read("a");
        status = 200;

        assertThat(read("a")).isEqualTo(Reply.fresh(0));
    }

    @Test
    void aDeviceThatAnswersItselfIsSentNoQuery() {
        headers.put("Server", "ESPHome");

        assertThat(List.of(read("strict"), read("strict"))).containsOnly(Reply.fresh(0));
    }

    @Test
    void aDeviceThatRefusesTheQueryIsNamedUntilItsProxySaysThatItMissed() {
        headers.put("Server", "nginx");
        read("strict");
        assertThat(read("strict").problem()).contains("404").endsWith(HiddenCaches.REFUSED);
        assertThat(read("a")).isEqualTo(Reply.fresh(0));
        assertThat(read("strict")).isEqualTo(Reply.unusable(HiddenCaches.REFUSED));

        headers.put("X-Cache", "MISS");
        read("strict");

        assertThat(List.of(read("strict"), read("strict"))).containsOnly(Reply.fresh(0));
    }

    @Test
    @KnownBug(value = "its reply has the same bytes as a device's own", failsWith = "value=12.0")
    void aCacheThatPassesOnTheDevicesOwnHeadersVerifiesNothing() {
        headers.put("Server", "ESPHome");

        assertThat(read("a")).isNotEqualTo(Reply.fresh(12));
    }

    private Device at(String target, ReplyFormat format) {
        return new Device(URI.create("http://127.0.0.1:" + proxy.getAddress().getPort() + target), format);
    }

    private Reply read(String sensor) {
        CompletableFuture<Reply> reply = new CompletableFuture<>();
        radio.transmit(sensor, 1, reply::complete);
        return reply.join();
    }

    @Override
    public long monotonicNanos() {
        return 0;
    }

    /** No Date of the proxy's is before it. */
    @Override
    public long wallMillis() {
        return 0;
    }
}
