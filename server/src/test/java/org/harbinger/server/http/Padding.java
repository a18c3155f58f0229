package org.harbinger.server.http;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;

/** Reads the white space ahead of a large last piece, for tests whose reader is to stop once that piece has been made. */
final class Padding {
    private Padding() {}

    /** Its buffer keeps the size that Linux gives a socket which has read nothing. It would otherwise grow with the padding. */
    static Socket connect(int port) throws IOException {
        Socket socket = new Socket();
        socket.setReceiveBufferSize(64 << 10);
        socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
        return socket;
    }

    /** Reads up to the brace that opens the first row, and that too. */
    static void skip(Socket socket) throws IOException {
        socket.getInputStream().skipNBytes(ReaderPace.TRIAL_BYTES);
        for (int next = 0; next != '{' && next != -1; ) {
            next = socket.getInputStream().read();
        }
    }

    /** Gives the first frame after the padding. The windows of the connection and of stream 1 end up as they were. */
    static String skip(RawHttp2 client) throws IOException {
        client.widen(0, ReaderPace.TRIAL_BYTES);
        client.widen(1, ReaderPace.TRIAL_BYTES);
        String payload = "";
        for (int read = 0; read <= ReaderPace.TRIAL_BYTES; read += payload.length()) {
            payload = client.next(RawHttp2.DATA).payload();
        }
        return payload;
    }
}
