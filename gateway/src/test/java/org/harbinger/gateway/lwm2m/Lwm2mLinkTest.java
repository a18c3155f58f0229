package org.harbinger.gateway.lwm2m;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import org.eclipse.leshan.core.request.ContentFormat;
import org.harbinger.api.PushedReading;
import org.harbinger.gateway.Device;
import org.harbinger.gateway.DeviceRadio;
import org.harbinger.gateway.ReplyFormat;
import org.harbinger.gateway.SetClock;
import org.harbinger.gateway.TlsFiles;
import org.harbinger.gateway.lwm2m.LeshanDevice.Trait;
import org.harbinger.protocol.Radio.Reply;
import org.harbinger.protocol.wire.Result;
import org.harbinger.runtime.NettyTransport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Reads Leshan's own client over DTLS, and counts the contacts at the device. */
@Timeout(120)
class Lwm2mLinkTest {
    private static final String KEY = "000102030405060708090a0b0c0d0e0f";
    private static final String OTHER_KEY = "ff".repeat(16);
    private static final String ENDPOINT = "urn:imei:Quay";
    private static final String URL = "lwm2m://" + KEY + "@" + ENDPOINT;

    private final EventLoopGroup loops = NettyTransport.newEventLoops("test", 1);
    private final List<AutoCloseable> opened = new ArrayList<>();
    private final List<PushedReading> pushed = new CopyOnWriteArrayList<>();
    private final BlockingQueue<String> wakeUps = new LinkedBlockingQueue<>();
    private final SetClock clock = new SetClock();
    private Duration patience = Duration.ofSeconds(30);
    private Duration gathering = Duration.ZERO;
    private Duration awake = Duration.ofHours(1);
    private Path models;
    private Lwm2mLink link;
    private DeviceRadio radio;

    @AfterEach
    void stop() throws Exception {
        for (AutoCloseable one : opened.reversed()) {
            one.close();
        }
        loops.shutdownGracefully();
    }

    @Test
    void aDeviceIsReadOnceItHasRegistered() throws Exception {
        start(Map.of("a", row("/30000/0/1")));
        assertThat(radio.reaches("a")).isFalse();
        assertThat(radio.whyUnreached("a")).contains("has not registered");
        assertThat(read("a").join().result()).isEqualTo(Result.RESULT_UNKNOWN_SENSOR);

        LeshanDevice device = registered();

        assertThat(radio.reaches("a")).isTrue();
        assertThat(read("a").join()).isEqualTo(Reply.fresh(11.5));
        assertThat(device.contacts).containsExactly("GET /30000/0/1");
    }

    @Test
    void twoWantedSensorsShareOneContactAndBothAreFresh() throws Exception {
        gathering = Duration.ofMinutes(1);
        start(Map.of("a", row("/30000/1/1"), "b", row("/3/0/2")));
        LeshanDevice device = registered();

        CompletableFuture<Reply> first = read("a");
        assertThat(read("b").join()).isEqualTo(Reply.fresh(42));

        assertThat(first.join()).isEqualTo(Reply.fresh(12.5));
        assertThat(device.contacts).containsExactly("FETCH /");
    }

    @Test
    void aReadThatComesAfterTheRequestHasLeftMakesItsOwn() throws Exception {
        patience = Duration.ofSeconds(5);
        start(Map.of("a", row("/30000/0/1"), "b", row("/30000/1/1")));
        LeshanDevice device = registered();
        device.losesRequests = true;
        CompletableFuture<Reply> first = read("a");
        device.losses.acquire();
        device.losesRequests = false;

        assertThat(read("b").join()).isEqualTo(Reply.fresh(12.5));

        assertThat(pushed).containsExactly(PushedReading.of("a", 11.5, SetClock.START_MILLIS));
        // The library would have sent the lost request again after 2 to 3 s, and had its answer.
        assertThat(first.join()).isEqualTo(Reply.NONE);
        assertThat(device.contacts).hasSize(2);
    }

