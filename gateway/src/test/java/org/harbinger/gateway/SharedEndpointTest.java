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
import org.eclipse.californium.core.coap.CoAP;
import org.eclipse.californium.core.coap.Message;
import org.eclipse.californium.core.coap.Response;
import org.eclipse.californium.core.network.serialization.UdpDataParser;
import org.eclipse.californium.core.network.serialization.UdpDataSerializer;
import org.harbinger.protocol.wire.Arm;
import org.harbinger.runtime.RealHost;
import org.junit.jupiter.api.Test;

/** Many sensors behind one proxy, which answers a confirmable id that it has seen with its earlier reply. */
class SharedEndpointTest {
    private static final Duration PATIENCE = Duration.ofSeconds(4);
    private static final int MESSAGE_IDS = 65_536;

    private volatile String value = "7";

    @Test
    void anArmIsNotAnsweredWithTheReplyToAnEarlierOne() throws Exception {
        Arm arm = Arm.newBuilder()
                .addEdges(4.5)
                .setMostReports(63)
                .setGapMs(300_000)
                .setBurst(3)
                .build();
        try (DatagramSocket proxy = new DatagramSocket(0, InetAddress.getLoopbackAddress());
                CoapLink link = new CoapLink(
                        new InetSocketAddress(0),
                        new Tokens("k"),
                        RealHost.CLOCK,
                        new Addresses(),
                        (_, _, _, _, _) -> {})) {
            Thread.ofPlatform().daemon().start(() -> serve(proxy));
            URI armed = URI.create("coap://127.0.0.1:" + proxy.getLocalPort() + "/one");
            var _ = link.arm("s", new Device(armed, ReplyFormat.ON_REQUEST), 1, arm, PATIENCE, _ -> {});
            for (int i = 1; i < MESSAGE_IDS; i++) {
                try {
                    var _ = link.ask(new Device(armed.resolve("/two"), ReplyFormat.ON_REQUEST), PATIENCE);
                } catch (MessageIds.NoneFree _) {
                    // A gateway says that it is busy.
                }
            }
            value = "3";

            assertThat(link.arm("s", new Device(armed, ReplyFormat.ON_REQUEST), 65, arm, PATIENCE, _ -> {})
                            .answer()
                            .map(answer -> new String(answer.body(), UTF_8)))
                    .contains("3");
        }
    }

    private void serve(DatagramSocket proxy) {
        Map<Integer, byte[]> replies = new HashMap<>();
        try {
            while (true) {
                DatagramPacket packet = new DatagramPacket(new byte[256], 256);
                proxy.receive(packet);
                Message request = new UdpDataParser().parseMessage(Arrays.copyOf(packet.getData(), packet.getLength()));
                packet.setData(
                        request.getType() == CoAP.Type.CON
                                ? replies.computeIfAbsent(request.getMID(), _ -> replyTo(request))
                                : replyTo(request));
                proxy.send(packet);
            }
        } catch (IOException e) {
            if (!proxy.isClosed()) {
                throw new UncheckedIOException(e);
            }
        }
    }

    private byte[] replyTo(Message request) {
        boolean confirmable = request.getType() == CoAP.Type.CON;
        Response reply = new Response(CoAP.ResponseCode.CONTENT);
        reply.setType(confirmable ? CoAP.Type.ACK : CoAP.Type.NON)
                .setMID(request.getMID())
                .setToken(request.getToken())
                .setPayload(value);
        if (confirmable) {
            reply.getOptions().setObserve(1);
        }
        return new UdpDataSerializer().getByteArray(reply);
    }
}
