package org.harbinger.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.eclipse.californium.core.coap.CoAP;
import org.eclipse.californium.core.coap.EmptyMessage;
import org.eclipse.californium.core.coap.Message;
import org.eclipse.californium.core.coap.Option;
import org.eclipse.californium.core.coap.Response;
import org.eclipse.californium.core.coap.Token;
import org.eclipse.californium.core.coap.option.StandardOptionRegistry;
import org.eclipse.californium.core.network.serialization.UdpDataParser;
import org.eclipse.californium.core.network.serialization.UdpDataSerializer;
import org.harbinger.protocol.Radio.Reply;
import org.harbinger.protocol.wire.Result;
import org.harbinger.runtime.Clock;
import org.harbinger.runtime.NettyTransport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A scripted CoAP device, and a gateway whose clock stands still. */
class CoapLinkTest implements Clock {
    private final EventLoopGroup loops = NettyTransport.newEventLoops("test", 1);
    private final DatagramSocket device = new DatagramSocket(0, InetAddress.getLoopbackAddress());
    private final DatagramPacket packet = new DatagramPacket(new byte[0], 0);
    private final DeviceRadio radio = new DeviceRadio(
            Map.of(
                    "s",
                    new Device(
                            URI.create("coap://127.0.0.1:" + device.getLocalPort() + "/bikes"),
                            ReplyFormat.ON_REQUEST)),
            new DeviceRadio.Settings(Duration.ofSeconds(30), new InetSocketAddress(0), "secret", TlsFiles.NONE),
            _ -> {},
            loops,
            this);

    CoapLinkTest() throws IOException {
        device.setSoTimeout(30_000);
    }

    @AfterEach
    void stop() throws IOException {
        radio.close();
        device.close();
        var _ = loops.shutdownGracefully(0, 0, TimeUnit.SECONDS);
    }

    @ParameterizedTest
    @EnumSource(names = {"CON", "NON"})
    void theReportOfAnEarlierReleasesArmIsRejectedAndIsNoAnswer(CoAP.Type type) throws IOException {
        CompletableFuture<Reply> reply = read();
        Message request = receive();

        Response report = response(type, 77, new Token("an arm".getBytes(UTF_8)), "2");
        report.getOptions().setObserve(5);
        send(report);

        Message rejection = receive();
        assertThat(rejection.getType()).isEqualTo(CoAP.Type.RST);
        assertThat(rejection.getMID()).isEqualTo(77);
        send(response(CoAP.Type.NON, 78, request.getToken(), "7"));
        assertThat(reply.join()).isEqualTo(Reply.fresh(7));
    }

    @Test
    void aRepeatOfAnAnswerIsNotTakenForTheNext() throws IOException {
        CompletableFuture<Reply> first = read();
        Token token = receive().getToken();
        send(response(CoAP.Type.CON, 11, token, "7"));
        assertThat(receive().getType()).isEqualTo(CoAP.Type.ACK);
        assertThat(first.join().value()).isEqualTo(7);

        CompletableFuture<Reply> second = read();
        Message request = receive();
        send(response(CoAP.Type.CON, 11, token, "7"));
        send(response(CoAP.Type.NON, 12, request.getToken(), "3"));

        assertThat(second.join().value()).isEqualTo(3);
    }

    @Test
    void aProbeForWhichNoMessageIdIsFreeIsNotSentAndIsCalledBusy() throws IOException {
        Message request = null;
        for (int free = 0; free < 10; free++) {
            CompletableFuture<Reply> reply = read();
            request = receive();
            send(response(CoAP.Type.NON, free, request.getToken(), "7"));
            assertThat(reply.join().value()).isEqualTo(7);
        }

        assertThat(read().join().result()).isEqualTo(Result.RESULT_BUSY);

        send(response(CoAP.Type.CON, 99, request.getToken(), "7"));
        assertThat(receive().getType()).as("the next to arrive").isEqualTo(CoAP.Type.RST);
    }

