package org.harbinger.gateway.lwm2m;

import static org.assertj.core.api.Assertions.assertThat;
import static org.eclipse.californium.core.coap.CoAP.ResponseCode.CHANGED;
import static org.eclipse.californium.core.coap.CoAP.ResponseCode.CONTENT;
import static org.eclipse.californium.core.coap.CoAP.ResponseCode.CONTINUE;
import static org.eclipse.californium.core.coap.CoAP.ResponseCode.CREATED;

import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import org.eclipse.californium.core.coap.CoAP;
import org.eclipse.californium.core.coap.EmptyMessage;
import org.eclipse.californium.core.coap.Message;
import org.eclipse.californium.core.coap.Request;
import org.eclipse.californium.core.coap.Token;
import org.eclipse.californium.core.network.serialization.UdpDataSerializer;
import org.eclipse.californium.scandium.dtls.cipher.CipherSuite;
import org.harbinger.api.PushedReading;
import org.harbinger.gateway.Device;
import org.harbinger.gateway.DeviceRadio;
import org.harbinger.gateway.ReplyFormat;
import org.harbinger.gateway.SetClock;
import org.harbinger.gateway.TlsFiles;
import org.harbinger.protocol.Radio.Reply;
import org.harbinger.runtime.NettyTransport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Devices that do what Leshan's client never does. The sensor a has its value in one object and its faults in another. */
@Timeout(120)
class OddDevicesTest {
    private static final String KEY = "ab".repeat(16);
    private static final String LINKS = "</>;ct=110,</3/0>,</3303/0>";
    private static final String VALUES =
            "[{'n':'/3303/0/5700','v':11.5},{'n':'/3/0/11/0','v':0},{'n':'/3/0/9','v':80}]";

    private final EventLoopGroup loops = NettyTransport.newEventLoops("test", 1);
    private final SetClock clock = new SetClock();
    private final List<AutoCloseable> opened = new ArrayList<>();
    private final List<PushedReading> pushed = new CopyOnWriteArrayList<>();
    private final Lwm2mLink link;
    private final DeviceRadio radio;

    OddDevicesTest() throws IOException {
        InetSocketAddress any = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        link = open(new Lwm2mLink(
                new Lwm2mLink.Settings(any, null, Duration.ofSeconds(10), Duration.ZERO), rows(KEY), clock));
        radio = open(new DeviceRadio(
                rows(KEY),
                new DeviceRadio.Settings(Duration.ofSeconds(60), any, "secret", TlsFiles.NONE),
                pushed::add,
                loops,
                clock));
        radio.readLwm2mThrough(link);
    }

    @AfterEach
    void stop() throws Exception {
        for (AutoCloseable one : opened.reversed()) {
            one.close();
        }
        loops.shutdownGracefully();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            lwm2m=1.1                 | </3/0>;ver=1.1, </3303>;ver="1.1",</3303/0>
            ep=quay&lwm2m=1.1&b=UQ    | </>;rt="oma.lwm2m";ct="60 110";title="a,b;c",</3/0>,
            ep=quay&lwm2m=1.1.1&lt=0  | </3/0>
            """)
    void aRegistrationThatLeavesNoDoubtIsTaken(String query, String links) throws Exception {
        ScriptedDevice device = device();
        assertThat(device.ask(device.post("rd", query, links)).getCode()).isEqualTo(CREATED);
        clock.advance(query.contains("lt=0") ? 100 * 86_400_000L : 9_000);

        assertThat(read(device, "a", VALUES)).isEqualTo(Reply.fresh(11.5));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            rd | ep=pier   | </3/0>                | endpoint name
            rd | lwm2m=2.0 | </3/0>                | version of LwM2M
            rd | lt=-1     | </3/0>                | lifetime
            rd | lwm2m=1.1 | /3/0                  | cannot be parsed
            rd | lwm2m=1.1 | </3>;rt="oma.lwm2m"   | alternate path
            bs | ep=quay   | ''                    | bootstrap
            rd | ep=quay   | </3/0>                | LwM2M 1.0 cannot read those
            """)
    void whatStandsInTheWayIsNamed(String path, String query, String links, String cause) throws Exception {
        ScriptedDevice device = device();
        device.ask(device.post(path, query, links));

        assertThat(radio.whyUnreached("a")).contains(cause).hasSizeLessThanOrEqualTo(200);
    }

