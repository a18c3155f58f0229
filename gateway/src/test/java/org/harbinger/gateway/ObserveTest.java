package org.harbinger.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.BindException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.eclipse.californium.core.coap.CoAP;
import org.eclipse.californium.core.coap.EmptyMessage;
import org.eclipse.californium.core.coap.Message;
import org.eclipse.californium.core.coap.Request;
import org.eclipse.californium.core.coap.Response;
import org.eclipse.californium.core.coap.Token;
import org.eclipse.californium.core.network.serialization.UdpDataParser;
import org.eclipse.californium.core.network.serialization.UdpDataSerializer;
import org.harbinger.protocol.Radio;
import org.harbinger.protocol.Radio.Hold;
import org.harbinger.protocol.Radio.Reply;
import org.harbinger.protocol.wire.Arm;
import org.harbinger.protocol.wire.Result;
import org.harbinger.runtime.Clock;
import org.harbinger.runtime.NettyTransport;
import org.harbinger.runtime.RealHost;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Arms as CoAP observations: against libcoap's server, and against a script for what that never does. */
@Timeout(120)
class ObserveTest implements Radio.Listener {
    private static final Arm ARM = Arm.newBuilder()
            .addEdges(4.5)
            .setMostReports(63)
            .setGapMs(300_000)
            .setBurst(3)
            .build();
    private static final Arm CANCEL = Arm.getDefaultInstance();

    private record Heard(long seq, Reply reply) {}

    private final EventLoopGroup loops = NettyTransport.newEventLoops("test", 1);
    private final BlockingQueue<Heard> heard = new LinkedBlockingQueue<>();
    private volatile boolean accepting = true;
    private volatile boolean deaf;
    private String secret = "the gateway's key";
    private Clock clock = RealHost.CLOCK;

    @TempDir
    Path folder;

    @AfterEach
    void stop() {
        loops.shutdownGracefully();
    }

    @Test
    void aDeviceReportsUnderItsLatestArmAloneEvenAfterTheGatewayRestarts() throws Exception {
        int port = freePort();
        try (Libcoap device = new Libcoap(folder)) {
            device.put("/bikes", "7");
            try (DeviceRadio radio = radio(device.url("/bikes"), port)) {
                assertThat(send(radio, 1, ARM).join()).isEqualTo(Reply.fresh(7).with(Conditions.HOLD));
                device.put("/bikes", "2");
                assertThat(heard.take()).isEqualTo(new Heard(2, Reply.fresh(2)));
            }
            try (DeviceRadio radio = radio(device.url("/bikes"), port)) {
                send(radio, 65, ARM.toBuilder().addEdges(0.5).build()).join();
                device.put("/bikes", "9");
                assertThat(heard.take()).isEqualTo(new Heard(66, Reply.fresh(9)));

                assertThat(send(radio, 129, CANCEL).join())
                        .isEqualTo(Reply.fresh(9).with(Hold.CANCELLED.single()));
                device.put("/bikes", "3");
                assertThat(heard.poll(300, TimeUnit.MILLISECONDS)).isNull();
            }
            assertThat(device.stop("c:2.05"))
                    .as("three answers and two notifications")
                    .hasSize(5);
            assertThat(device.stop("c:GET").getFirst()).contains("c.lt=4.5", "c.pmin=1300", "c.con=1");
        }
    }

    @Test
    void aChangedListKeepsAnArmUnlessItsSensorHasAnotherUrl() throws Exception {
        try (Libcoap device = new Libcoap(folder);
                DeviceRadio radio = radio(device.url("/bikes"), 0)) {
            Device same = new Device(URI.create(device.url("/bikes")), ReplyFormat.ON_REQUEST);
            Device other = new Device(URI.create(device.url("/other")), ReplyFormat.ON_REQUEST);
            device.put("/bikes", "7");
            send(radio, 1, ARM).join();

            radio.replaceDevices(Map.of("s", same, "new", other));
            device.put("/bikes", "2");
            assertThat(heard.take()).isEqualTo(new Heard(2, Reply.fresh(2)));
            assertThat(deaf).isFalse();

            radio.replaceDevices(Map.of("s", other));
            device.put("/bikes", "9");
            assertThat(heard.poll(300, TimeUnit.MILLISECONDS))
                    .as("a value from the old URL")
                    .isNull();
            assertThat(deaf).isTrue();
        }
    }

