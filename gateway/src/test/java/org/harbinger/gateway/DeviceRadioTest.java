package org.harbinger.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.netty.channel.EventLoopGroup;
import java.io.BufferedReader;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.eclipse.californium.core.coap.CoAP;
import org.eclipse.californium.core.coap.MediaTypeRegistry;
import org.eclipse.californium.core.coap.Message;
import org.eclipse.californium.core.coap.Option;
import org.eclipse.californium.core.coap.OptionSet;
import org.eclipse.californium.core.coap.Response;
import org.eclipse.californium.core.coap.option.OpaqueOptionDefinition;
import org.eclipse.californium.core.network.serialization.UdpDataParser;
import org.eclipse.californium.core.network.serialization.UdpDataSerializer;
import org.harbinger.protocol.Radio.Reply;
import org.harbinger.protocol.wire.Result;
import org.harbinger.runtime.Clock;
import org.harbinger.runtime.NettyTransport;
import org.harbinger.runtime.RealHost;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Counts transmissions where they matter: at the device. The CoAP device is libcoap's example server. */
@Timeout(120)
class DeviceRadioTest {
    private final EventLoopGroup loops = NettyTransport.newEventLoops("test", 1);
    /** 2027-01-15T08:00:00.4Z. */
    private volatile LongSupplier wall = () -> 1_800_000_000_400L;

    private ReplyFormat format = ReplyFormat.ON_REQUEST;

    @TempDir
    Path folder;

    @AfterEach
    void stop() {
        loops.shutdownGracefully();
    }

    @Test
    void aCoapDeviceHearsOneRequestWhetherItAnswersOrNot() throws Exception {
        // It fails to send its fifth datagram.
        try (Libcoap device = new Libcoap(folder, "-l", "5")) {
            device.put("/bikes", "7");
            device.put("/long", "7" + " ".repeat(900));

            assertThat(read(device.url("/bikes"))).isEqualTo(Reply.fresh(7));
            assertThat(read(device.url("/missing"))).isEqualTo(Reply.unusable("the reply has the CoAP code 4.04"));
            // Waited for past CoAP's first retransmission, which would come after 2 to 3 s.
            assertThat(read(device.url("/bikes"))).isEqualTo(Reply.NONE);
            assertThat(read(device.url("/example_data")))
                    .as("an answer in several blocks")
                    .isEqualTo(Reply.unusable("the reply is one CoAP block of several"));
            assertThat(device.stop("c:GET")).hasSize(4);
        }
    }

    @Test
    void aCoapAnswerInABinaryFormatIsNotReadAsText() throws Exception {
        assertThat(readCoapByte('5', MediaTypeRegistry.TEXT_PLAIN)).isEqualTo(Reply.fresh(5));
        assertThat(readCoapByte('5', MediaTypeRegistry.APPLICATION_JSON)).isEqualTo(Reply.fresh(5));
        Reply binary = Reply.unusable("the reply's CoAP content format is neither text nor JSON");
        assertThat(readCoapByte('5', MediaTypeRegistry.APPLICATION_CBOR)).isEqualTo(binary);
        assertThat(readCoapByte('5', MediaTypeRegistry.APPLICATION_OCTET_STREAM))
                .isEqualTo(binary);
    }

    @Test
    void aCoapBlockIsAReadingOnlyIfItIsTheOnlyOne() throws Exception {
        Reply part = Reply.unusable("the reply is one CoAP block of several");
        assertThat(readCoapByte('5', options -> options.setBlock2(0, false, 0))).isEqualTo(Reply.fresh(5));
        assertThat(readCoapByte('5', options -> options.setBlock2(0, true, 0))).isEqualTo(part);
        assertThat(readCoapByte('5', options -> options.setBlock2(0, false, 3))).isEqualTo(part);
    }

