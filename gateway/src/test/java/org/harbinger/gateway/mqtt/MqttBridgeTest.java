package org.harbinger.gateway.mqtt;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import org.harbinger.api.PushedReading;
import org.harbinger.gateway.ReplyFormat;
import org.harbinger.gateway.SetClock;
import org.harbinger.gateway.TlsFiles;
import org.harbinger.gateway.push.Uploader;
import org.harbinger.wire.BulkReport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.core.JsonPointer;

/** Plays an MQTT 5 broker packet by packet, to do on demand what a real one does only now and then. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class MqttBridgeTest {
    private static final String DATED = "{\"value\": 7, \"time\": 1800000000}";

    private final BlockingQueue<PushedReading> pushed = new LinkedBlockingQueue<>();
    private final ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
    private final MqttBridge bridge;
    private final FutureTask<Boolean> connecting;
    private Socket socket;

    MqttBridgeTest() throws IOException {
        MessageReader reader = new MessageReader(
                MessageFormat.JSON,
                List.of(new TopicPattern("{id}")),
                JsonPointer.compile("/id"),
                Set.of(),
                id -> List.of(new MessageReader.Quantity(id, ReplyFormat.UNDECLARED)));
        bridge = new MqttBridge(reader, new Uploader(this::push, new SetClock()), new SetClock());
        Broker broker =
                new Broker(URI.create("mqtt://127.0.0.1:" + listener.getLocalPort()), "", "", TlsFiles.NONE, true);
        connecting = new FutureTask<>(() -> {
            bridge.connect(broker, "bridge", MqttBridge.Undated.REFUSED);
            return true;
        });
        Thread.startVirtualThread(connecting);
        socket = listener.accept();
        greet();
    }

    @AfterEach
    void stop() throws IOException {
        bridge.close();
        socket.close();
        listener.close();
    }

    @Test
    void aBacklogIsSavedAndAcknowledgedBeforeTheSubscriptionIsConfirmed() throws IOException {
        send(0x32, "\0\1a" + "\0\7" + "\0" + DATED);

        assertThat(await(Packets.PUBACK)).containsExactly(0, 7);
        assertThat(pushed).containsExactly(PushedReading.of("a", 7, SetClock.START_MILLIS));
    }

    @Test
    void aWildcardInAResponseTopicBlocksNothing() throws IOException {
        send(0x32, "\0\1a" + "\0\7" + "\4\10\0\1#" + DATED);

        assertThat(await(Packets.PUBACK)).containsExactly(0, 7);
        assertThat(pushed).hasSize(1);
    }

    @Test
    void aBurstAtQos0IsSavedWhole() throws Exception {
        byte[] one = packet(0x30, "\0\1a\0" + DATED);
        socket.getOutputStream()
                .write(new String(one, ISO_8859_1).repeat(100_000).getBytes(ISO_8859_1));

        for (int n = 0; n < 100_000; n++) {
            assertThat(pushed.take().id()).isEqualTo("a");
        }
    }

    @Test
    void aRefusedResubscriptionIsTriedAgain() throws Exception {
        byte[] request = await(Packets.SUBSCRIBE);
        send(0x90, "\0\1\0\1");
        connecting.get();
        socket.close();
        socket = listener.accept();
        greet();
        assertThat(await(Packets.SUBSCRIBE)).isEqualTo(request);

        send(0x90, "\0\1\0\207");

        assertThat(await(Packets.SUBSCRIBE)).isEqualTo(request);
    }

    @Test
    void aSessionThatTheBrokerHasKeptIsSubscribedAgain() throws Exception {
        byte[] request = await(Packets.SUBSCRIBE);
        send(0x90, "\0\1\0\1");
        connecting.get();
        socket.close();
        socket = listener.accept();
        assertThat(await(Packets.CONNECT)).isNotEmpty();

        send(0x20, "\1\0\0");

        assertThat(await(Packets.SUBSCRIBE)).isEqualTo(request);
    }

    /** The header 0x33 is that of a retained copy at QoS 1, and 0x31 at QoS 0. */
    @ParameterizedTest
    @CsvSource({"1, 0x33, false", "0, 0x33, true", "1, 0x31, true", "1, 0x32, true"})
    void aRetainedCopyLeavesNoDoubtIfTheSessionHasBroughtItsMessage(int sessionPresent, int header, boolean doubts)
            throws Exception {
        reconnect(1);
        reconnect(sessionPresent);

        send(header, "\0\1a" + ((header & 2) == 0 ? "" : "\0\6") + "\0" + "9");
        send(0x30, "\0\1b\0" + DATED);

        assertThat(pushed.take().isUnknown()).isEqualTo(doubts);
    }

    /** The live subscription dates its reading back by the age too, and a later doubt would outlast it. */
    @Test
    void theDoubtOfAMessageWithAnAgeIsAsOld() throws Exception {
        send(0x30, "\0\1a\0" + "{\"value\": 7, \"age\": 30}");

        PushedReading doubt = pushed.take();
        assertThat(doubt.isUnknown()).isTrue();
        assertThat(doubt.takenUntilMillis()).isEqualTo(SetClock.START_MILLIS - 30_000);
    }

    @Test
    void anOldValueInABacklogDoesNotEndTheDoubtOfAnUndatedMessageBeforeIt() throws Exception {
        send(0x30, "\0\1a\0" + "offline");
        send(0x30, "\0\1a\0" + "{\"value\": 7, \"time\": 1799999940}");

        PushedReading first = pushed.take();
        assertThat(first.isUnknown() ? first.takenAtMillis() : 0).isLessThanOrEqualTo(SetClock.START_MILLIS - 60_000);
        assertThat(first.takenUntilMillis()).isEqualTo(SetClock.START_MILLIS);
        assertThat(pushed.take()).isEqualTo(PushedReading.of("a", 7, SetClock.START_MILLIS - 60_000));
    }

    private void reconnect(int sessionPresent) throws IOException {
        socket.close();
        socket = listener.accept();
        assertThat(await(Packets.CONNECT)).isNotEmpty();
        send(0x20, (char) sessionPresent + "\0\0");
        assertThat(await(Packets.SUBSCRIBE)).isNotEmpty();
    }

    private void greet() throws IOException {
        assertThat(await(Packets.CONNECT)).endsWith("bridge".getBytes(ISO_8859_1));
        send(0x20, "\0\0\0");
    }

    /** Skips other packets. Each of the bridge's has under 128 bytes here. */
    private byte[] await(int type) throws IOException {
        DataInputStream in = new DataInputStream(socket.getInputStream());
        while (true) {
            int header = in.readUnsignedByte();
            byte[] body = in.readNBytes(in.readUnsignedByte());
            if (header >> 4 == type) {
                return body;
            }
        }
    }

    private void send(int header, String body) throws IOException {
        socket.getOutputStream().write(packet(header, body));
    }

    private static byte[] packet(int header, String body) {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        out.write(header);
        out.write(body.length());
        out.writeBytes(body.getBytes(ISO_8859_1));
        return out.toByteArray();
    }

    private CompletableFuture<BulkReport> push(List<PushedReading> readings) {
        pushed.addAll(readings);
        return CompletableFuture.completedFuture(new BulkReport(readings.size(), 0, 0, List.of()));
    }
}
