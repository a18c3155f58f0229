package org.harbinger.index.shard;

import com.google.protobuf.ByteString;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.harbinger.index.shard.wire.Piece;
import org.jspecify.annotations.Nullable;

/**
 * The half that a split's parent hands over, cut into pieces by its leader. A piece holds up every group's pulses on each
 * link that it crosses, so pieces go one at a time, and are as large as the last one's journey allows. For the group's loop.
 */
final class OutgoingImage {
    private static final int LEAST_PIECE_BYTES = 32 << 10;
    private static final int MOST_PIECE_BYTES = 512 << 10;

    /** Twice this is still well under the silence that starts an election. */
    private static final long QUICK_JOURNEY_NANOS = 200_000_000;

    private static final long IDLE_NANOS = 30_000_000_000L;

    /** Tells this image from another leader's, whose bytes differ. */
    private final long id;

    private final CompletableFuture<ByteString> bytes = new CompletableFuture<>();
    private int pieceBytes = LEAST_PIECE_BYTES;
    private long askedNanos;

    OutgoingImage(ShardContext context, Supplier<ShardImage> image) {
        id = context.host().newRandom().nextLong() | 1;
        askedNanos = context.clock().monotonicNanos();
        context.host().background().execute(() -> bytes.complete(image.get().toBytes()));
    }

    /** The piece that is wanted, or the first if that is of another image. Null while the image is being made. */
    @Nullable
    Piece piece(Piece wanted, long nowNanos) {
        long journeyNanos = nowNanos - askedNanos;
        askedNanos = nowNanos;
        if (!bytes.isDone()) {
            return null;
        }
        ByteString image = bytes.join();
        int from = wanted.getImage() == id ? Math.toIntExact(wanted.getOffset()) : 0;
        if (journeyNanos > 2 * QUICK_JOURNEY_NANOS) {
            pieceBytes = Math.max(LEAST_PIECE_BYTES, pieceBytes / 4);
        } else if (journeyNanos < QUICK_JOURNEY_NANOS && from > 0) {
            pieceBytes = Math.min(MOST_PIECE_BYTES, 2 * pieceBytes);
        }
        return Piece.newBuilder()
                .setImage(id)
                .setImageBytes(image.size())
                .setOffset(from)
                .setBytes(image.substring(from, from + Math.min(pieceBytes, image.size() - from)))
                .build();
    }

    /** Whether nobody has asked for a piece in a long while, as when the child has no leader. */
    boolean isIdle(long nowNanos) {
        return nowNanos - askedNanos > IDLE_NANOS;
    }
}
