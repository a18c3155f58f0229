package org.harbinger.server.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.util.AsciiString;
import org.harbinger.api.Refusal;
import org.jspecify.annotations.Nullable;

/**
 * Refuses an HTTP/1 request without parsing it, if it differs only in its query from one that this connection was
 * refused for an overload, and that overload goes on. The same headers mean the same caller and the same framing.
 * Anything else goes on to the decoder, before which this sits. Confined to the connection's loop.
 *
 * <p>In a flood a server's answers get only the time that refusals leave. See journal/collapse.md.
 */
final class RepeatedRefusals extends ChannelInboundHandlerAdapter {
    private static final int EMPTY_LINE = 0x0d0a0d0a;
    /** What a connection keeps of a request, within {@link Footprint#FREE_BYTES}. */
    private static final int MOST_REQUEST_BYTES = 2 << 10;

    /** Whose request was refused for an overload, on which route. */
    record Overload(Route route, String caller) {}

    /** The bytes of a request before and after its query. */
    private record Pattern(ByteBuf before, ByteBuf after, Overload overload) {
        boolean matches(ByteBuf request) {
            int from = request.readerIndex() + before.readableBytes();
            int to = request.writerIndex() - after.readableBytes();
            return from <= to
                    && ByteBufUtil.equals(request, request.readerIndex(), before, 0, before.readableBytes())
                    && ByteBufUtil.equals(request, to, after, 0, after.readableBytes())
                    && request.forEachByte(from, to - from, letter -> letter > ' ') < 0;
        }
    }

    private record Encoded(AsciiString date, byte[] bytes) {}

    private static volatile @Nullable Encoded latest;

    private final Http1Client client;
    private @Nullable Pattern pattern;
    /** Whether the bytes so far end in an empty line, so that the decoder is not in the middle of a head. */
    private boolean afterEmptyLine;

    RepeatedRefusals(Http1Client client) {
        this.client = client;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf bytes = (ByteBuf) message;
        int start = bytes.readerIndex();
        int length = bytes.readableBytes();
        boolean beginsRequest = afterEmptyLine && client.isBetweenRequests();
        afterEmptyLine = length >= Integer.BYTES && bytes.getInt(start + length - Integer.BYTES) == EMPTY_LINE;
        if (!beginsRequest || !afterEmptyLine || length > MOST_REQUEST_BYTES) {
            context.fireChannelRead(bytes);
        } else if (pattern == null || !pattern.matches(bytes)) {
            decodeAndLearn(context, bytes, start, length);
        } else if (Footprint.unsentBytes(context) == 0 && client.refusesAgain(pattern.overload)) {
            bytes.release();
            byte[] reply = encodedReply();
            context.writeAndFlush(context.alloc().directBuffer(reply.length).writeBytes(reply), context.voidPromise());
        } else {
            context.fireChannelRead(bytes);
        }
    }

    private void decodeAndLearn(ChannelHandlerContext context, ByteBuf bytes, int start, int length) {
        long requestsBefore = client.requests();
        try {
            // A slice, which the decoder can neither grow nor compact.
            context.fireChannelRead(bytes.retainedSlice());
            Overload overload = client.lastOverload();
            if (overload != null && client.requests() == requestsBefore + 1 && client.isBetweenRequests()) {
                pattern = patternOf(ByteBufUtil.getBytes(bytes, start, length), overload);
            }
        } finally {
            bytes.release();
        }
    }

    private static @Nullable Pattern patternOf(byte[] request, Overload overload) {
        String text = new String(request, US_ASCII);
        String before = "GET " + overload.route.path() + "?";
        int after = before.length();
        while (after < request.length && request[after] > ' ') {
            after++;
        }
        return text.startsWith(before) && text.startsWith(" HTTP/1.1\r\n", after)
                ? new Pattern(
                        Unpooled.wrappedBuffer(request, 0, before.length()),
                        Unpooled.wrappedBuffer(request, after, request.length - after),
                        overload)
                : null;
    }

    /** What an {@link Exchange} would send, made once a second. */
    private static byte[] encodedReply() {
        Encoded encoded = latest;
        AsciiString date = DateHeader.now();
        if (encoded == null || !encoded.date.equals(date)) {
            Reply reply = Cors.allowAnyOrigin(Reply.failure(Refusal.overloaded()));
            ByteBuf body = reply.content().nextPiece(Unpooled.EMPTY_BUFFER.alloc());
            StringBuilder head = new StringBuilder("HTTP/1.1 " + reply.status() + "\r\n");
            reply.headers()
                    .setInt(HttpHeaderNames.CONTENT_LENGTH, body.readableBytes())
                    .forEach(header -> head.append(header.getKey() + ": " + header.getValue() + "\r\n"));
            ByteBuf whole = Unpooled.wrappedBuffer(Unpooled.copiedBuffer(head.append("\r\n"), US_ASCII), body);
            encoded = new Encoded(date, ByteBufUtil.getBytes(whole));
            whole.release();
            latest = encoded;
        }
        return encoded.bytes;
    }
}