    @Test
    void aHandshakeThatFailsIsNamed() throws Exception {
        greet("quay", KEY, CipherSuite.TLS_ECDHE_ECDSA_WITH_AES_128_CCM_8);
        await(() -> radio.whyUnreached("a").contains("cipher suite"));
        greet("Quay", KEY, CipherSuite.TLS_PSK_WITH_AES_128_CCM_8);
        await(() -> radio.whyUnreached("a").matches(".*not listed.*cipher suite that the gateway has"));
        greet("quay", "cd".repeat(16), CipherSuite.TLS_PSK_WITH_AES_128_CCM_8);
        await(() -> radio.whyUnreached("a").endsWith("has not finished it; check its key"));
    }

    @Test
    void longLinksComeInBlocksAndALateCopyOfOneChangesNothing() throws Exception {
        ScriptedDevice device = device();
        Request first = device.post("rd", "lwm2m=1.1&lt=60", "</lw>;rt=\"oma.lw");
        first.getOptions().setBlock1(0, true, 0);
        Request last = device.post("rd", "lwm2m=1.1&lt=60", "m2m\";ct=110");
        last.getOptions().setBlock1(0, false, 1);

        assertThat(device.ask(first).getCode()).isEqualTo(CONTINUE);
        String location = device.ask(last).getOptions().getLocationPathString();
        assertThat(device.ask(last).getOptions().getLocationPathString()).isEqualTo(location);
        clock.advance(50_000);
        assertThat(device.ask(device.post(location, "", "")).getCode()).isEqualTo(CHANGED);
        device.ask(last);
        clock.advance(50_000);

        CompletableFuture<Reply> reply = begin("a");
        Message request = device.take();
        assertThat(request.getOptions().getUriPathString()).isEqualTo("lw");
        device.reply(request, CONTENT, VALUES.replace("'/3", "'/lw/3"));
        assertThat(reply.join()).isEqualTo(Reply.fresh(11.5));
        clock.advance(10_001);
        assertThat(radio.whyUnreached("a")).contains("run out");
    }

    @Test
    void aReplyDoesNotLengthenASleepersWindow() throws Exception {
        ScriptedDevice device = registered("lwm2m=1.1&Q");
        clock.advance(7_000);
        assertThat(read(device, "a", VALUES)).isEqualTo(Reply.fresh(11.5));
        clock.advance(3_000);

        assertThat(begin("a").join()).isEqualTo(Reply.ASLEEP);
    }

    @Test
    void anAgeIsNotShortenedByASlowReplyAndBelongsToItsOwnSensor() throws Exception {
        ScriptedDevice device = registered("lwm2m=1.1");
        CompletableFuture<Reply> reply = begin("a");
        Message request = device.take();
        clock.advance(3_300);
        device.reply(request, CONTENT, VALUES.replace("11.5", "11.5,'t':-8"));

        assertThat(reply.join().withProblem("")).isEqualTo(Reply.aged(11.5, 8_000));
        assertThat(pushed).containsExactly(PushedReading.of("b", 80, SetClock.START_MILLIS));
    }

    @Test
    void aReplyThatIsNotUnderstoodPutsEverySensorInItInDoubt() throws Exception {
        ScriptedDevice device = registered("lwm2m=1.1");

        assertThat(read(device, "a", VALUES.replace("11.5", "11.5,'x_':1")))
                .isEqualTo(Reply.aged(Double.NaN, 0).withProblem("the reply has the unknown SenML label x_"));
        assertThat(pushed).containsExactly(PushedReading.unknown("b", SetClock.START_MILLIS));
    }

    @Test
    void noFailureEndsASensorsReadsAndTheSharedRequestComesBack() throws Exception {
        ScriptedDevice device = registered("lwm2m=1.1");
        CompletableFuture<Reply> reply = begin("a");
        device.send(
                new EmptyMessage(CoAP.Type.RST).setMID(device.take().getMID()).setToken(Token.EMPTY));
        assertThat(reply.join().problem()).contains("reset");
        reply = begin("a");
        device.reply(device.take(), CoAP.ResponseCode.NOT_FOUND, "");
        assertThat(reply.join().problem()).contains("4.04");

        for (int alone = 0; alone < 10; alone++) {
            assertThat(read(device, "a", "[{'n':'/3303/0/5700','v':3},{'n':'/3/0/11/0','v':0}]"))
                    .isEqualTo(Reply.fresh(3));
        }
        assertThat(pushed).isEmpty();
        assertThat(read(device, "a", VALUES)).isEqualTo(Reply.fresh(11.5));
        assertThat(pushed).hasSize(1);
    }

    @Test
    void theSecondFaultInARowChangesTheWay() throws Exception {
        ScriptedDevice device = registered("lwm2m=1.1");
        List<CoAP.Code> methods = new ArrayList<>();
        for (int read = 0; read < 3; read++) {
            CompletableFuture<Reply> reply = begin("b");
            Request request = (Request) device.take();
            methods.add(request.getCode());
            device.reply(request, CoAP.ResponseCode.INTERNAL_SERVER_ERROR, "");
            reply.join();
        }

        assertThat(methods).containsExactly(CoAP.Code.FETCH, CoAP.Code.FETCH, CoAP.Code.GET);
    }