    @Test
    void anAnswerMayFollowAnEmptyAcknowledgement() throws IOException {
        CompletableFuture<Reply> reply = read();
        Message request = receive();

        packet.setData(new UdpDataSerializer()
                .getByteArray(
                        new EmptyMessage(CoAP.Type.ACK).setMID(request.getMID()).setToken(Token.EMPTY)));
        device.send(packet);
        send(response(CoAP.Type.CON, 10, request.getToken(), "7"));

        assertThat(receive().getType()).isEqualTo(CoAP.Type.ACK);
        assertThat(reply.join()).isEqualTo(Reply.fresh(7));
    }

    @Test
    void anAcknowledgementOfAnotherMessageIsNoAnswer() throws IOException {
        CompletableFuture<Reply> reply = read();
        Message request = receive();

        send(response(CoAP.Type.ACK, request.getMID() ^ 1, request.getToken(), "2"));
        send(response(CoAP.Type.ACK, request.getMID(), request.getToken(), "7"));

        assertThat(reply.join()).isEqualTo(Reply.fresh(7));
    }

    @Test
    void noRequestObservesOrHasTheTokenOfAnother() throws IOException {
        List<Message> requests = new ArrayList<>();
        for (int id = 0; id < 10; id++) {
            CompletableFuture<Reply> reply = read();
            requests.add(receive());
            send(response(CoAP.Type.NON, id, requests.getLast().getToken(), "7"));
            reply.join();
        }

        assertThat(requests).noneMatch(request -> request.getOptions().hasObserve());
        assertThat(requests)
                .extracting(Message::getToken)
                .doesNotHaveDuplicates()
                .allMatch(token -> token.length() == 8);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aDeviceThatCannotParseTheTagIsAskedWithoutIt(boolean answersThatRequest) throws IOException {
        CompletableFuture<Reply> first = read();
        Message tagged = receive();
        Response refusal = new Response(CoAP.ResponseCode.BAD_REQUEST);
        refusal.setType(CoAP.Type.ACK)
                .setMID(answersThatRequest ? tagged.getMID() : tagged.getMID() ^ 1)
                .setToken(Token.EMPTY);
        send(refusal);
        send(response(CoAP.Type.NON, 1, tagged.getToken(), "7"));
        assertThat(first.join()).isEqualTo(Reply.fresh(7));

        CompletableFuture<Reply> second = read();
        Message next = receive();
        send(response(CoAP.Type.NON, 2, next.getToken(), "8"));

        assertThat(second.join()).isEqualTo(Reply.fresh(8));
        assertThat(next.getOptions().hasOption(StandardOptionRegistry.REQUEST_TAG))
                .isEqualTo(!answersThatRequest);
    }

    /** A proxy's key is every option that is not marked as NoCacheKey (RFC 7252, 5.6). */
    @Test
    void aProxysCacheCannotAnswerForADeclaredDevice() throws IOException {
        Map<List<Option>, String> cache = new HashMap<>();
        for (int bikes = 0; bikes < 3; bikes++) {
            CompletableFuture<Reply> reply = read();
            Message request = receive();
            List<Option> key = request.getOptions().asSortedList().stream()
                    .filter(option -> !option.isNoCacheKey())
                    .toList();
            cache.putIfAbsent(key, Integer.toString(bikes));
            send(response(CoAP.Type.NON, bikes, request.getToken(), cache.get(key)));

            assertThat(reply.join()).isEqualTo(Reply.fresh(bikes));
        }
    }

    private CompletableFuture<Reply> read() {
        CompletableFuture<Reply> reply = new CompletableFuture<>();
        radio.transmit("s", 1, reply::complete);
        return reply;
    }

    private Message receive() throws IOException {
        packet.setData(new byte[256]);
        device.receive(packet);
        return new UdpDataParser().parseMessage(Arrays.copyOf(packet.getData(), packet.getLength()));
    }

    private static Response response(CoAP.Type type, int id, Token token, String value) {
        Response response = new Response(CoAP.ResponseCode.CONTENT);
        response.setType(type).setMID(id).setToken(token).setPayload(value);
        return response;
    }

    private void send(Response response) throws IOException {
        packet.setData(new UdpDataSerializer().getByteArray(response));
        device.send(packet);
    }

    @Override
    public long monotonicNanos() {
        return 0;
    }

    @Override
    public long wallMillis() {
        return 0;
    }
}
