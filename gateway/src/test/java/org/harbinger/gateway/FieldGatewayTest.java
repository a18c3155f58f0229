package org.harbinger.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.harbinger.api.PushedReading;
import org.harbinger.protocol.Radio.Reply;
import org.harbinger.protocol.wire.Result;
import org.harbinger.runtime.NettyTransport;
import org.harbinger.runtime.RealHost;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What a gateway meets once it is installed: lists that change, logins, shared devices and several networks. */
@Timeout(60)
@Tag("fast")
class FieldGatewayTest {
    private final EventLoopGroup loops = NettyTransport.newEventLoops("test", 1);
    private final List<PushedReading> pushed = new CopyOnWriteArrayList<>();
    private final AtomicInteger contacts = new AtomicInteger();
    private final HttpServer dock = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);

    FieldGatewayTest() throws IOException {
        dock.createContext("/", exchange -> {
            contacts.incrementAndGet();
            boolean known = "sesame".equals(exchange.getRequestHeaders().getFirst("X-Key"));
            exchange.sendResponseHeaders(known ? 200 : 401, 0);
            exchange.getResponseBody().write("{\"bikes\": 7, \"docks\": 13}".getBytes(StandardCharsets.UTF_8));
            exchange.close();
        });
        dock.start();
    }

    @AfterEach
    void stop() {
        dock.stop(0);
        loops.shutdownGracefully();
    }

    @Test
    void aDeviceGetsItsLoginHeaderAndARefusalSaysWhatToCheck() throws IOException {
        try (DeviceRadio radio =
                radio(Map.of("a", row("/a", "/bikes", "X-Key: sesame", ""), "b", row("/b", "/bikes", "", "")), 0)) {
            assertThat(read(radio, "a").value()).isEqualTo(7);
            assertThat(read(radio, "b").problem()).contains("401", "http_header");
        }
        assertThatThrownBy(() -> Header.parseLines("sesame")).hasMessageNotContaining("sesame");
    }

    @Test
    void oneReplyTeachesEverySensorOfItsDevice() throws IOException {
        Map<String, Device> list = Map.of(
                "bikes", row("/", "/bikes", "X-Key: sesame", "d7"),
                "docks", row("/", "/docks", "X-Key: sesame", "d7"),
                "ebikes", row("/", "/missing", "X-Key: sesame", "d7"),
                "stranger", row("/", "/docks", "X-Key: sesame", ""));
        try (DeviceRadio radio = radio(list, 0)) {
            assertThat(read(radio, "bikes").value()).isEqualTo(7);

            assertThat(pushed)
                    .map(reading -> reading.id() + " " + reading.value())
                    .containsExactly("docks 13.0");
            assertThat(contacts).hasValue(1);
            assertThat(radio.reaches("docks")).isTrue();
            assertThat(radio.reaches("stranger"))
                    .as("a row that would have a budget of its own")
                    .isFalse();
        }
    }

    @Test
    void aReplyTeachesNoSensorThatWouldAskWithAnotherHeaderOrLogin() throws IOException {
        Device asked = row("/", "/bikes", "X-Key: sesame", "d7");
        URI withLogin = URI.create(asked.url().toString().replace("//", "//other:one@"));
        Map<String, Device> list = Map.of(
                "bikes",
                asked,
                "channel",
                row("/", "/docks", "X-Key: sesame\nX-Channel: 2", "d7"),
                "login",
                new Device(withLogin, asked.format(), asked.headers(), "d7"));
        try (DeviceRadio radio = radio(list, 0)) {
            assertThat(read(radio, "bikes").value()).isEqualTo(7);

            assertThat(pushed).isEmpty();
            assertThat(list.keySet()).allMatch(radio::reaches);
        }
    }

    @Test
    void aListThatCouldNotBeOpenedIsTriedAgain(@TempDir Path folder) throws IOException {
        Path file = Files.writeString(folder.resolve("list"), "1");
        AtomicInteger denials = new AtomicInteger();
        WatchedFile<String> list = new WatchedFile<>(file, () -> {
            if (denials.getAndDecrement() > 0) {
                throw new AccessDeniedException(file.toString());
            }
            return Files.readString(file);
        });

        denials.set(2);
        Files.writeString(file, "22");
        IntStream.range(0, 4).forEach(_ -> list.poll(_ -> {}));

        assertThat(list.contents()).isEqualTo("22");
    }

    @Test
    void aSensorThatLeavesTheListIsNotContactedByAProbeThatWasQueued() throws IOException {
        try (DeviceRadio radio = radio(Map.of("old", row("/old", "/bikes", "", "")), 0)) {
            radio.replaceDevices(Map.of("new", row("/new", "/docks", "X-Key: sesame", "")));

            assertThat(read(radio, "old").result()).isEqualTo(Result.RESULT_UNKNOWN_SENSOR);
            assertThat(contacts).hasValue(0);
            assertThat(read(radio, "new").value()).isEqualTo(13);
        }
    }

    @Test
    void aListIsTakenUpOnceItHasSettledAndOnlyIfItIsSound(@TempDir Path folder) throws IOException {
        Path file = Files.writeString(folder.resolve("list"), "1");
        WatchedFile<Integer> list = new WatchedFile<>(file, () -> Integer.valueOf(Files.readString(file)));
        List<Integer> taken = new ArrayList<>();

        Files.writeString(file, "22");
        list.poll(taken::add);
        for (String text : List.of("333", "damaged", "55555")) {
            Files.writeString(file, text);
            IntStream.range(0, 3).forEach(_ -> list.poll(taken::add));
        }
        Files.delete(file);
        IntStream.range(0, 3).forEach(_ -> list.poll(taken::add));

        assertThat(taken).containsExactly(333, 55555);
        assertThat(list.contents()).isEqualTo(55555);
    }

    @Test
    void theCoapPortIsOpenOnlyOnTheAddressGiven() throws IOException {
        Device elsewhere = new Device(URI.create("coap://[::1]/a"), ReplyFormat.UNDECLARED);
        try (DatagramSocket neighbour = new DatagramSocket(new InetSocketAddress("127.0.0.2", 0));
                DeviceRadio radio = radio(Map.of("s", elsewhere), neighbour.getLocalPort())) {
            assertThat(read(radio, "s").problem()).contains("--coap-host");
        }
    }

    private Device row(String path, String valuePath, String header, String device) {
        return new Device(
                URI.create("http://127.0.0.1:" + dock.getAddress().getPort() + path),
                ReplyFormat.parse(valuePath, "", "", "", true),
                Header.parseLines(header),
                device);
    }

    private DeviceRadio radio(Map<String, Device> list, int coapPort) throws IOException {
        var settings = new DeviceRadio.Settings(
                Duration.ofSeconds(30),
                new InetSocketAddress(InetAddress.getLoopbackAddress(), coapPort),
                "secret",
                TlsFiles.NONE);
        return new DeviceRadio(list, settings, pushed::add, loops, RealHost.CLOCK);
    }

    private static Reply read(DeviceRadio radio, String sensor) {
        CompletableFuture<Reply> reply = new CompletableFuture<>();
        radio.transmit(sensor, 1, reply::complete);
        return reply.join();
    }
}
