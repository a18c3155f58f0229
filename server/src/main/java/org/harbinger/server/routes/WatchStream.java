package org.harbinger.server.routes;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.harbinger.api.DrawnArea;
import org.harbinger.api.Query;
import org.harbinger.api.Refusal;
import org.harbinger.api.Rows;
import org.harbinger.api.WatchEvent;
import org.harbinger.runtime.ByteBudget;
import org.harbinger.runtime.Cancellable;
import org.harbinger.runtime.Uplink;
import org.harbinger.server.http.StreamContent;
import org.harbinger.wire.Bytes;
import org.harbinger.wire.EncodedSizes;
import org.harbinger.wire.Format;
import org.harbinger.wire.PieceBuffers;
import org.harbinger.wire.WatchEncoder;
import org.jspecify.annotations.Nullable;

/**
 * The body of one watch. It keeps the events that the reader has yet to take, and ends the watch if they pile up: an event
 * cannot be skipped, and a new snapshot serves a reader better than a long backlog. Confined to its connection's loop.
 */
final class WatchStream implements StreamContent {
    /** About fifteen seconds of a busy watch. */
    private static final int MOST_UNSENT_EVENTS = 32;

    /** The watch's objects and its request's headers. */
    private static final long OWN_BYTES = 2 << 10;

    /** A point of a polygon or a route, with its share of the prepared shape. */
    private static final long POINT_BYTES = 128;

    /** A row in memory, without its texts. */
    private static final long ROW_BYTES = 128;

    /** So little is small beside what its connection is charged, and counting it would cost more than sending it. */
    private static final int MOST_UNCOUNTED_BYTES = 4 << 10;

    private final Query query;
    private final WatchRoute.Permit permit;
    private final ByteBudget.Charge memory;
    private final Uplink uplink;
    private final WatchRoute.Totals totals;
    private final List<WatchEvent> unsent = new ArrayList<>(2);
    private final CompletableFuture<Void> begun = new CompletableFuture<>();
    private Cancellable watch = () -> {};
    private @Nullable Runnable onPiece;

    /** What is counted for the events that have been encoded, and that the socket may not have taken yet. */
    private long leavingBytes;

    private long unsentBytes;
    private boolean blind;
    private boolean ended;
    private boolean closed;

    WatchStream(
            Query query, WatchRoute.Permit permit, ByteBudget.Charge memory, Uplink uplink, WatchRoute.Totals totals) {
        this.query = query;
        this.permit = permit;
        this.memory = memory;
        this.uplink = uplink;
        this.totals = totals;
        totals.open().increment();
    }

    /** Completes once there is a snapshot to send. It fails if the watch ends before that, so that a refusal gets its status. */
    CompletableFuture<Void> begun() {
        return begun;
    }

    void follow(Cancellable opened) {
        watch = opened;
    }

    void add(WatchEvent event) {
        if (ended) {
            return;
        }
        try {
            accept(event);
        } catch (Refusal refusal) {
            end(refusal);
        }
        begun.complete(null);
        Runnable waiting = onPiece;
        onPiece = null;
        if (waiting != null) {
            waiting.run();
        }
    }

    private void accept(WatchEvent event) {
        permit.requireValid();
        switch (event) {
            case WatchEvent.Change change -> hold(change.rows(), change.left());
            case WatchEvent.Status status -> setBlind(!status.complete());
            case WatchEvent.Snapshot snapshot -> {
                hold(snapshot.answer().rows(), List.of());
                setBlind(!snapshot.answer().complete());
            }
            case WatchEvent.End end -> throw end.reason();
        }
        if (unsent.size() == MOST_UNSENT_EVENTS) {
            totals.onCutOff().run();
            throw new Refusal(
                    Refusal.Code.UNAVAILABLE, "this watch's events were not read fast enough; start it again");
        }
        unsent.add(event);
    }

    private void hold(Rows rows, List<String> left) {
        long bytes = (rows.size() + left.size()) * ROW_BYTES
                + rows.textBytes()
                + EncodedSizes.ofRows(Format.JSON, query.projection(), rows)
                + EncodedSizes.ofTexts(left);
        if (bytes > MOST_UNCOUNTED_BYTES) {
            if (!memory.add(bytes)) {
                throw Refusal.overloaded();
            }
            unsentBytes += bytes;
        }
    }

    private void end(Refusal reason) {
        ended = true;
        watch.cancel();
        unsent.clear();
        unsent.add(new WatchEvent.End(reason));
        if (begun.completeExceptionally(reason)) {
            close();
        }
    }

    private void setBlind(boolean now) {
        if (blind != now) {
            blind = now;
            totals.blind().add(now ? 1 : -1);
        }
    }

    /** It is asked each time that the socket has taken a piece. */
    @Override
    public boolean hasPiece() {
        if (leavingBytes > 0) {
            memory.force(-leavingBytes);
            leavingBytes = 0;
        }
        return !unsent.isEmpty();
    }

    @Override
    public void onPiece(Runnable task) {
        onPiece = task;
    }

    @Override
    public ByteBuf nextPiece(ByteBufAllocator allocator) {
        PieceBuffers.shared().plain().resize(0);
        Bytes piece = PieceBuffers.shared().withRoomFor(unsentBytes, false).plain();
        for (WatchEvent event : unsent) {
            WatchEncoder.append(piece, query, event);
        }
        unsent.clear();
        leavingBytes += unsentBytes;
        unsentBytes = 0;
        uplink.count(piece.size());
        totals.onBytesSent().accept(piece.size());
        return Unpooled.wrappedBuffer(piece.array(), 0, piece.size());
    }

    @Override
    public boolean isDone() {
        return ended && unsent.isEmpty();
    }

    @Override
    public long heapBytes() {
        return OWN_BYTES + (query.area() instanceof DrawnArea drawn ? POINT_BYTES * drawn.points() : 0);
    }

    @Override
    public void close() {
        if (!closed) {
            closed = true;
            onPiece = null;
            if (!ended) {
                end(new Refusal(Refusal.Code.UNAVAILABLE, "the client has left"));
            }
            setBlind(false);
            memory.close();
            permit.release();
            totals.open().decrement();
        }
    }
}