    /** Odd numbers are critical. The library knows 9, OSCORE's, but the gateway does not act on it. */
    @Test
    void aCoapAnswerWithAnUnknownCriticalOptionIsNoReading() throws Exception {
        for (int number : new int[] {9, 31, 2_049, 65_001}) {
            assertThat(readCoapByte('5', options -> options.addOption(option(number))))
                    .isEqualTo(Reply.unusable("the reply has the unknown critical CoAP option " + number));
        }
        assertThat(readCoapByte('5', options -> options.addOption(option(65_000))))
                .isEqualTo(Reply.fresh(5));
    }

    @Test
    void onlyCoapContentIsAReading() throws Exception {
        for (String code : List.of("2.01", "2.02", "2.03", "2.04", "2.31")) {
            assertThat(readCoapByte('5', CoAP.ResponseCode.valueOfText(code), _ -> {}))
                    .isEqualTo(Reply.unusable("the reply has the CoAP code " + code));
        }
    }

    private static Option option(int number) {
        return new OpaqueOptionDefinition(number, "test").create(new byte[] {1});
    }

    private Reply readCoapByte(char payload, int format) throws Exception {
        return readCoapByte(payload, options -> options.setContentFormat(format));
    }

    private Reply readCoapByte(char payload, Consumer<OptionSet> options) throws Exception {
        return readCoapByte(payload, CoAP.ResponseCode.CONTENT, options);
    }

    private Reply readCoapByte(char payload, CoAP.ResponseCode code, Consumer<OptionSet> options) throws Exception {
        try (DatagramSocket device = new DatagramSocket(0, InetAddress.getLoopbackAddress())) {
            FutureTask<Reply> reply =
                    new FutureTask<>(() -> read("coap://127.0.0.1:" + device.getLocalPort() + "/bikes"));
            Thread.startVirtualThread(reply);
            DatagramPacket packet = new DatagramPacket(new byte[256], 256);
            device.setSoTimeout(30_000);
            device.receive(packet);
            Message request = new UdpDataParser().parseMessage(Arrays.copyOf(packet.getData(), packet.getLength()));
            Response response = new Response(code);
            response.setType(CoAP.Type.NON).setMID(1).setToken(request.getToken());
            options.accept(response.setPayload(new byte[] {(byte) payload}).getOptions());
            packet.setData(new UdpDataSerializer().getByteArray(response));
            device.send(packet);
            return reply.get();
        }
    }

    @Test
    void anHttpDeviceHearsOneRequestEvenIfItHangsUpOrRedirects() throws IOException {
        wall = () -> 0; // The server dates its answers by the real clock, which must not seem behind.
        List<String> heard = new CopyOnWriteArrayList<>();
        HttpServer device = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        device.createContext("/", exchange -> {
            String path = exchange.getRequestURI().getPath();
            heard.add(path);
            exchange.getResponseHeaders().add(path.equals("/cached") ? "Age" : "Location", "60");
            if (!path.equals("/hang-up")) {
                exchange.sendResponseHeaders(path.equals("/moved") ? 302 : 200, 1);
                exchange.getResponseBody().write('7');
            }
            exchange.close();
        });
        device.start();
        String base = "http://127.0.0.1:" + device.getAddress().getPort();
        try {
            assertThat(read(base + "/bikes")).isEqualTo(Reply.fresh(7));
            assertThat(read(base + "/cached")).isEqualTo(stored(60_000));
            assertThat(read(base + "/hang-up")).isEqualTo(Reply.NONE);
            assertThat(read(base + "/moved")).isEqualTo(Reply.unusable("the reply has the HTTP status 302"));
        } finally {
            device.stop(0);
        }
        assertThat(heard).containsExactly("/bikes", "/cached", "/hang-up", "/moved");
    }

    /** RFC 9112 lets a bare LF end a header line, but not the size of a chunk. */
    @Test
    void chunksWithBareLineFeedsAreNoReadingAndTheCauseIsNamed() throws Exception {
        assertThat(readHttpBytes("HTTP/1.1 200 OK\nTransfer-Encoding: chunked\n\n1\n7\n0\n\n", false))
                .isEqualTo(Reply.unusable("the reply is not valid HTTP"));
    }