    @Test
    void aDeviceThatRefusesAWayIsAskedInTheNext() throws Exception {
        start(Map.of("a", row("/30000/0/1"), "b", row("/30000/1/1")));
        LeshanDevice device = registered();
        device.knowsComposite = false;

        assertThat(read("a").join().problem()).contains("4.04");
        assertThat(read("a").join()).isEqualTo(Reply.fresh(11.5));
        device.remark = "x".repeat(2_000);
        assertThat(read("a").join().problem()).contains("one CoAP block of several");
        assertThat(read("b").join()).isEqualTo(Reply.fresh(12.5));

        assertThat(device.contacts).containsExactly("FETCH /", "GET /30000", "GET /30000", "GET /30000/1/1");
    }

    @Test
    void aStoredValueIsDatedByItsResourceAndAFaultIsHeeded() throws Exception {
        start(Map.of("a", stored(0), "b", stored(1)));
        LeshanDevice device = registered();
        device.measured = Instant.ofEpochMilli(SetClock.START_MILLIS - 60_000);

        assertThat(read("a").join().withProblem("")).isEqualTo(Reply.aged(11.5, 60_000));
        assertThat(read("b").join().result()).isEqualTo(Result.RESULT_OUT_OF_SERVICE);
    }

    @Test
    void aValueOfUnknownTypeIsNotGuessed() throws Exception {
        start(Map.of("a", row("/30000/0/1")));
        registered(Trait.ONLY_TLV);

        assertThat(read("a").join()).satisfies(reply -> {
            assertThat(reply.withProblem("")).isEqualTo(Reply.aged(Double.NaN, 0));
            assertThat(reply.problem()).contains("--lwm2m-models");
        });
    }

    @Test
    void aModelGivesTheType() throws Exception {
        models = Path.of(getClass().getResource("level.xml").toURI()).getParent();
        start(Map.of("a", row("/30000/0/1")));
        registered(Trait.ONLY_TLV);

        assertThat(read("a").join()).isEqualTo(Reply.fresh(11.5));
    }

    @Test
    void aDeviceCannotRegisterUnderAnothersName() throws Exception {
        start(Map.of("a", row("/30000/0/1"), "b", row("lwm2m://other:" + OTHER_KEY + "@second", "/30000/0/1")));

        open(new LeshanDevice(link.address(), ENDPOINT, "other", OTHER_KEY))
                .refusals
                .acquire();

        assertThat(radio.reaches("a")).isFalse();
    }

    @Test
    void aChangedKeyEndsTheRegistrationAndAnotherChangeDoesNot() throws Exception {
        start(Map.of("a", row("/30000/0/1")));
        LeshanDevice device = registered();

        replace(Map.of("a", row("/30000/1/1")));
        assertThat(read("a").join()).isEqualTo(Reply.fresh(12.5));
        replace(Map.of("a", row(URL.replace(KEY, OTHER_KEY), "/30000/1/1")));

        assertThat(radio.reaches("a")).isFalse();
        assertThat(device.contacts).hasSize(1);
    }

    @Test
    void aSendIsNotAcknowledged() throws Exception {
        start(Map.of("a", row("/30000/0/1")));
        LeshanDevice device = registered();
        var server = device.client.getRegisteredServers().values().iterator().next();

        assertThat(device.client
                        .getSendService()
                        .sendData(server, ContentFormat.SENML_CBOR, List.of("/30000/0/1"), 30_000)
                        .isFailure())
                .isTrue();
    }

    @Test
    void aSleepingDeviceIsNotContacted() throws Exception {
        awake = Duration.ofMillis(1);
        start(Map.of("a", row("/30000/0/1")));
        LeshanDevice device = registered(Trait.QUEUE_MODE);
        clock.advance(1);

        assertThat(radio.reaches("a")).isTrue();
        assertThat(read("a").join()).isEqualTo(Reply.ASLEEP);
        assertThat(device.contacts).isEmpty();
    }

