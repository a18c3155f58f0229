package org.harbinger.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersEncoder;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Headers;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Queue;

/** A client of HTTP/2 that sends and reads only the frames that a test tells it to. */
final class RawHttp2 implements AutoCloseable {
    static final int DATA = 0;
    static final int HEADERS = 1;
    static final int RESET = 3;
    static final int SETTINGS = 4;
    static final int PING = 6;
    static final int WINDOW_UPDATE = 8;
    static final int CONTINUATION = 9;
    static final int END_STREAM = 1;
    static final int END_HEADERS = 4;
    private static final int FRAME_BYTES = 16 << 10;

    record Frame(int type, int flags, int stream, String payload) {}

    private final Socket socket;
    private final Queue<Frame> early = new ArrayDeque<>();
    private final DefaultHttp2HeadersEncoder encoder = new DefaultHttp2HeadersEncoder();

    /** Each stream has a window of so many bytes. */
    RawHttp2(int port, int windowBytes) throws IOException {
        this(new Socket(InetAddress.getLoopbackAddress(), port), windowBytes);
    }

    RawHttp2(Socket socket, int windowBytes) throws IOException {
        this.socket = socket;
        socket.setTcpNoDelay(true);
        socket.getOutputStream().write("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".getBytes(ISO_8859_1));
        short initialWindow = 4;
        write(
                SETTINGS,
                0,
                0,
                ByteBuffer.allocate(6)
                        .putShort(initialWindow)
                        .putInt(windowBytes)
                        .array());
    }

    void get(int stream, String path) throws IOException {
        head(stream, "GET", path, Map.of(), true);
    }

    void head(int stream, String method, String path, Map<String, String> headers, boolean last) throws IOException {
        Http2Headers head =
                new DefaultHttp2Headers().method(method).scheme("http").path(path);
        headers.forEach(head::add);
        ByteBuf block = Unpooled.buffer();
        try {
            encoder.encodeHeaders(stream, head, block);
        } catch (Http2Exception e) {
            throw new IOException(e);
        }
        byte[] bytes = ByteBufUtil.getBytes(block);
        for (int from = 0; from < bytes.length; from += FRAME_BYTES) {
            int to = Math.min(bytes.length, from + FRAME_BYTES);
            int flags = (from == 0 && last ? END_STREAM : 0) | (to == bytes.length ? END_HEADERS : 0);
            write(from == 0 ? HEADERS : CONTINUATION, flags, stream, Arrays.copyOfRange(bytes, from, to));
        }
    }

    /** The server gives its window of a mebibyte back as it reads, so this waits for that now and then. */
    void body(int stream, byte[] bytes) throws IOException {
        for (int from = 0; from < bytes.length; from += FRAME_BYTES) {
            if (from > 0 && from % (16 * FRAME_BYTES) == 0) {
                write(PING, 0, 0, new byte[8]);
                for (Frame frame = read(); frame.type() != PING; frame = read()) {
                    early.add(frame);
                }
            }
            write(DATA, 0, stream, Arrays.copyOfRange(bytes, from, Math.min(bytes.length, from + FRAME_BYTES)));
        }
    }

    void widen(int stream, int bytes) throws IOException {
        write(WINDOW_UPDATE, 0, stream, ByteBuffer.allocate(4).putInt(bytes).array());
    }

    void write(int type, int flags, int stream, byte[] payload) throws IOException {
        ByteBuffer frame = ByteBuffer.allocate(9 + payload.length).putInt(payload.length << 8 | type);
        socket.getOutputStream()
                .write(frame.put((byte) flags).putInt(stream).put(payload).array());
    }

    /** Returns once the server has taken all that was sent. What it has sent meanwhile is dropped. */
    void sync() throws IOException {
        write(PING, 0, 0, new byte[8]);
        next(PING);
    }

    /** The next frame of any of these types. */
    Frame next(Integer... types) throws IOException {
        while (true) {
            Frame frame = early.isEmpty() ? read() : early.remove();
            if (List.of(types).contains(frame.type())) {
                return frame;
            }
        }
    }

    /** The rest of the only reply under way. */
    String rest() throws IOException {
        StringBuilder text = new StringBuilder();
        while (true) {
            Frame frame = next(DATA, RESET);
            if (frame.type() == RESET) {
                throw new IOException("the stream was reset");
            }
            text.append(frame.payload());
            if ((frame.flags() & END_STREAM) != 0) {
                return text.toString();
            }
        }
    }

    private Frame read() throws IOException {
        DataInputStream in = new DataInputStream(socket.getInputStream());
        int lengthAndType = in.readInt();
        return new Frame(
                lengthAndType & 0xff,
                in.readByte(),
                in.readInt(),
                new String(in.readNBytes(lengthAndType >>> 8), ISO_8859_1));
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
