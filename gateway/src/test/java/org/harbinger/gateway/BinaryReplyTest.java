package org.harbinger.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.HexFormat;
import org.harbinger.protocol.Radio.Reply;
import org.harbinger.protocol.wire.Result;
import org.harbinger.runtime.Clock;
import org.harbinger.runtime.NettyTransport;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The bytes for 48 to 57 are also those of the digits. */
class BinaryReplyTest {
    private static final Clock STILL = new Clock() {
        @Override
        public long monotonicNanos() {
            return 0;
        }

        @Override
        public long wallMillis() {
            return 0;
        }
    };

    @ParameterizedTest
    @CsvSource({
        "application/octet-stream, 34",
        "application/octet-stream, 3132",
        "application/cbor, 35",
        "application/msgpack, 32",
        ", 0037",
        ", 31000000",
        "text/plain, 3700"
    })
    void aBinaryNumberIsNoReply(String type, String hex) throws IOException {
        assertThat(read(type, hex).result()).isEqualTo(Result.RESULT_NO_REPLY);
    }

    @ParameterizedTest
    @CsvSource({
        ", 37",
        "Text/Plain; charset=utf-8, 370a",
        "application/json, 37",
        "application/senml+json, 37",
        "application/octet-stream, 7b2276616c7565223a377d"
    })
    void textIsStillRead(String type, String hex) throws IOException {
        assertThat(read(type, hex).value()).isEqualTo(7);
    }

    private static Reply read(String type, String hex) throws IOException {
        byte[] body = HexFormat.of().parseHex(hex);
        HttpServer device = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 1);
        device.createContext("/", exchange -> {
            if (type != null) {
                exchange.getResponseHeaders().set("Content-Type", type);
            }
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
            exchange.close();
        });
        device.start();
        EventLoopGroup loops = NettyTransport.newEventLoops("test", 1);
        try {
            URI url = URI.create("http://127.0.0.1:" + device.getAddress().getPort());
            return new HttpLink(loops, STILL, new Addresses(), TlsFiles.NONE)
                    .ask(new Device(url, ReplyFormat.ON_REQUEST), Duration.ofSeconds(30))
                    .map(answer -> Payloads.read(answer.body(), ReplyFormat.ON_REQUEST, answer.cachedMillis(), 0, 0))
                    .orElse(Reply.NONE);
        } finally {
            device.stop(0);
            loops.shutdownGracefully();
        }
    }
}