    @Test
    void newEdgesAreSentOnlyAfterTheOldOnesAreCancelled() throws Exception {
        Arm other = ARM.toBuilder().addEdges(9.5).setReplaces(true).build();
        try (Libcoap device = new Libcoap(folder);
                DeviceRadio radio = radio(device.url("/bikes"), 0)) {
            device.put("/bikes", "7");
            send(radio, 1, ARM).join();

            assertThat(send(radio, 65, other).join()).isEqualTo(Reply.fresh(7).with(Hold.CANCELLED.single()));
            assertThat(send(radio, 129, other).join().hold()).isEqualTo(Conditions.HOLD);
            assertThat(send(radio, 193, other).join().hold()).isEqualTo(Conditions.HOLD);
            assertThat(device.stop("c:GET").get(1))
                    .contains("Observe:1", "c.lt=4.5")
                    .doesNotContain("c.gt");
        }
    }

    @Test
    void whatADeviceMayHoldFromBeforeARestartIsCancelledUnderEitherTokenBeforeItIsArmed() throws Exception {
        try (Script device = new Script();
                DeviceRadio radio = radio(device.url(), 0)) {
            List<Hold> holds = new ArrayList<>();
            List<Request> requests = new ArrayList<>();
            for (int probe = 0; probe < 3; probe++) {
                CompletableFuture<Reply> reply = send(
                        radio,
                        1 + 64L * probe,
                        ARM.toBuilder().setReplaces(true).build());
                requests.add((Request) device.receive());
                device.send(CoAP.Type.ACK, requests.getLast().getMID(), probe == 2 ? 1 : null, "7");
                holds.add(reply.join().hold());
            }

            assertThat(holds).containsExactly(Hold.UNKNOWN, Hold.CANCELLED.single(), Conditions.HOLD);
            assertThat(requests)
                    .extracting(request -> request.getOptions().getObserve())
                    .containsExactly(1, 1, 0);
            assertThat(requests.getFirst().getTokenBytes()).isEqualTo(Tokens.unkeyed("s", URI.create(device.url())));
            assertThat(requests.get(1).getToken()).isEqualTo(requests.get(2).getToken());
        }
    }

    @Test
    void aRepeatOfACancelsAnswerIsNotTakenForTheNextArms() throws Exception {
        try (Script device = new Script();
                DeviceRadio radio = radio(device.url(), 0)) {
            assertThat(answerSeparately(device, send(radio, 1, CANCEL), 10)).isEqualTo(Hold.CANCELLED.single());

            CompletableFuture<Reply> reply = send(radio, 65, ARM);
            device.acknowledge(device.receive());
            device.send(CoAP.Type.CON, 10, null, "7");
            assertThat(device.receive().getType()).isEqualTo(CoAP.Type.ACK);
            device.send(CoAP.Type.CON, 11, 1, "7");

            assertThat(reply.join().hold()).isEqualTo(Conditions.HOLD);
        }
    }

    /** It may be the answer to an earlier cancel, whose first copies were lost. */
    @Test
    void aSeparateRefusalCountsOnlyOnceACancelIsConfirmed() throws Exception {
        try (Script device = new Script();
                DeviceRadio radio = radio(device.url(), 0)) {
            assertThat(answerSeparately(device, send(radio, 1, ARM), 10)).isEqualTo(Hold.UNKNOWN);
            assertThat(answerSeparately(device, send(radio, 65, ARM), 11)).isEqualTo(Hold.REFUSED.single());
            assertThat(device.request.getOptions().getObserve()).as("a cancel").isEqualTo(1);
        }
    }

    @Test
    void anAnswerConfirmsNoCancelThatTheDeviceHasNotAcknowledged() throws Exception {
        try (Script device = new Script();
                DeviceRadio radio = radio(device.url(), 0)) {
            CompletableFuture<Reply> reply = send(radio, 1, CANCEL);
            device.receive();
            device.send(CoAP.Type.CON, 10, null, "7");

            assertThat(reply.join().hold()).isEqualTo(Hold.UNKNOWN);
        }
    }

    @Test
    void aCancelThatMayHaveOvertakenItsArmConfirmsNothing() throws Exception {
        try (Script device = new Script();
                DeviceRadio radio = radio(device.url(), 0)) {
            send(radio, 1, ARM).join();
            device.receive();

            assertThat(answerSeparately(device, send(radio, 65, CANCEL), 10)).isEqualTo(Hold.UNKNOWN);
        }
    }

    private static Hold answerSeparately(Script device, CompletableFuture<Reply> reply, int id) throws IOException {
        device.acknowledge(device.receive());
        device.send(CoAP.Type.CON, id, null, "7");
        device.receive();
        return reply.join().hold();
    }

