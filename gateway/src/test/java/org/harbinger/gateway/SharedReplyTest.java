package org.harbinger.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoopGroup;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.harbinger.api.PushedReading;
import org.harbinger.protocol.Radio.Reply;
import org.harbinger.runtime.NettyTransport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** What a device's reply about its bikes says of its air. */
class SharedReplyTest {
    private static final long NOW = SetClock.START_MILLIS;

    private final EventLoopGroup loops = NettyTransport.newEventLoops("test", 1);

    @AfterEach
    void stop() {
        loops.shutdownGracefully();
    }

    @Test
    void aFaultHoldsFromJustAfterItsTimeOrElseAsOfTheAnswer() throws IOException {
        assertThat(shared("{'ok': false}")).containsExactly(PushedReading.outOfService("air", NOW));
        assertThat(shared("{'ok': false, 'air': 3, 'at': 1799999990}"))
                .containsExactly(
                        PushedReading.outOfService("air", NOW - 10_000 + 1),
                        PushedReading.outOfService("air", NOW - 10_000));
        assertThat(shared("{'ok': false, 'air': 3, 'at': 1799999990.25}"))
                .containsExactly(PushedReading.outOfService("air", NOW - 9_750 + 1));
    }

    @Test
    void onlyAValueThatAReadWouldGiveIsPushed() throws IOException {
        assertThat(shared("{'ok': true, 'air': 3, 'at': 1799999990}"))
                .containsExactly(PushedReading.of("air", 3, NOW - 10_000));
        assertThat(shared("{'ok': true, 'air': false, 'at': 1799999990}"))
                .containsExactly(new PushedReading("air", 0, NOW - 10_000, true));
        assertThat(shared("{'ok': true, 'air': 3, 'at': 1799990000}")).isEmpty();
    }

    @Test
    void whatCannotBeUnderstoodPutsTheOldValueInDoubt() throws IOException {
        assertThat(shared("{'ok': true, 'air': null, 'at': 1799999990}"))
                .containsExactly(PushedReading.unknown("air", NOW - 10_000));
        for (String body : List.of(
                "{'ok': true, 'air': nan}", "{'ok': true, 'air': 3, 'at': 'noon'}", "{'air': 3}", "{'ok': tr")) {
            assertThat(shared(body)).as(body).containsExactly(PushedReading.unknown("air", NOW));
        }
        assertThat(shared("{'ok': true, 'bikes': 3, 'at': 1799999990}")).isEmpty();
        assertThat(shared("{'ok': true, 'air': null, 'at': 1799990000}")).isEmpty();
    }

    private List<PushedReading> shared(String body) throws IOException {
        List<PushedReading> pushed = new ArrayList<>();
        try (ServerSocket post = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                DeviceRadio radio = new DeviceRadio(
                        Map.of("bikes", device(post, "/bikes"), "air", device(post, "/air")),
                        new DeviceRadio.Settings(
                                Duration.ofSeconds(30), new InetSocketAddress(0), "secret", TlsFiles.NONE),
                        pushed::add,
                        loops,
                        new SetClock())) {
            CompletableFuture<Reply> reply = new CompletableFuture<>();
            radio.transmit("bikes", 1, reply::complete);
            post.setSoTimeout(30_000);
            try (Socket socket = post.accept()) {
                var request = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
                assertThat(request.lines().takeWhile(line -> !line.isEmpty())).contains("GET / HTTP/1.1");
                socket.getOutputStream().write(("HTTP/1.1 200 OK\r\n\r\n" + body.replace('\'', '"')).getBytes(UTF_8));
            }
            reply.join();
        }
        return pushed;
    }

    private static Device device(ServerSocket post, String valuePath) {
        return new Device(
                URI.create("http://127.0.0.1:" + post.getLocalPort()),
                ReplyFormat.parse(valuePath, "/at", "/ok", "", false),
                List.of(),
                "post");
    }
}
