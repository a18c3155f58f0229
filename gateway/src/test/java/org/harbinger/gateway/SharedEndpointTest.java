package org.harbinger.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.eclipse.californium.core.coap.CoAP;
import org.eclipse.californium.core.coap.Message;
import org.eclipse.californium.core.coap.Response;
import org.eclipse.californium.core.network.serialization.UdpDataParser;
import org.eclipse.californium.core.network.serialization.UdpDataSerializer;
import org.harbinger.runtime.Clock;
import org.junit.jupiter.api.Test;

/** Many sensors behind one proxy, which answers a message id that it has seen with its earlier reply. */
class SharedEndpointTest implements Clock {
    private static final Duration PATIENCE = Duration.ofSeconds(30);
    private static final int MESSAGE_IDS = 65_536;

    private volatile String value = "7";

    private long nowMillis;

    @Test
    void aReadIsNotAnsweredWithTheReplyToAnEarlierOne() throws Exception {
        try (DatagramSocket proxy = new DatagramSocket(0, InetAddress.getLoopbackAddress());
                CoapLink link = new CoapLink(new InetSocketAddress(0), "k", this, new Addresses())) {
            Thread.ofPlatform().daemon().start(() -> serve(proxy));
            URI one = URI.create("coap://127.0.0.1:" + proxy.getLocalPort() + "/one");
            assertThat(read(link, one)).contains("7");
            for (int i = 1; i < MESSAGE_IDS; i++) {
                nowMillis++;
                try {
                    assertThat(read(link, one.resolve("/two"))).contains("7");
                } catch (MessageIds.NoneFree _) {
                    // A gateway says that it is busy.
                }
            }
            value = "3";
            nowMillis += 10;

            assertThat(read(link, one)).contains("3");
        }
    }

    private static Optional<String> read(CoapLink link, URI url) throws IOException {
        return link.ask(new Device(url, ReplyFormat.UNDECLARED), PATIENCE)
                .map(answer -> new String(answer.body(), UTF_8));
    }

    private void serve(DatagramSocket proxy) {
        Map<Integer, byte[]> replies = new HashMap<>();
        try {
            while (true) {
                DatagramPacket packet = new DatagramPacket(new byte[256], 256);
                proxy.receive(packet);
                Message request = new UdpDataParser().parseMessage(Arrays.copyOf(packet.getData(), packet.getLength()));
                packet.setData(replies.computeIfAbsent(request.getMID(), _ -> replyTo(request)));
                proxy.send(packet);
            }
        } catch (IOException e) {
            if (!proxy.isClosed()) {
                throw new UncheckedIOException(e);
            }
        }
    }

    private byte[] replyTo(Message request) {
        Response reply = new Response(CoAP.ResponseCode.CONTENT);
        reply.setType(CoAP.Type.NON)
                .setMID(request.getMID())
                .setToken(request.getToken())
                .setPayload(value);
        return new UdpDataSerializer().getByteArray(reply);
    }

    @Override
    public long monotonicNanos() {
        return nowMillis * 1_000_000;
    }

    @Override
    public long wallMillis() {
        return 1_800_000_000_000L + nowMillis;
    }
}
