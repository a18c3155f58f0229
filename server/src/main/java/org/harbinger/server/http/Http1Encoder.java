package org.harbinger.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.util.AsciiString;
import java.util.Iterator;
import java.util.Map;
import org.harbinger.api.Refusal;

/**
 * Puts HTTP/1's heads and chunk sizes around the pieces of one loop's replies. What it returns is valid until it is next
 * called. Netty's encoder would allocate a buffer and queue a write for each of those. Confined to its loop.
 */
final class Http1Encoder {
    /** Copying a piece of up to this size costs less than a system call of its own. */
    private static final int MOST_COPIED_BYTES = 16 << 10;

    private static final int LINE_END = ('\r' << 8) | '\n';
    private static final int COLON_SPACE = (':' << 8) | ' ';
    private static final byte[] CHUNK_END = "\r\n".getBytes(ISO_8859_1);
    private static final byte[] LAST_CHUNK_END = "\r\n0\r\n\r\n".getBytes(ISO_8859_1);

    private final ByteBuf out = Unpooled.buffer();
    private AsciiString refusalDate = AsciiString.EMPTY_STRING;
    private ByteBuf refusal = Unpooled.EMPTY_BUFFER;

    /** Begins a write that starts a reply. */
    Http1Encoder head(boolean http11, HttpResponseStatus status, HttpHeaders headers) {
        out.clear();
        put(http11 ? "HTTP/1.1 " : "HTTP/1.0 ");
        put(status.codeAsText()).writeByte(' ');
        put(status.reasonPhrase()).writeShort(LINE_END);
        for (Iterator<Map.Entry<CharSequence, CharSequence>> all = headers.iteratorCharSequence(); all.hasNext(); ) {
            Map.Entry<CharSequence, CharSequence> header = all.next();
            put(header.getKey()).writeShort(COLON_SPACE);
            put(header.getValue()).writeShort(LINE_END);
        }
        out.writeShort(LINE_END);
        return this;
    }

    /** Begins a write that continues a reply. */
    Http1Encoder noHead() {
        out.clear();
        return this;
    }

    /** Ends the write with a piece as it is, and gives its parts in order. */
    ByteBuf[] plain(ByteBuf piece) {
        return piece.readableBytes() > MOST_COPIED_BYTES
                ? new ByteBuf[] {out, piece}
                : new ByteBuf[] {out.writeBytes(piece)};
    }

    /** Ends the write with a piece as a chunk, and gives its parts in order. */
    ByteBuf[] chunk(ByteBuf piece, boolean last) {
        int size = piece.readableBytes();
        if (size == 0 && !last) {
            return plain(piece); // A chunk of no bytes would end the reply.
        }
        put(Integer.toHexString(size)).writeShort(LINE_END);
        byte[] end = last && size > 0 ? LAST_CHUNK_END : CHUNK_END;
        return size > MOST_COPIED_BYTES
                ? new ByteBuf[] {out, piece, Unpooled.wrappedBuffer(end)}
                : new ByteBuf[] {out.writeBytes(piece).writeBytes(end)};
    }

    /** The whole reply that an {@link Exchange} would send an app in an overload. It is made once a second. */
    ByteBuf overloadRefusal() {
        AsciiString date = DateHeader.now();
        if (!date.equals(refusalDate)) {
            Reply reply = Cors.allowAnyOrigin(Reply.failure(Refusal.overloaded()));
            ByteBuf body = reply.content().nextPiece(out.alloc());
            head(true, reply.status(), reply.headers().setInt(HttpHeaderNames.CONTENT_LENGTH, body.readableBytes()));
            refusal = Unpooled.wrappedBuffer(ByteBufUtil.getBytes(out.writeBytes(body)));
            refusalDate = date;
            body.release();
        }
        return refusal.readerIndex(0);
    }

    private ByteBuf put(CharSequence text) {
        return text instanceof AsciiString ascii
                ? out.writeBytes(ascii.array(), ascii.arrayOffset(), ascii.length())
                : out.writeBytes(text.toString().getBytes(ISO_8859_1));
    }
}
