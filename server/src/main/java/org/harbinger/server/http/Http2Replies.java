package org.harbinger.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2RemoteFlowController;
import io.netty.handler.codec.http2.Http2Stream;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import org.harbinger.runtime.Loop;
import org.jspecify.annotations.Nullable;

/**
 * Sends the replies of one HTTP/2 connection, on its loop. Those of one turn of the loop share their system calls.
 *
 * <p>A piece is made only while few bytes are unsent, so a reply that waits for a slow reader is fresh when its turn
 * comes. If its last piece is then held up until it expires, that never leaves: the stream is reset while flow control
 * still has it, and otherwise the connection.
 *
 * <p>A piece whose own stream has no window left is <em>held</em>, and does not count as unsent: behind a proxy, each
 * stream has a reader of its own.
 */
final class Http2Replies {
    private static final int MOST_UNSENT_BYTES = 192 << 10;

    /** A piece with less left than this does not wait for the end of the turn. */
    private static final long URGENT_NANOS = 500_000_000;

    private static final long EXPIRY_CHECK_NANOS = 5_000_000;

    private final Http2ConnectionHandler codec;
    private final ChannelHandlerContext context;
    private final HttpLane lane;
    private final Loop loop;
    private final SequencedSet<Outgoing> waiting = new LinkedHashSet<>();
    private final List<Outgoing> expiring = new ArrayList<>();
    private final Set<Outgoing> unsent = new LinkedHashSet<>();
    private int unsentBytes;
    private boolean socketIsFull;

    /** How long the last piece took to leave, of those that their own streams did not hold. */
    private long lastWaitNanos;

    private boolean turnDue;
    private boolean expiryWatched;

    Http2Replies(Http2ConnectionHandler codec, ChannelHandlerContext context, HttpLane lane) {
        this.codec = codec;
        this.context = context;
        this.lane = lane;
        this.loop = lane.loop();
        context.channel().closeFuture().addListener(_ -> wantTurn());
    }

    /** {@code whenSent} runs once the socket has taken everything; never, if the stream or the connection breaks. */
    Outgoing send(Exchange exchange, Http2Stream stream, Http2Headers head, Content content, Runnable whenSent) {
        Outgoing reply = new Outgoing(exchange, stream, head, content, whenSent);
        reply.goOn();
        return reply;
    }

    /** Ends a stream whose client takes too long. If the client is not even reading its socket, it ends them all. */
    void cut(Http2Stream stream) {
        context.channel().flush();
        if (Footprint.unsentBytes(context) > 0) {
            Transfer.cut(context.channel());
        } else {
            reset(stream);
            wantTurn();
        }
    }

    private void reset(Http2Stream stream) {
        codec.resetStream(context, stream.id(), Http2Error.CANCEL.code(), context.newPromise());
        stream.close(); // Drops what flow control holds now, and not once the reset has been written.
    }

    private boolean hasRoom() {
        if (unsentBytes >= MOST_UNSENT_BYTES) {
            context.channel().flush();
        }
        return unsentBytes < MOST_UNSENT_BYTES;
    }

    private void wantTurn() {
        if (!turnDue) {
            turnDue = true;
            loop.execute(this::takeTurn);
        }
    }

    private void takeTurn() {
        turnDue = false;
        try {
            while (!waiting.isEmpty() && (!context.channel().isOpen() || hasRoom())) {
                waiting.removeFirst().writePiece();
            }
            context.channel().flush();
        } catch (RuntimeException e) {
            HttpFront.logBroken(e);
            Transfer.cut(context.channel());
        }
        watchExpiry();
    }

    /** A timer, for the pieces that the kernel has yet to take. Most are gone by the end of their turn. */
    private void watchExpiry() {
        if (!expiryWatched && !expiring.isEmpty()) {
            expiryWatched = true;
            loop.schedule(EXPIRY_CHECK_NANOS, () -> {
                expiryWatched = false;
                wantTurn();
            });
        }
    }

    /** Call it before each flush. */
    void dropExpired() {
        long nowNanos = expiring.isEmpty() ? 0 : System.nanoTime();
        for (int i = expiring.size() - 1; i >= 0; i = Math.min(i, expiring.size()) - 1) {
            if (expiring.get(i).expiresNanos() - nowNanos <= EXPIRY_CHECK_NANOS) {
                expiring.remove(i).expire();
            }
        }
    }

    /** Call it after each flush, which may have used up some streams' windows. */
    void flushed() {
        socketIsFull = Footprint.unsentBytes(context) > 0;
        if (unsentBytes >= MOST_UNSENT_BYTES) {
            List.copyOf(unsent).forEach(Outgoing::holdIfWindowIsShut);
            if (unsentBytes < MOST_UNSENT_BYTES && !waiting.isEmpty()) {
                wantTurn();
            }
        }
    }