    @Test
    void anAgeCountsInATrailerToo() throws Exception {
        String chunks = "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n1\r\n7\r\n0\r\n";
        assertThat(readHttpBytes(chunks + "\r\n", false)).isEqualTo(Reply.fresh(7));
        assertThat(readHttpBytes(chunks + "Age: 60\r\n\r\n", false)).isEqualTo(stored(60_000));
    }

    @Test
    void anHttpAnswerMayEndWithItsConnectionOrFollowAnInterimOne() throws Exception {
        assertThat(readHttpBytes("HTTP/1.0 200 OK\r\n\r\n125", false)).isEqualTo(Reply.fresh(125));
        assertThat(readHttpBytes("HTTP/1.1 200 OK\r\nConnection: close\r\n\r\n125\r\n", false))
                .isEqualTo(Reply.fresh(125));
        assertThat(readHttpBytes(
                        "HTTP/1.1 103 Early Hints\r\n\r\nHTTP/1.1 200 OK\r\nContent-Length: 1\r\n\r\n7", false))
                .isEqualTo(Reply.fresh(7));
    }

    @Test
    void anHttpAnswerThatItsHeadersDateEarlierVerifiesNothing() throws Exception {
        for (String name : List.of("Date", "Last-Modified")) {
            assertThat(readHttpBytes(answerWith(name + ": Fri, 15 Jan 2027 07:50:00 GMT"), false))
                    .isEqualTo(stored(600_400));
            assertThat(readHttpBytes(answerWith(name + ": yesterday"), false).result())
                    .isEqualTo(Result.RESULT_STALE_READING);
        }
        assertThat(readHttpBytes(answerWith("Date: Fri, 15 Jan 2027 08:00:00 GMT"), false))
                .isEqualTo(Reply.fresh(7));
        String clockAhead = "Date: Fri, 15 Jan 2027 09:00:00 GMT\r\nLast-Modified: Fri, 15 Jan 2027 08:50:00 GMT";
        assertThat(readHttpBytes(answerWith(clockAhead), false)).isEqualTo(stored(600_000));
    }

    @Test
    void aTimeThatLooksLikeNowVerifiesOnlyIfTheDeviceIsDeclaredToMeasureOnRequest() throws Exception {
        String answer = "HTTP/1.1 200 OK\r\nDate: Fri, 15 Jan 2027 %s GMT\r\n\r\n{\"value\": 7%s}";
        String time = ", \"time\": 1800000000400";

        assertThat(readHttpBytes(answer.formatted("08:00:20", ""), false)).isEqualTo(Reply.fresh(7));
        assertThat(readHttpBytes(answer.formatted("08:00:00", time), false)).isEqualTo(Reply.fresh(7));
        format = ReplyFormat.UNDECLARED;
        Reply unverified = Reply.aged(7, 0).withProblem(DeviceRadio.UNDECLARED);
        assertThat(readHttpBytes(answer.formatted("08:00:20", time), false)).isEqualTo(unverified);
        assertThat(readHttpBytes(answer.formatted("08:00:00", time), false)).isEqualTo(unverified);
    }

    @Test
    void aNumberThatItsHeadersCutShortIsNoReading() throws Exception {
        String head = "HTTP/1.1 200 OK\r\nContent-Length: 1\r\n";
        for (String rest : List.of("\r\n71", "\r\n7.5", "Content-Range: bytes 0-0/2\r\n\r\n7")) {
            assertThat(readHttpBytes(head + rest, false).problem()).as(rest).contains("Content-");
        }
        for (String rest : List.of(
                "\r\n7",
                "\r\n7\r\n",
                "\r\n7\0",
                "Content-Range: bytes 0-0/1\r\n\r\n7",
                "Content-Range: 0-0/*\r\n\r\n7")) {
            assertThat(readHttpBytes(head + rest, false)).as(rest).isEqualTo(Reply.fresh(7));
        }
    }

    @Test
    void aChunkedNumberMayEndTwice() throws Exception {
        String reply = "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n1\r\n7\r\n0\r\n\r\n0\r\n\r\n";

        assertThat(readHttpBytes(reply, false)).isEqualTo(Reply.fresh(7));
    }

