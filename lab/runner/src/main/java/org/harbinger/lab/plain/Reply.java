package org.harbinger.lab.plain;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponse;
import java.util.ArrayList;
import java.util.List;

/** A response, with its body left in the buffers that the socket filled. Whoever holds it last releases it. */
final class Reply {
    private final HttpResponse head;
    private final List<ByteBuf> parts = new ArrayList<>(4);
    private int length;

    Reply(HttpResponse head) {
        this.head = head;
    }

    HttpResponse head() {
        return head;
    }

    boolean isGzipped() {
        return head.headers().contains(HttpHeaderNames.CONTENT_ENCODING, "gzip", true);
    }

    void append(ByteBuf part) {
        parts.add(part.retain());
        length += part.readableBytes();
    }

    /** Of the body, as it travelled. */
    int length() {
        return length;
    }

    /** A copy of the body's last bytes, or of all of it if it is shorter. */
    byte[] last(int mostBytes) {
        byte[] bytes = new byte[Math.min(mostBytes, length)];
        for (int part = parts.size() - 1, lacking = bytes.length; lacking > 0; part--) {
            ByteBuf from = parts.get(part);
            int taken = Math.min(lacking, from.readableBytes());
            lacking -= taken;
            from.getBytes(from.writerIndex() - taken, bytes, lacking, taken);
        }
        return bytes;
    }

    void release() {
        parts.forEach(ByteBuf::release);
    }
}