    final class Outgoing implements HttpLane.Blocked {
        private final Exchange exchange;
        private final Http2Stream stream;
        private final Content content;
        private final Runnable whenSent;
        private final ReaderPace pace = new ReaderPace();
        private @Nullable Http2Headers head;
        private int pieceBytes;

        private Outgoing(Exchange exchange, Http2Stream stream, Http2Headers head, Content content, Runnable whenSent) {
            this.exchange = exchange;
            this.stream = stream;
            this.head = head;
            this.content = content;
            this.whenSent = whenSent;
            content.sendAt(pace);
        }

        private boolean isWanted() {
            return stream.state().localSideOpen()
                    && !stream.isResetSent()
                    && context.channel().isOpen();
        }

        /** Writes the next piece if nothing is in its way, and otherwise waits for room. */
        private void goOn() {
            if (waiting.isEmpty() && hasRoom()) {
                writePiece();
                wantTurn();
            } else {
                await();
            }
        }

        private void await() {
            if (isWanted()) {
                waiting.add(this);
                wantTurn();
            }
        }

        /** Its stream has closed. */
        void forget() {
            waiting.remove(this);
        }

        private long expiresNanos() {
            return content.expiresNanos().orElseThrow();
        }

        private void writePiece() {
            if (!isWanted()) {
                return;
            }
            notePace();
            ByteBuf piece = copyOfNextPiece();
            long madeNanos = System.nanoTime();
            ExpiryGuard.of(context.channel()).keepRoomFor(content);
            pieceBytes = piece.readableBytes();
            boolean last = content.isDone();
            boolean mayExpire = last && content.expiresNanos().isPresent();
            if (mayExpire) {
                expiring.add(this);
            }
            if (head != null) {
                codec.encoder().writeHeaders(context, stream.id(), head, 0, false, context.newPromise());
                head = null;
            }
            unsent.add(this);
            unsentBytes += pieceBytes;
            codec.encoder()
                    .writeData(
                            context,
                            stream.id(),
                            piece,
                            0,
                            last,
                            ExpiryGuard.of(context.channel()).promiseFor(content))
                    .addListener(done -> {
                        long waitedNanos = System.nanoTime() - madeNanos;
                        pace.waited(waitedNanos);
                        if (uncount()) {
                            lastWaitNanos = waitedNanos;
                        } else {
                            lane.unblocked(this);
                        }
                        if (mayExpire) {
                            expiring.remove(this);
                        }
                        exchange.progressed(pieceBytes);
                        if (done.isSuccess() && last) {
                            whenSent.run();
                        } else if (done.isSuccess() && exchange.takesTurns()) {
                            exchange.inTurn(this::goOn);
                        } else if (done.isSuccess() && !exchange.awaitsStream(this::goOn)) {
                            // Unlike a plain task, a timer lets the loop read its sockets first.
                            loop.schedule(0, this::await);
                        }
                        if (!waiting.isEmpty()) {
                            wantTurn();
                        }
                    });
            if (mayExpire && expiresNanos() - System.nanoTime() < URGENT_NANOS) {
                context.channel().flush();
            }
        }

        /** A piece also waits behind those of the connection's other streams. */
        private void notePace() {
            if (socketIsFull) {
                pace.waited(lastWaitNanos);
            }
            pace.setRoom(socketIsFull ? 0 : codec.encoder().flowController().windowSize(stream));
        }

        private ByteBuf copyOfNextPiece() {
            ByteBuf lent = content.nextPiece(context.alloc());
            try {
                return context.alloc().directBuffer(lent.readableBytes()).writeBytes(lent);
            } finally {
                lent.release();
            }
        }

        private boolean uncount() {
            boolean counted = unsent.remove(this);
            unsentBytes -= counted ? pieceBytes : 0;
            return counted;
        }

        void holdIfWindowIsShut() {
            Http2RemoteFlowController flow = codec.encoder().flowController();
            if (flow.windowSize(stream) <= 0 && flow.hasFlowControlled(stream) && uncount()) {
                lane.blocked(this);
            }
        }

        @Override
        public String caller() {
            return exchange.caller();
        }

        @Override
        public void cut() {
            expire();
            wantTurn();
        }

        void expire() {
            if (codec.encoder().flowController().hasFlowControlled(stream)) {
                reset(stream);
            } else {
                Transfer.cut(context.channel());
            }
        }
    }
}