    @Test
    void aRowWithAnothersUrlIsNotCalledUnlisted() throws IOException {
        URI url = URI.create("http://127.0.0.1/bikes");
        try (DeviceRadio radio = radio(Map.of("a", url, "b", url), Duration.ofSeconds(4))) {
            assertThat(radio.whyUnreached("b")).contains("url");
            assertThat(radio.whyUnreached("c")).isEmpty();
        }
    }

    @Test
    void aLongHttpAnswerIsReadUpToItsLimit() throws Exception {
        String head = "HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n";
        assertThat(readHttpBytes(head.formatted(65_536) + "7" + " ".repeat(65_535), false))
                .isEqualTo(Reply.fresh(7));
        assertThat(readHttpBytes(head.formatted(65_537) + "7", false))
                .isEqualTo(Reply.unusable("the reply has over 65536 bytes"));
    }

    @Test
    void anUndeclaredDeviceVerifiesNothingAndIsNamed() throws Exception {
        format = ReplyFormat.UNDECLARED;
        Reply named = Reply.aged(7, 0).withProblem(DeviceRadio.UNDECLARED);

        assertThat(readHttpBytes(answerWith("Server: nginx"), false)).isEqualTo(named);
        assertThat(readCoapByte('7', MediaTypeRegistry.TEXT_PLAIN)).isEqualTo(named);
        Device declared = new Device(URI.create("http://a"), ReplyFormat.ON_REQUEST);
        assertThat(new Devices(Map.of("a", declared)).undeclaredWarning()).isEmpty();
        assertThat(new Devices(Map.of("a", declared, "b", new Device(URI.create("http://b"), format)))
                        .undeclaredWarning())
                .hasValueSatisfying(text -> assertThat(text).contains("measures_on_request", ": b. "));
    }

    private static Reply stored(long ageMillis) {
        return Reply.aged(7, ageMillis).withProblem(DeviceRadio.STORED);
    }

    @Test
    void anHttpAnswerThatACacheOwnsUpToVerifiesNothing() throws Exception {
        for (String header : List.of(
                "Warning: 110 - \"Response is Stale\"",
                "Warning: 214 a \"Transformed\", 111 a \"Revalidation Failed\"",
                "X-Cache: Hit from cloudfront",
                "X-Cache: TCP_MEM_HIT",
                "X-Cache-Status: STALE",
                "X-Cached: HIT",
                "X-Cache-Hits: 0, 3",
                "Cache-Status: edge; hit=?1",
                "Cache-Status: edge; fwd=stale; fwd-status=503",
                "X-Cache: hit-front",
                "X-Cache: MISS from edge HIT from parent",
                "X-Cache-Hit: true",
                "X-Cache-Remote: TCP_HIT from parent",
                "X-Cache: PRIVATE_HIT",
                "X-Arduino-Cache: 1",
                "X-Cache: MISS, HIT-STALE",
                "X-Cache: TCP_REFRESH_FAIL_OLD",
                "Cache-Status: edge; hit")) {
            for (ReplyFormat declared : List.of(ReplyFormat.UNDECLARED, ReplyFormat.ON_REQUEST)) {
                format = declared;
                Reply reply = readHttpBytes(answerWith(header), false);
                assertThat(reply.ageMillis().orElse(0)).as(header).isGreaterThan(3_600_000);
                assertThat(reply.result()).as(header).isEqualTo(Result.RESULT_STALE_READING);
            }
        }
        assertThat(readHttpBytes(answerWith("Warning: 110 - \"Stale\"\r\nAge: 60"), false))
                .isEqualTo(stored(60_000));
        for (String header : List.of(
                "Warning: 299 - \"Deprecated, 110 days left\"",
                "X-Cache: MISS from hit.example",
                "X-Cache-Hits: 0",
                "X-Cache: TCP_REFRESH_MISS/200",
                "X-Cache: PRIVATE_NOSTORE",
                "CF-Cache-Status: NONE/UNKNOWN",
                "X-Cache-Status: disabled",
                "X-Cache: Not cached",
                "X-No-Cache: 1",
                "Cache-Status: edge; fwd=stale",
                "Cache-Control: max-age=0, stale-if-error=60")) {
            assertThat(readHttpBytes(answerWith(header), false)).as(header).isEqualTo(Reply.fresh(7));
        }
    }

