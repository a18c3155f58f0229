package org.harbinger.client.transport;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A proxy allows far fewer streams on a connection than a server does. This one allows one, and holds it for ever. */
@Timeout(60)
@Tag("fast")
class StreamLimitTest {
    private static final int CONNECTIONS = 8;
    private static final int BURST = 40;
    private static final int HEADERS = 1;
    private static final int RST_STREAM = 3;
    private static final int SETTINGS = 4;
    private static final int PING = 6;
    private static final int ACK = 1;

    private final BlockingQueue<String> outcomes = new LinkedBlockingQueue<>();
    private final Line.Listener listener = new Line.Listener() {
        @Override
        public void replied(Line.Response response) {
            outcomes.add("status " + response.status());
        }

        @Override
        public void failed(Throwable cause) {
            outcomes.add(cause.toString());
        }
    };

    @Test
    void requestsBeyondTheLimitAreAnsweredBeforeItIsKnownAndAfter() throws Exception {
        HttpTransport transport = new HttpTransport(true, null, 8);
        try (ServerSocket proxy = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
            Thread.ofVirtual().start(() -> accept(proxy));
            Line line = transport.lineTo(URI.create("http://127.0.0.1:" + proxy.getLocalPort()), () -> {});

            for (int held : new int[] {CONNECTIONS, 0}) {
                transport.execute(() -> {
                    for (int i = 0; i < BURST; i++) {
                        line.send(Line.Message.get("/", Map.of()), listener);
                    }
                });
                for (int i = held; i < BURST; i++) {
                    assertThat(outcomes.take()).isEqualTo("status 200");
                }
            }
        } finally {
            transport.close();
        }
    }

    private static void accept(ServerSocket proxy) {
        try {
            while (true) {
                Socket socket = proxy.accept();
                Thread.ofVirtual().start(() -> serve(socket));
            }
        } catch (IOException closed) {
            // The test is over.
        }
    }

    private static void serve(Socket socket) {
        try (socket) {
            DataInputStream in = new DataInputStream(socket.getInputStream());
            OutputStream out = socket.getOutputStream();
            if (in.readByte() == 'P') {
                speakHttp2(in, out);
            }
            for (int lastFour = 0; true; ) {
                lastFour = lastFour << 8 | in.readUnsignedByte();
                if (lastFour == 0x0d0a0d0a) {
                    out.write("HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n".getBytes(US_ASCII));
                }
            }
        } catch (IOException closed) {
            // The client has hung up.
        }
    }

    private static void speakHttp2(DataInputStream in, OutputStream out) throws IOException {
        in.skipNBytes(23); // The rest of the preface.
        out.write(frame(SETTINGS, 0, 0, new byte[] {0, 3, 0, 0, 0, 1})); // MAX_CONCURRENT_STREAMS is 1.
        while (true) {
            int lengthAndType = in.readInt();
            in.readByte();
            int stream = in.readInt();
            byte[] payload = in.readNBytes(lengthAndType >>> 8);
            if ((lengthAndType & 0xff) == HEADERS && stream > 1) {
                out.write(frame(RST_STREAM, 0, stream, new byte[] {0, 0, 0, 7})); // REFUSED_STREAM
            } else if ((lengthAndType & 0xff) == PING) {
                out.write(frame(PING, ACK, 0, payload));
            }
        }
    }

    private static byte[] frame(int type, int flags, int stream, byte[] payload) {
        return ByteBuffer.allocate(9 + payload.length)
                .putInt(payload.length << 8 | type)
                .put((byte) flags)
                .putInt(stream)
                .put(payload)
                .array();
    }
}
