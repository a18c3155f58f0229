package org.harbinger.server.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.harbinger.server.http.RawHttp2.DATA;
import static org.harbinger.server.http.RawHttp2.RESET;

import io.netty.handler.codec.http2.Http2Flags;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.harbinger.api.Answer;
import org.harbinger.api.Attributes;
import org.harbinger.api.Label;
import org.harbinger.api.Rows;
import org.harbinger.runtime.Clock;
import org.harbinger.runtime.Credentials;
import org.harbinger.runtime.HostPort;
import org.harbinger.runtime.RealHost;
import org.harbinger.runtime.Role;
import org.harbinger.server.routes.SearchRoute;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Half of an answer's verifications run out, one after another. The server's clock moves only as the reader reads, at 4 MB a second. */
@Timeout(60)
class SteadyReaderTest implements Clock {
    private static final long NANOS_A_BYTE = 250;
    private static final long EXPIRY_GAP_NANOS = 200_000;
    private static final long HOUR_NANOS = 3_600_000_000_000L;

    private volatile long nowNanos;

    @ParameterizedTest
    @CsvSource({"false, 0", "false, 4000", "true, 0", "true, 4000"})
    void itGetsItsWholeAnswerWithTheVerificationsThatLast(boolean http2, int predicted, @TempDir Path folder)
            throws IOException {
        Credentials.create(folder);
        SearchRoute search = new SearchRoute(
                (_, _, _) -> CompletableFuture.completedFuture(answer(predicted)), _ -> List.of(), this);
        try (RealHost host = RealHost.startWithoutDisk(1, Credentials.load(folder, Role.SERVER));
                HttpFront front = new HttpFront(host, List.of(search.route()), (_, _) -> "", (_, _, _) -> {});
                Socket socket = new Socket()) {
            socket.setReceiveBufferSize(64 << 10);
            socket.connect(new InetSocketAddress(
                    InetAddress.getLoopbackAddress(), front.listen(HostPort.parse("127.0.0.1:0"), null)));

            String text =
                    http2 ? readHttp2(socket, "/v1/search?kind=k&gte=5") : readHttp1(socket, "/v1/search?kind=k&gte=5");

            assertThat(text.substring(text.length() - 1_000))
                    .contains("in_scope")
                    .containsPattern("verified.match\":[23]\\d{3}\\b");
        }
    }

    private String readHttp1(Socket socket, String target) throws IOException {
        socket.getOutputStream().write(("GET " + target + " HTTP/1.0\r\n\r\n").getBytes(US_ASCII));
        StringBuilder text = new StringBuilder();
        InputStream in = socket.getInputStream();
        for (byte[] part = in.readNBytes(16 << 10); part.length > 0; part = in.readNBytes(16 << 10)) {
            nowNanos = NANOS_A_BYTE * text.append(new String(part, US_ASCII)).length();
        }
        return text.toString();
    }

    private String readHttp2(Socket socket, String target) throws IOException {
        RawHttp2 client = new RawHttp2(socket, 1 << 30);
        client.widen(0, 1 << 30);
        client.get(1, target);
        StringBuilder text = new StringBuilder();
        RawHttp2.Frame frame;
        do {
            frame = client.next(RESET, DATA);
            assertThat(frame.type()).isEqualTo(DATA);
            nowNanos = NANOS_A_BYTE * text.append(frame.payload()).length();
        } while ((frame.flags() & Http2Flags.END_STREAM) == 0);
        return text.toString();
    }

    private static Answer answer(int predicted) {
        Rows rows = new Rows(0);
        for (int n = 0; n < predicted + 4_000; n++) {
            Label label = n < predicted ? Label.PREDICTED_MATCH : Label.VERIFIED_MATCH;
            int row = rows.add(("d".repeat(100) + n).getBytes(US_ASCII), label, 0.99f);
            rows.setReading(row, 7, 1, 1);
            rows.setTexts(row, new byte[0], Attributes.of(Map.of()));
            rows.setVerifiedUntilNanos(row, n % 2 == 0 ? (n - predicted) * EXPIRY_GAP_NANOS : HOUR_NANOS);
        }
        return new Answer(rows.counts(), 1, rows, true, List.of(), null, 0);
    }

    @Override
    public long monotonicNanos() {
        return nowNanos;
    }

    @Override
    public long wallMillis() {
        return 0;
    }
}