    private static String answerWith(String headers) {
        return "HTTP/1.1 200 OK\r\n" + headers + "\r\nContent-Length: 1\r\n\r\n7";
    }

    @Test
    void aUrlUnderSeveralIdsIsReadUnderOnlyOne() throws IOException {
        Map<String, URI> devices = Map.of(
                "a",
                URI.create("http://dock.test/bikes"),
                "b",
                URI.create("http://dock.test/bikes"),
                "c",
                URI.create("https://DOCK.test:443/./%62ikes#now"),
                "d",
                URI.create("http://dock.test/bikes?bay=2&row=1"),
                "e",
                URI.create("http://dock.test./bikes/?row=1&bay=2"));
        try (DeviceRadio radio = radio(devices, Duration.ofSeconds(4))) {
            assertThat(devices.keySet()).filteredOn(radio::reaches).containsExactlyInAnyOrder("a", "d");
        }
    }

    /** Netty throws the same when the process has no descriptor left. */
    @Test
    void aRequestThatThrowsStillEnds() throws Exception {
        try (ServerSocket device = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                DeviceRadio radio = radio(
                        Map.of("s", URI.create("http://127.0.0.1:" + device.getLocalPort())), Duration.ofSeconds(4))) {
            wall = () -> {
                throw new IllegalStateException("no channel");
            };

            assertThat(read(radio)).isEqualTo(Reply.NONE);
        }
    }

    @Test
    void anHttpAnswerThatIsCutShortIsNoReading() throws Exception {
        assertThat(readHttpBytes("HTTP/1.0 200 OK\r\n\r\n12", true)).isEqualTo(Reply.NONE);
        assertThat(readHttpBytes("HTTP/1.1 200 OK\r\nContent-Length: 3\r\n\r\n12", false))
                .isEqualTo(Reply.NONE);
        assertThat(readHttpBytes("HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n2\r\n12\r\n", false))
                .isEqualTo(Reply.NONE);
    }

    /** The device's window is too small for the request, so its end is still with the gateway's TCP at the timeout. */
    @Test
    void anHttpRequestCannotReachADeviceAfterItWasReportedUnanswered() throws Exception {
        try (ServerSocket device = new ServerSocket()) {
            device.setReceiveBufferSize(1024);
            device.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
            String url = "http://127.0.0.1:" + device.getLocalPort() + "/" + "x".repeat(10_000);
            assertThat(read(url, Duration.ofSeconds(1))).isEqualTo(Reply.NONE);

            device.setSoTimeout(30_000);
            ByteArrayOutputStream heard = new ByteArrayOutputStream();
            try (Socket socket = device.accept()) {
                assertThatThrownBy(() -> socket.getInputStream().transferTo(heard))
                        .isInstanceOf(SocketException.class);
            }
            assertThat(heard.toString(StandardCharsets.US_ASCII)).doesNotContain("HTTP/1.1");
        }
    }

    @Test
    void aStoredSampleIsNoYoungerForAStepBackOfTheGatewaysClock() throws Exception {
        format = ReplyFormat.UNDECLARED;
        long sampledMillis = wall.getAsLong() - 60_000;
        String body = "{\"value\": 7, \"time\": " + sampledMillis + "}";

        Reply reply = readHttpBytes(
                "HTTP/1.1 200 OK\r\nContent-Length: " + body.length() + "\r\n\r\n" + body,
                false,
                _ -> wall = () -> sampledMillis);

        assertThat(reply).isEqualTo(Reply.aged(7, 60_000).withProblem(DeviceRadio.UNDECLARED));
    }