    @Test
    void anHttpUrlHasAnotherEndpointThanTheArmThatWentBeforeIt() throws Exception {
        HttpServer http = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        http.start();
        try (Script device = new Script();
                DeviceRadio radio = radio(device.url(), 0)) {
            CompletableFuture<Reply> reply = send(radio, 1, ARM);
            device.send(CoAP.Type.ACK, device.receive().getMID(), 1, "7");
            reply.join();
            long armed = radio.endpoint("s");

            URI url = URI.create("http://127.0.0.1:" + http.getAddress().getPort() + "/bikes");
            radio.replaceDevices(Map.of("s", new Device(url, ReplyFormat.ON_REQUEST)));
            send(radio, 65, CANCEL).join();

            assertThat(radio.endpoint("s")).isNotIn(armed, 0L);
        } finally {
            http.stop(0);
        }
    }

    @Test
    void aTokenCannotBeWorkedOutWithoutTheGatewaysKey() throws Exception {
        try (Script device = new Script()) {
            List<Token> tokens = new ArrayList<>();
            for (String key : List.of("ours", "ours", "a forger's")) {
                secret = key;
                try (DeviceRadio radio = radio(device.url(), 0)) {
                    CompletableFuture<Reply> reply = send(radio, 1, ARM);
                    Message request = device.receive();
                    device.send(CoAP.Type.ACK, request.getMID(), 1, "7");
                    reply.join();
                    tokens.add(request.getToken());
                }
            }

            assertThat(tokens.getFirst()).isEqualTo(tokens.get(1)).isNotEqualTo(tokens.get(2));
        }
    }

    /** A device confirms the cancel of a token that it does not know, so only this tells the servers. */
    @Test
    void theEndpointOutlastsARestartAndChangesWithTheKeyThePortOrTheUrl() throws Exception {
        int port = freePort();
        try (Script device = new Script()) {
            long armed = endpointOf(device, device.url(), port, ARM);
            assertThat(endpointOf(device, device.url(), port, CANCEL))
                    .isEqualTo(armed)
                    .isNotZero();

            assertThat(endpointOf(device, device.url(), 0, CANCEL)).isNotIn(armed, 0L);
            assertThat(endpointOf(device, device.url() + "?v=2", port, CANCEL)).isNotIn(armed, 0L);
            secret += ", replaced";
            assertThat(endpointOf(device, device.url(), port, CANCEL)).isNotIn(armed, 0L);
        }
    }

    private long endpointOf(Script device, String url, int port, Arm arm) throws IOException {
        try (DeviceRadio radio = radio(url, port)) {
            CompletableFuture<Reply> reply = send(radio, 1, arm);
            device.send(CoAP.Type.ACK, device.receive().getMID(), arm.getEdgesCount() > 0 ? 1 : null, "7");
            reply.join();
            return radio.endpoint("s");
        }
    }

    @Test
    void aProbeForWhichNoMessageIdIsFreeIsNotSentAndIsCalledBusy() throws Exception {
        clock = new Clock() {
            @Override
            public long monotonicNanos() {
                return 0;
            }

            @Override
            public long wallMillis() {
                return 0;
            }
        };
        try (Script device = new Script();
                DeviceRadio radio = radio(device.url(), 0)) {
            for (int free = 0; free < 10; free++) {
                CompletableFuture<Reply> reply = send(radio, 1, ARM);
                device.send(CoAP.Type.ACK, device.receive().getMID(), 1, "7");
                assertThat(reply.join().value()).isEqualTo(7);
            }
            assertThat(send(radio, 1, ARM).join().result()).isEqualTo(Result.RESULT_BUSY);

            radio.transmit("s", 2, _ -> {});
            assertThat(device.receive().getType()).as("the next to arrive").isEqualTo(CoAP.Type.NON);
        }
    }

    @Test
    void aDeviceThatFindsNothingUnderTheConditionsHasRefusedThem() throws Exception {
        try (Libcoap device = new Libcoap(folder);
                DeviceRadio radio = radio(device.url("/missing"), 0)) {
            assertThat(send(radio, 1, ARM).join())
                    .isEqualTo(
                            Reply.unusable("the reply has the CoAP code 4.04").with(Hold.REFUSED.single()));
        }
    }