    @Test
    void aDeviceThatMissesAReadIsLeftAloneUntilItWakesAndEachOfItsSensorsIsThenReported() throws Exception {
        patience = Duration.ofSeconds(4);
        start(Map.of("a", row("/30000/0/1"), "b", row("/30000/1/1")));
        LeshanDevice device = registered(Trait.QUEUE_MODE);
        assertThat(wakeUps.take()).isEqualTo("b for 3600000");
        device.losesRequests = true;
        assertThat(read("a").join()).isEqualTo(Reply.NONE);
        assertThat(read("a").join()).isEqualTo(Reply.ASLEEP);

        device.losesRequests = false;
        device.client.triggerRegistrationUpdate();

        assertThat(List.of(wakeUps.take(), wakeUps.take())).containsExactly("a for 3600000", "b for 3600000");
        assertThat(read("a").join()).isEqualTo(Reply.fresh(11.5));
        assertThat(device.contacts).hasSize(2);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            lwm2m://second                                              | /3/0/9       | must be like
            lwm2m://secret@second                                       | /3/0/9       | 16 to 64 bytes
            lwm2m://ffffffffffffffffffffffffffffffff@second/3/0/9       | /3/0/9       | with the resource in value_path
            lwm2m://ffffffffffffffffffffffffffffffff@second             | /3/0         | must name an LwM2M resource
            lwm2m://ffffffffffffffffffffffffffffffff@second             | /3/0/70000   | must name an LwM2M resource
            lwm2m://ffffffffffffffffffffffffffffffff@urn:imei:Quay      | /3/0/9       | another key
            lwm2m://urn:imei:Quay:ffffffffffffffffffffffffffffffff@next | /3/0/9       | identity of another
            """)
    void aWrongRowIsNamedWithoutItsKey(String url, String path, String cause) {
        assertThatThrownBy(() -> ListedDevice.allIn(Map.of("a", row("/3/0/9"), "b", row(url, path))))
                .hasMessageContaining(cause)
                .hasMessageNotContainingAny("ffff", "secret");
    }

    private void start(Map<String, Device> rows) throws IOException {
        InetSocketAddress any = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        link = open(new Lwm2mLink(new Lwm2mLink.Settings(any, models, awake, gathering), rows, clock));
        radio = open(new DeviceRadio(
                rows, new DeviceRadio.Settings(patience, any, "secret", TlsFiles.NONE), pushed::add, loops, clock));
        radio.readLwm2mThrough(link);
        radio.listen((sensor, millis) -> wakeUps.add(sensor + " for " + millis));
    }

    private void replace(Map<String, Device> rows) {
        link.replaceDevices(rows);
        radio.replaceDevices(rows);
    }

    private LeshanDevice registered(Trait... traits) throws Exception {
        LeshanDevice device = open(new LeshanDevice(link.address(), ENDPOINT, ENDPOINT, KEY, traits));
        device.registrations.acquire();
        assertThat(wakeUps.take()).startsWith("a for ");
        return device;
    }

    private <T extends AutoCloseable> T open(T thing) {
        opened.add(thing);
        return thing;
    }

    private CompletableFuture<Reply> read(String sensor) {
        CompletableFuture<Reply> reply = new CompletableFuture<>();
        radio.transmit(sensor, 1, reply::complete);
        return reply;
    }

    private static Device row(String valuePath) {
        return row(URL, valuePath);
    }

    private static Device row(String url, String valuePath) {
        return new Device(URI.create(url), ReplyFormat.parse(valuePath, "", "", "", true), List.of(), "quay");
    }

    private static Device stored(int instance) {
        String at = "/30000/" + instance;
        return new Device(
                URI.create(URL), ReplyFormat.parse(at + "/1", at + "/2", at + "/3", "", false), List.of(), "quay");
    }
}