    @Test
    void aStoredSampleIsNoYoungerForAClockThatWasBehindFromTheStart() throws Exception {
        format = ReplyFormat.UNDECLARED;
        long sampledMillis = wall.getAsLong();
        String body = "{\"value\": 7, \"time\": " + sampledMillis + "}";

        Reply reply = readHttpBytes(
                "HTTP/1.1 200 OK\r\nContent-Length: " + body.length() + "\r\n\r\n" + body,
                false,
                radio -> radio.noteServersTime(sampledMillis + 60_000));

        assertThat(reply).isEqualTo(Reply.aged(7, 60_000).withProblem(DeviceRadio.UNDECLARED));
    }

    @ParameterizedTest
    @ValueSource(strings = {"coap", "http"})
    void aNameIsLookedUpBeforeTheTransmissionAndNotInIt(String scheme) throws Exception {
        CompletableFuture<InetAddress> nameServer = new CompletableFuture<>();
        AtomicInteger lookups = new AtomicInteger();
        Addresses addresses = new Addresses(_ -> {
            lookups.incrementAndGet();
            return nameServer.join();
        });
        InetAddress here = InetAddress.getByName("127.0.0.2");
        try (ServerSocket http = new ServerSocket(0, 1, here);
                DatagramSocket coap = new DatagramSocket(0, here)) {
            URI url = URI.create(
                    scheme + "://localhost:" + (scheme.equals("http") ? http.getLocalPort() : coap.getLocalPort()));
            try (DeviceRadio radio = new DeviceRadio(
                    Map.of("s", new Device(url, format)),
                    new DeviceRadio.Settings(Duration.ofSeconds(30), new InetSocketAddress(0), "secret", TlsFiles.NONE),
                    _ -> {},
                    loops,
                    RealHost.CLOCK,
                    addresses)) {
                List<CompletableFuture<?>> prepared = List.of(radio.prepare("s"), radio.prepare("s"));
                assertThat(prepared).noneMatch(CompletableFuture::isDone);
                nameServer.complete(here);
                prepared.forEach(CompletableFuture::join);

                radio.transmit("s", 1, _ -> {});

                http.setSoTimeout(30_000);
                coap.setSoTimeout(30_000);
                if (scheme.equals("http")) {
                    http.accept().close();
                } else {
                    DatagramPacket request = new DatagramPacket(new byte[100], 100);
                    coap.receive(request);
                    assertThat(new String(request.getData(), StandardCharsets.ISO_8859_1))
                            .contains("localhost");
                }
                assertThat(lookups).hasValue(1);
            }
        }
    }

    @Test
    void anHttpAnswerMayEndItsLinesWithLineFeedsAlone() throws Exception {
        assertThat(readHttpBytes("HTTP/1.1 200 OK\nContent-Length: 1\n\n7", false))
                .isEqualTo(Reply.fresh(7));
        assertThat(readHttpBytes("HTTP/1.0 200 OK\r\nAge: 60\n\n7", false)).isEqualTo(stored(60_000));
    }

    @ParameterizedTest
    @CsvSource({"reader:a+b%40%C3%A9, reader:a+b@é", "token, token:"})
    void aLoginGoesInTheAuthorizationHeaderAndAHostMayHaveAnUnderscore(String login, String sent) throws Exception {
        try (ServerSocket device = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                DeviceRadio radio = radioOnLoopback("http://" + login + "@dock_7:" + device.getLocalPort() + "/a?b")) {
            radio.transmit("s", 1, _ -> {});

            device.setSoTimeout(30_000);
            try (Socket socket = device.accept()) {
                var request =
                        new BufferedReader(new InputStreamReader(socket.getInputStream(), StandardCharsets.US_ASCII));
                assertThat(request.lines().takeWhile(line -> !line.isEmpty()))
                        .contains(
                                "GET /a?b HTTP/1.1",
                                "host: dock_7:" + device.getLocalPort(),
                                "authorization: Basic "
                                        + Base64.getEncoder().encodeToString(sent.getBytes(StandardCharsets.UTF_8)));
            }
        }
    }

