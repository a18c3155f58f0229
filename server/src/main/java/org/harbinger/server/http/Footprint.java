package org.harbinger.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOutboundBuffer;
import java.util.LinkedHashSet;
import org.harbinger.index.metadata.ApiKey;
import org.harbinger.runtime.ByteBudget;
import org.jspecify.annotations.Nullable;

/**
 * Charges its last caller for what a connection holds beside its {@link Exchange}s: a head that has yet to end, requests
 * that came ahead of their turn, and unsent bytes of no reply under way. It resets the connection if there is no room.
 * Until a connection has a caller it is a <em>newcomer</em>, and may be anyone's: so for those the oldest gives way.
 * Confined to the connection's loop.
 */
final class Footprint extends ChannelInboundHandlerAdapter {
    /** A parsed header or parameter, without its text. */
    static final int ENTRY_BYTES = 150;

    /** {@link ConnectionLimiter} reckons with this much for each connection, so that a health check never lacks room. */
    static final int FREE_BYTES = 4 << 10;

    private static final int MOST_HEAD_BYTES = Heads.MAX_LINE_BYTES + Heads.MAX_HEADER_BYTES;

    private final Channel channel;
    private final Newcomers newcomers;
    private @Nullable String caller;
    private volatile ByteBudget.Charge charge;

    private int lastReadBytes;
    /** No fewer than have been read since a request was last taken in, up to the size of a head. */
    private int pendingBytes;
    /** The decoder's buffers keep the size that they have grown to. */
    private int mostPendingBytes;

    private int pendingHeaders;
    private long exchangeBytes;

    /** The newcomers of one front that are charged anything, the oldest first. Thread-safe. */
    static final class Newcomers {
        private final LinkedHashSet<Footprint> charged = new LinkedHashSet<>();

        private synchronized void charge(Footprint footprint, long more) {
            if (!footprint.channel.isOpen()) {
                return;
            }
            charged.add(footprint);
            while (!footprint.charge.add(more) && charged.contains(footprint)) {
                Footprint oldest = charged.removeFirst();
                oldest.charge.close();
                oldest.channel.eventLoop().execute(() -> Transfer.cut(oldest.channel));
            }
        }

        private synchronized void forget(Footprint footprint) {
            charged.remove(footprint);
        }
    }

    Footprint(Channel channel, ByteBudget budget, Newcomers newcomers) {
        this.channel = channel;
        this.newcomers = newcomers;
        this.charge = budget.open(ApiKey.NEWCOMER, ByteBudget.Share.NEWCOMER);
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        channel.closeFuture().addListener(_ -> {
            newcomers.forget(this);
            charge.close();
        });
    }

    void usedBy(String lastCaller, ByteBudget.Share share) {
        if (!lastCaller.equals(caller)) {
            newcomers.forget(this);
            caller = lastCaller;
            charge = charge.movedTo(lastCaller, share);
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
        if (caller == null && more > 0) {
            newcomers.charge(this, more);
        } else if (!charge.add(more)) {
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
