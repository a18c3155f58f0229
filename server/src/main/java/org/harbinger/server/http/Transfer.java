package org.harbinger.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.concurrent.TimeUnit;
import org.harbinger.runtime.Cancellable;
import org.jspecify.annotations.Nullable;

/**
 * Sends one reply, on its connection's loop.
 *
 * <p>A piece is made only when the socket has taken the one before, and after every few the loop does its other work. So a
 * slow reader holds one piece and no thread, a huge answer delays a small one by one turn, and the last piece is fresh when it
 * leaves. If the reader slows down and that piece expires, the connection is reset, which also drops what the kernel holds.
 * On a {@linkplain HttpLane#isCrowded crowded} loop a reply does not wait its turn, so it gives up its memory sooner.
 */
final class Transfer implements HttpLane.Blocked {
    /** A reader that has kept the socket full for this long in all is slow. */
    private static final long SLOW_NANOS = 250_000_000;

    /** A timer stands still while the machine is suspended, so the content is asked again this often. */
    private static final long EXPIRY_CHECK_NANOS = 20_000_000;

    /** About a millisecond of work, like a turn of the loop's queue, and enough for a listing of 5,000 sensors. */
    static final int PIECES_A_TURN = 8;

    private final ChannelHandlerContext context;
    private final SocketWriter writer;
    private final Exchange exchange;
    private final HttpLane lane;
    private final Content content;
    private final Runnable whenSent;
    private final ReaderPace pace = new ReaderPace();
    private boolean chunked;
    private boolean headOnly;
    private int pieces;
    /** Written since the exchange was last told of progress. */
    private int untoldBytes;

    private long blockedNanos;
    private @Nullable Cancellable expiry;

    /** {@code whenSent} runs once the socket has taken everything; never, if the connection breaks. */
    Transfer(
            ChannelHandlerContext context,
            SocketWriter writer,
            HttpLane lane,
            Exchange exchange,
            Content content,
            Runnable whenSent) {
        this.exchange = exchange;
        this.context = context;
        this.writer = writer;
        this.lane = lane;
        this.content = content;
        this.whenSent = whenSent;
        content.sendAt(pace);
    }

    /** A reply of several pieces to a client that cannot take {@code chunks} is ended by closing the connection. */
    void start(HttpResponseStatus status, HttpHeaders headers, boolean chunks, boolean withoutBody) {
        ByteBuf piece = content.nextPiece(context.alloc());
        boolean whole = content.isDone();
        chunked = chunks && !whole;
        headOnly = withoutBody;
        if (chunked) {
            headers.add(HttpHeaderNames.TRANSFER_ENCODING, HttpHeaderValues.CHUNKED);
        } else if (whole && !status.equals(HttpResponseStatus.NO_CONTENT)) {
            headers.addInt(HttpHeaderNames.CONTENT_LENGTH, piece.readableBytes());
        }
        write(lane.encoder().head(chunks || whole, status, headers), piece);
    }

    private void writeNext() {
        ByteBuf piece = content.nextPiece(context.alloc());
        write(lane.encoder().noHead(), piece);
    }

    private ByteBuf[] framed(Http1Encoder encoder, ByteBuf piece) {
        if (headOnly) {
            return encoder.plain(Unpooled.EMPTY_BUFFER);
        }
        return chunked ? encoder.chunk(piece, content.isDone()) : encoder.plain(piece);
    }

    private boolean isDone() {
        return headOnly || content.isDone();
    }

    private void write(Http1Encoder encoder, ByteBuf piece) {
        ExpiryGuard.of(context.channel()).keepRoomFor(content);
        untoldBytes += piece.readableBytes();
        ChannelFuture written = writer.write(content, framed(encoder, piece));
        piece.release();
        boolean taken = written.isDone();
        if (content.isDone() && (!taken || isSlow())) {
            content.expiresNanos().ifPresent(this::watchExpiry);
        }
        if (written.isSuccess()
                && !isDone()
                && (++pieces % PIECES_A_TURN != 0 || lane.isCrowded())
                && !exchange.takesTurns()
                && !(content instanceof StreamContent)) {
            writeNext();
            return;
        }
        if (taken) {
            carryOn(written.isSuccess());
            return;
        }
        long fullSinceNanos = System.nanoTime();
        lane.blocked(this);
        written.addListener(done -> {
            lane.unblocked(this);
            long waitedNanos = System.nanoTime() - fullSinceNanos;
            pace.waited(waitedNanos);
            blockedNanos += waitedNanos;
            if (!isSlow()) {
                readerCaughtUp();
            }
            carryOn(done.isSuccess());
        });
    }

    private void watchExpiry(long expiresNanos) {
        expiry = lane.loop().schedule(Math.min(expiresNanos - System.nanoTime(), EXPIRY_CHECK_NANOS), () -> {
            long atNanos = content.expiresNanos().orElseThrow();
            if (atNanos - System.nanoTime() <= 0) {
                cut();
            } else if (context.channel().isOpen()) {
                watchExpiry(atNanos);
            }
        });
    }

    private void carryOn(boolean written) {
        exchange.progressed(untoldBytes);
        untoldBytes = 0;
        if (!written) {
            cut();
        } else if (isDone()) {
            whenSent.run();
        } else if (exchange.takesTurns()) {
            exchange.inTurn(this::writeNext);
        } else if (!exchange.awaitsStream(this::writeNext)) {
            // Unlike a plain task, a scheduled one lets the loop read its sockets first.
            lane.yielded();
            context.executor()
                    .schedule(this::writeNext, 0, TimeUnit.NANOSECONDS)
                    .addListener(done -> {
                        lane.resumed();
                        if (!done.isSuccess()) {
                            if (!done.isCancelled()) {
                                HttpFront.logBroken(done.cause());
                            }
                            cut();
                        }
                    });
        }
    }

    private boolean isSlow() {
        return blockedNanos > SLOW_NANOS;
    }

    boolean mayExpire() {
        return expiry != null;
    }

    /** Calls off the cut: the reader is known to have the whole reply, or soon will. */
    void readerCaughtUp() {
        if (expiry != null) {
            expiry.cancel();
            expiry = null;
        }
    }

    @Override
    public String caller() {
        return exchange.caller();
    }

    @Override
    public void cut() {
        cut(context.channel());
    }

    /** Resets a connection, which also drops what the kernel holds. */
    static void cut(Channel channel) {
        if (channel.isOpen()) {
            channel.config().setOption(ChannelOption.SO_LINGER, 0);
            drop(channel);
        }
    }

    /** Closes a connection with no goodbye in TLS or HTTP/2, which would wait for the reader. */
    static void drop(Channel channel) {
        if (channel.isOpen()) {
            channel.pipeline().firstContext().close();
        }
    }
}