    @Test
    void anArmThatCannotAffordAReportAndItsRepeatsIsRefused() throws Exception {
        try (Script device = new Script();
                DeviceRadio radio = radio(device.url(), 0)) {
            CompletableFuture<Reply> reply = send(
                    radio, 1, ARM.toBuilder().setGapMs(1_213_334).setBurst(1).build());
            Message request = device.receive();
            device.send(CoAP.Type.ACK, request.getMID(), null, "7");

            assertThat(request.getOptions().getObserve()).as("a cancel").isEqualTo(1);
            assertThat(reply.join()).isEqualTo(Reply.fresh(7).with(Hold.REFUSED.single()));
        }
    }

    @Test
    void aDeviceWhoseValuesAreMappedIsNotArmed() throws Exception {
        try (Script device = new Script();
                DeviceRadio radio = radio(device.url(), 0)) {
            ReplyFormat inverted = ReplyFormat.ON_REQUEST.with(ValueMap.parse("1=0,0=1"));
            radio.replaceDevices(Map.of("s", new Device(URI.create(device.url()), inverted)));
            CompletableFuture<Reply> reply = send(radio, 1, ARM);
            Message request = device.receive();
            device.send(CoAP.Type.ACK, request.getMID(), null, "1");

            assertThat(request.getOptions().getObserve()).as("a cancel").isEqualTo(1);
            assertThat(reply.join()).isEqualTo(Reply.fresh(0).with(Hold.REFUSED.single()));
        }
    }

    @Test
    void aRejectedReportEndsTheArm() throws Exception {
        try (Libcoap device = new Libcoap(folder);
                DeviceRadio radio = radio(device.url("/bikes"), 0)) {
            device.put("/bikes", "7");
            send(radio, 1, ARM).join();
            accepting = false;
            device.put("/bikes", "8");
            heard.take();
            device.put("/bikes", "9");

            assertThat(heard.poll(300, TimeUnit.MILLISECONDS)).isNull();
        }
    }

    @Test
    void aResourceThatCannotBeObservedIsStillRead() throws Exception {
        try (Script device = new Script();
                DeviceRadio radio = radio(device.url(), 0)) {
            CompletableFuture<Reply> reply = send(radio, 1, ARM);
            device.send(CoAP.Type.ACK, device.receive().getMID(), null, "7");

            assertThat(reply.join()).isEqualTo(Reply.fresh(7).with(Hold.REFUSED.single()));
        }
    }

    @Test
    void aRepeatedOrOvertakenNotificationIsNoNewsAndNoneIsTakenForAnAnswer() throws Exception {
        try (Script device = new Script();
                DeviceRadio radio = radio(device.url(), 0)) {
            CompletableFuture<Reply> reply = send(radio, 1, ARM);
            device.send(CoAP.Type.ACK, device.receive().getMID(), (1 << 24) - 2, "7");
            reply.join();
            for (int[] idAndNumber : new int[][] {{10, 3}, {10, 3}, {9, (1 << 24) - 1}}) {
                device.send(CoAP.Type.CON, idAndNumber[0], idAndNumber[1], "2");
                assertThat(heard.take().seq()).isEqualTo(2);
                assertThat(device.receive().getType()).isEqualTo(CoAP.Type.ACK);
            }

            reply = send(radio, 65, ARM);
            int id = device.receive().getMID();
            device.send(CoAP.Type.NON, 11, 4, "8");
            device.send(CoAP.Type.ACK, id, 5, "1");
            assertThat(heard.take()).isEqualTo(new Heard(3, Reply.fresh(8)));
            assertThat(reply.join().value()).isEqualTo(1);

            device.send(CoAP.Type.NON, 12, null, "1");
            assertThat(heard.take())
                    .as("the device ended it")
                    .isEqualTo(new Heard(66, Reply.fresh(1).with(Radio.Hold.ENDED)));
            device.send(CoAP.Type.CON, 13, 6, "4");
            assertThat(device.receive().getType()).isEqualTo(CoAP.Type.RST);
            assertThat(heard).isEmpty();
        }
    }

    @Test
    void aLateAnswerToACancelIsNotTakenForALastReport() throws Exception {
        try (Script device = new Script();
                DeviceRadio radio = radio(device.url(), 0)) {
            CompletableFuture<Reply> reply = send(radio, 1, CANCEL);
            device.acknowledge(device.receive());
            device.send(CoAP.Type.NON, 11, null, "7");
            reply.join();
            reply = send(radio, 65, ARM);
            device.send(CoAP.Type.ACK, device.receive().getMID(), 1, "2");
            reply.join();

            device.send(CoAP.Type.NON, 11, null, "7");

            assertThat(heard.take()).isEqualTo(new Heard(66, Reply.NONE.with(Radio.Hold.ENDED)));
        }
    }

