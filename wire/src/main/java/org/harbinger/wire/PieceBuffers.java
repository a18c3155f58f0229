package org.harbinger.wire;

/**
 * The arrays in which one piece of a reply is encoded and compressed. Each thread has a pair that all its replies share, and that no
 * budget counts. A piece that could be too large for those gets a pair of its own, which never grows, and which its reply is charged for.
 */
public record PieceBuffers(Bytes plain, Bytes packed) {
    private static final int MOST_SHARED_BYTES = 512 << 10;

    private static final ThreadLocal<PieceBuffers> SHARED =
            ThreadLocal.withInitial(() -> new PieceBuffers(new Bytes(), new Bytes()));

    /** This thread's. Send or copy its piece before the thread makes another. */
    public static PieceBuffers shared() {
        return SHARED.get();
    }

    /** What to charge for a piece of at most so many bytes. That also covers the copy that a slow reader's connection keeps. */
    public static long chargeFor(long mostBytes, boolean compressed) {
        if (mostBytes <= MOST_SHARED_BYTES) {
            return mostBytes;
        }
        return Bytes.heapBytesFor(mostBytes) + (compressed ? Bytes.heapBytesFor(Gzip.mostBytesFor(mostBytes)) : 0);
    }

    /** Buffers with the same text, in which the piece may go on to so many bytes. */
    public PieceBuffers withRoomFor(long mostBytes, boolean compressed) {
        if (mostBytes <= MOST_SHARED_BYTES) {
            return this;
        }
        Bytes own = new Bytes(mostBytes);
        System.arraycopy(plain.array(), 0, own.array(), 0, plain.size());
        own.resize(plain.size());
        return new PieceBuffers(own, compressed ? new Bytes(Gzip.mostBytesFor(mostBytes)) : packed);
    }
}
