package org.harbinger.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.LastHttpContent;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Netty's decoder of HTTP/1 requests, which a request skips if it comes in one read and its loop's {@link HeadCache} has it. */
final class Http1Decoder extends HttpRequestDecoder {
    private final Http1ServerHandler handler;
    /** Whether the bytes so far end exactly where a valid request does. */
    private boolean atRequestStart = true;
    /** The cache that lacks the bytes which are about to be decoded; otherwise null. */
    private @Nullable HeadCache missedIn;

    Http1Decoder(Http1ServerHandler handler, Footprint footprint) {
        super(Heads.decoderLimits(footprint));
        this.handler = handler;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) throws Exception {
        ByteBuf bytes = (ByteBuf) message;
        HeadCache cache = handler.lane().heads();
        if (atRequestStart && handler.isBetweenRequests() && cache.load(bytes)) {
            HeadCache.Entry known = cache.find();
            if (known != null) {
                bytes.release();
                handler.takeKnown(known, cache.target());
                return;
            }
            missedIn = cache;
        }
        super.channelRead(context, bytes);
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) throws Exception {
        HeadCache cache = missedIn;
        missedIn = null;
        atRequestStart = false;
        super.decode(context, in, out);
        atRequestStart = !in.isReadable()
                && !out.isEmpty()
                && out.getLast() instanceof LastHttpContent end
                && end.decoderResult().isSuccess();
        // Netty gives a request's head and its end in one call only if it has no body.
        if (cache != null && atRequestStart && out.getFirst() instanceof HttpRequest head) {
            out.set(0, new HeadCache.Head(cache.remember(head.headers()), head.uri()));
        }
    }
}