    @Test
    void aMessageIdMarksARepeatOnlyUntilADeviceMayUseItAgain() {
        Observation observation = new Observation("s", URI.create("coap://s"), List.of(), 1, 63);
        assertThat(observation.seqOf(5, 10, 0)).isEqualTo(2);
        assertThat(observation.seqOf(6, 10, 3_000)).isEqualTo(2);
        assertThat(observation.seqOf(7, 10, 330_000)).isEqualTo(3);
    }

    @Test
    void edgesKeepTheirSidesInADevicesFloats() {
        Arm.Builder arm = ARM.toBuilder().clearEdges();
        assertThat(Conditions.of(
                        arm.clone().addAllEdges(List.of(Math.nextUp(12.0), 0.5)).build()))
                .startsWith("c.lt=0.5", "c.gt=12");
        assertThat(Conditions.of(
                        arm.clone().addAllEdges(List.of(Math.nextUp(0.0), 0.1)).build()))
                .startsWith("c.lt=0.00000000000001", "c.gt=0.09999999");
        assertThat(Conditions.of(arm.addEdges(0.5).setTwoState(true).build()))
                .containsExactly("c.pmin=1300", "c.con=1");
        assertThat(Conditions.of(arm.setPeriodMs(32_000).build())).contains("c.epmin=32", "c.epmax=33");
    }

    private static final class Script implements AutoCloseable {
        private final DatagramSocket socket = new DatagramSocket(0, InetAddress.getLoopbackAddress());
        private final DatagramPacket packet = new DatagramPacket(new byte[0], 0);
        private Message request;

        Script() throws IOException {
            socket.setSoTimeout(30_000);
        }

        String url() {
            return "coap://127.0.0.1:" + socket.getLocalPort() + "/bikes";
        }

        Message receive() throws IOException {
            packet.setData(new byte[256]);
            socket.receive(packet);
            Message message = new UdpDataParser().parseMessage(Arrays.copyOf(packet.getData(), packet.getLength()));
            request = message.getType() == CoAP.Type.CON ? message : request;
            return message;
        }

        void acknowledge(Message message) throws IOException {
            Message empty =
                    new EmptyMessage(CoAP.Type.ACK).setMID(message.getMID()).setToken(Token.EMPTY);
            packet.setData(new UdpDataSerializer().getByteArray(empty));
            socket.send(packet);
        }

        void send(CoAP.Type type, int id, Integer observe, String value) throws IOException {
            Response response = new Response(CoAP.ResponseCode.CONTENT);
            response.setType(type).setMID(id).setToken(request.getToken()).setPayload(value);
            if (observe != null) {
                response.getOptions().setObserve(observe);
            }
            packet.setData(new UdpDataSerializer().getByteArray(response));
            socket.send(packet);
        }

        @Override
        public void close() {
            socket.close();
        }
    }

    /** Below the range from which the system gives out ports, so that nothing takes it during a restart. */
    private static int freePort() throws IOException {
        for (int tries = 1; ; tries++) {
            try (DatagramSocket socket =
                    new DatagramSocket(ThreadLocalRandom.current().nextInt(10_000, 32_000))) {
                return socket.getLocalPort();
            } catch (BindException taken) {
                if (tries == 100) {
                    throw taken;
                }
            }
        }
    }

    private DeviceRadio radio(String url, int port) throws IOException {
        DeviceRadio radio = new DeviceRadio(
                Map.of("s", new Device(URI.create(url), ReplyFormat.ON_REQUEST)),
                new DeviceRadio.Settings(Duration.ofSeconds(4), new InetSocketAddress(port), secret, TlsFiles.NONE),
                _ -> {},
                loops,
                clock);
        radio.listen(this);
        return radio;
    }

    private static CompletableFuture<Reply> send(DeviceRadio radio, long seq, Arm arm) {
        CompletableFuture<Reply> reply = new CompletableFuture<>();
        radio.transmit("s", seq, arm, reply::complete);
        return reply.orTimeout(30, TimeUnit.SECONDS);
    }

    @Override
    public void heard(String sensor, long seq, Reply reply, Consumer<Boolean> answer) {
        answer.accept(accepting);
        heard.add(new Heard(seq, reply));
    }

    @Override
    public void missed() {
        deaf = true;
    }
}
