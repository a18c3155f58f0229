package org.harbinger.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOutboundBuffer;
import org.harbinger.runtime.ByteBudget;

/**
 * Charges its last caller for what a connection holds beside its {@link Exchange}s: a head that has yet to end, requests
 * that came ahead of their turn, and unsent bytes of no reply under way. It resets the connection if there is no room.
 * Confined to the connection's loop.
 */
final class Footprint extends ChannelInboundHandlerAdapter {
    /** A parsed header or parameter, without its text. */
    static final int ENTRY_BYTES = 150;

    /** {@link Door} reckons with this much for each connection, so that a health check never lacks room. */
    static final int FREE_BYTES = 4 << 10;

    private static final int MOST_HEAD_BYTES = Heads.MAX_LINE_BYTES + Heads.MAX_HEADER_BYTES;

    private String caller = HttpFront.STRANGER;
    private ByteBudget.Charge charge;

    private int lastReadBytes;
    /** No fewer than have been read since a request was last taken in, up to the size of a head. */
    private int pendingBytes;
    /** The decoder's buffers keep the size that they have grown to. */
    private int mostPendingBytes;

    private int pendingHeaders;
    private long exchangeBytes;
    private boolean moving;

    Footprint(ByteBudget budget) {
        this.charge = budget.open(caller, ByteBudget.Share.STRANGER);
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        context.channel().closeFuture().addListener(_ -> charge.close());
    }

    void usedBy(String lastCaller, ByteBudget.Share share) {
        if (!lastCaller.equals(caller) && !lastCaller.equals(HttpFront.STRANGER)) {
            caller = lastCaller;
            charge = charge.movedTo(caller, share);
        }
    }

    void headerParsed() {
        pendingHeaders++;
    }

    /** Nothing that has been parsed is still waiting. The rest of the last read may begin another head. */
    void caughtUp() {
        pendingBytes = lastReadBytes;
        pendingHeaders = 0;
    }

    /** An exchange's own charge has changed, which covers its unsent bytes. */
    void exchangeGrew(long bytes) {
        exchangeBytes += bytes;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        lastReadBytes = Math.min(((ByteBuf) message).readableBytes(), MOST_HEAD_BYTES);
        pendingBytes = Math.min(pendingBytes + lastReadBytes, MOST_HEAD_BYTES);
        mostPendingBytes = Math.max(mostPendingBytes, pendingBytes);
        context.fireChannelRead(message);
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        context.fireChannelReadComplete();
        long more = chargeableBytes(context) - charge.bytes();
        if (moving) {
            charge.force(more);
        } else if (!charge.add(more)) {
            Transfer.cut(context.channel());
        }
    }

    /** A connection moves to another loop before its first request is judged, so until then it is not refused. */
    void beginMoving() {
        moving = true;
    }

    /** Call it once the requests that came with it have been taken. */
    void endMoving(Channel channel) {
        moving = false;
        long bytes = charge.bytes();
        charge.force(-bytes);
        if (!charge.add(bytes)) {
            Transfer.cut(channel);
        }
    }

    private long chargeableBytes(ChannelHandlerContext context) {
        long bytes = 2L * mostPendingBytes
                + (long) ENTRY_BYTES * pendingHeaders
                + Math.max(0, unsentBytes(context) - exchangeBytes);
        return Math.max(0, bytes - FREE_BYTES);
    }

    /** What the socket has yet to take. */
    static long unsentBytes(ChannelHandlerContext context) {
        ChannelOutboundBuffer unsent = context.channel().unsafe().outboundBuffer();
        return unsent == null ? 0 : unsent.totalPendingWriteBytes();
    }
}
