package org.harbinger.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.http2.Http2CodecUtil;
import java.util.List;

/** Tells HTTP/2 from HTTP/1 by a connection's first bytes, with TLS or without, and then leaves the pipeline. */
final class Versions extends ByteToMessageDecoder {
    private static final ByteBuf PREFACE = Http2CodecUtil.connectionPrefaceBuf();

    private final HttpFront front;
    private boolean moving;

    Versions(HttpFront front) {
        this.front = front;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
        int compared = Math.min(in.readableBytes(), PREFACE.readableBytes());
        Turn turn = context.channel().attr(ConnectionLimiter.TURN).get();
        Footprint footprint = context.pipeline().get(Footprint.class);
        if (!ByteBufUtil.equals(in, in.readerIndex(), PREFACE, 0, compared)) {
            Http1ServerHandler handler = new Http1ServerHandler(front, turn, footprint);
            context.pipeline()
                    .addLast(new Http1Decoder(handler, footprint), handler)
                    .remove(this);
        } else if (compared == PREFACE.readableBytes() && !moving) {
            moving = true;
            HttpLane lane = front.balancer().nextLane();
            LoopBalancer.move(context.channel(), lane, () -> {
                if (context.channel().isActive()) {
                    context.pipeline()
                            .addLast(Http2ServerHandler.create(front, lane, turn, footprint))
                            .remove(this);
                    context.channel().config().setAutoRead(true);
                }
            });
        }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (HttpFront.CLOSE_IF_IDLE.equals(event)) {
            context.close();
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        HttpFront.logBroken(cause);
        context.close();
    }
}