    @Test
    void aCoapHostMayHaveAnUnderscore() throws Exception {
        try (DatagramSocket device = new DatagramSocket(0, InetAddress.getLoopbackAddress());
                DeviceRadio radio = radioOnLoopback("coap://Dock_7:" + device.getLocalPort() + "/a/b?c")) {
            radio.transmit("s", 1, _ -> {});

            DatagramPacket packet = new DatagramPacket(new byte[256], 256);
            device.setSoTimeout(30_000);
            device.receive(packet);
            OptionSet options = new UdpDataParser()
                    .parseMessage(Arrays.copyOf(packet.getData(), packet.getLength()))
                    .getOptions();
            assertThat(options.getUriHost()).isEqualTo("dock_7");
            assertThat(options.getUriString()).isEqualTo("/a/b?c");
            assertThat(options.hasUriPort()).isFalse();
        }
    }

    @ParameterizedTest
    @CsvSource({
        "coap://user:sesame@dock/a, CoAP cannot send",
        "https://user:sesame@dock_7/a, underscore",
        "http://user:sesame@x@dock/a, percent-encoded",
        "http://user:sesame/x@dock/a, percent-encoded",
        "http://user:sesame@dock:65536/a, port"
    })
    void aUrlThatCannotWorkIsRefusedWithoutItsPassword(String url, String cause) {
        assertThatThrownBy(() -> new Device(URI.create(url), format))
                .hasMessageContaining(cause)
                .hasMessageNotContaining("sesame");
    }

    private DeviceRadio radioOnLoopback(String url) throws IOException {
        return new DeviceRadio(
                Map.of("s", new Device(URI.create(url), format)),
                new DeviceRadio.Settings(Duration.ofSeconds(30), new InetSocketAddress(0), "secret", TlsFiles.NONE),
                _ -> {},
                loops,
                RealHost.CLOCK,
                new Addresses(_ -> InetAddress.getLoopbackAddress()));
    }

    private Reply readHttpBytes(String answer, boolean thenReset) throws Exception {
        return readHttpBytes(answer, thenReset, _ -> {});
    }

    private Reply readHttpBytes(String answer, boolean thenReset, Consumer<DeviceRadio> afterStart) throws Exception {
        try (ServerSocket device = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                DeviceRadio radio = radio(
                        Map.of("s", URI.create("http://127.0.0.1:" + device.getLocalPort())), Duration.ofSeconds(4))) {
            afterStart.accept(radio);
            FutureTask<Reply> reply = new FutureTask<>(() -> read(radio));
            Thread.startVirtualThread(reply);
            device.setSoTimeout(30_000);
            try (Socket socket = device.accept()) {
                var request =
                        new BufferedReader(new InputStreamReader(socket.getInputStream(), StandardCharsets.US_ASCII));
                assertThat(request.lines().takeWhile(line -> !line.isEmpty())).contains("GET / HTTP/1.1");
                socket.getOutputStream().write(answer.getBytes(StandardCharsets.US_ASCII));
                socket.setSoLinger(thenReset, 0);
            }
            return reply.get();
        }
    }

    private Reply read(String url) throws IOException {
        return read(url, Duration.ofSeconds(4));
    }

    private Reply read(String url, Duration patience) throws IOException {
        try (DeviceRadio radio = radio(Map.of("s", URI.create(url)), patience)) {
            return read(radio);
        }
    }

    private static Reply read(DeviceRadio radio) {
        CompletableFuture<Reply> reply = new CompletableFuture<>();
        radio.transmit("s", 1, reply::complete);
        return reply.orTimeout(30, TimeUnit.SECONDS).join();
    }

    private DeviceRadio radio(Map<String, URI> urls, Duration patience) throws IOException {
        Map<String, Device> devices = new HashMap<>();
        urls.forEach((id, url) -> devices.put(id, new Device(url, format)));
        return new DeviceRadio(
                devices,
                new DeviceRadio.Settings(patience, new InetSocketAddress(0), "secret", TlsFiles.NONE),
                _ -> {},
                loops,
                new Clock() {
                    @Override
                    public long monotonicNanos() {
                        return 0;
                    }

                    @Override
                    public long wallMillis() {
                        return wall.getAsLong();
                    }
                });
    }
}