    @Test
    void aDeviceKeepsOneConnectionHoweverOftenItShakesHands() throws Exception {
        ScriptedDevice device = registered("lwm2m=1.1");
        for (int wake = 0; wake < 5; wake++) {
            device = registered("lwm2m=1.1");
        }
        device.connector.forceResumeAllSessions();
        assertThat(device.ask(device.post("rd", "lwm2m=1.1", LINKS)).getCode()).isEqualTo(CREATED);

        await(() -> link.connections() == 1);
        assertThat(read(device, "a", VALUES)).isEqualTo(Reply.fresh(11.5));
        link.replaceDevices(rows("cd".repeat(16)));
        await(() -> link.connections() == 0);
    }

    @Test
    void aDeviceWithAConnectionIdIsReadAtItsNewAddress() throws Exception {
        ScriptedDevice device = device();
        String location =
                device.ask(device.post("rd", "lwm2m=1.1", LINKS)).getOptions().getLocationPathString();
        InetSocketAddress before = device.connector.getAddress();
        while (device.connector.getAddress().equals(before)) {
            device.connector.stop();
            device.connector.start();
        }

        assertThat(device.ask(device.post(location, "", "")).getCode()).isEqualTo(CHANGED);
        assertThat(read(device, "a", VALUES)).isEqualTo(Reply.fresh(11.5));
    }

    @Test
    void noDatagramEndsASession() throws Exception {
        ScriptedDevice device = registered("lwm2m=1.1");
        Random random = new Random(1);
        for (int round = 0; round < 3_000; round++) {
            Request sound =
                    device.post("rd", "ep=quay&lt=60&lwm2m=1.1&b=U", "</lw>;rt=\"oma.lwm2m\";ct=110,</lw/3>;ver=1.1");
            sound.getOptions().setBlock1(2, false, 0);
            byte[] bytes = new UdpDataSerializer().getByteArray(sound);
            for (int change = random.nextInt(3); change >= 0; change--) {
                bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
            }
            device.send(bytes);
            if (round % 20 == 19) {
                Request marker = device.post("nowhere", "", "");
                marker.setToken(new byte[] {1, 2, 3, 4, 5, 6, 7, 8});
                device.send(marker);
                for (Message next = device.take(); !next.getToken().equals(marker.getToken()); ) {
                    next = device.take();
                }
            }
        }

        assertThat(device.alerts.availablePermits()).isZero();
        assertThat(device.ask(device.post("rd", "lwm2m=1.1", LINKS)).getCode()).isEqualTo(CREATED);
        assertThat(read(device, "a", VALUES)).isEqualTo(Reply.fresh(11.5));
    }

    private static Map<String, Device> rows(String key) {
        URI url = URI.create("lwm2m://" + key + "@quay");
        return Map.of(
                "a", new Device(url, ReplyFormat.parse("/3303/0/5700", "", "/3/0/11/0", "0", true), List.of(), "quay"),
                "b", new Device(url, ReplyFormat.parse("/3/0/9", "", "", "", true), List.of(), "quay"));
    }

    /** Its one suite is the one that the library leaves out, and LwM2M requires. */
    private ScriptedDevice device() throws IOException {
        return open(new ScriptedDevice(link.address(), "quay", KEY, CipherSuite.TLS_PSK_WITH_AES_128_CBC_SHA256));
    }

    private ScriptedDevice registered(String query) throws Exception {
        ScriptedDevice device = device();
        assertThat(device.ask(device.post("rd", query, LINKS)).getCode()).isEqualTo(CREATED);
        return device;
    }

    private void greet(String identity, String key, CipherSuite suite) throws IOException {
        ScriptedDevice device = open(new ScriptedDevice(link.address(), identity, key, suite));
        device.send(device.post("rd", "", LINKS));
    }

    private Reply read(ScriptedDevice device, String sensor, String senml) throws InterruptedException {
        CompletableFuture<Reply> reply = begin(sensor);
        device.reply(device.take(), CONTENT, senml);
        return reply.join();
    }

    private CompletableFuture<Reply> begin(String sensor) {
        CompletableFuture<Reply> reply = new CompletableFuture<>();
        radio.transmit(sensor, 1, reply::complete);
        return reply;
    }

    private static void await(BooleanSupplier condition) throws InterruptedException {
        while (!condition.getAsBoolean()) {
            Thread.sleep(10);
        }
    }

    private <T extends AutoCloseable> T open(T thing) {
        opened.add(thing);
        return thing;
    }
}
