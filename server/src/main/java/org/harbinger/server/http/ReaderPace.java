package org.harbinger.server.http;

/**
 * How fast a client takes one reply, and so how long the last piece must stay true. Confined to its connection's loop. See
 * journal/bugs/steady-reader-is-reset.md.
 */
public final class ReaderPace {
    /** What a socket takes at once, if {@link ExpiryGuard#keepRoomFor} has kept it nearly empty. */
    static final int ROOM_BYTES = 256 << 10;

    /** Linux doubles the size that it is given. */
    private static final int SOCKET_BYTES = 2 * HttpFront.SEND_BUFFER_BYTES;

    /** A full socket takes more once a third of it is free. */
    private static final int WAKING_BYTES = SOCKET_BYTES / 3;

    /** Until it has shown otherwise, a client is taken to read at 4 Mbit/s. */
    private static final long ASSUMED_NANOS_A_BYTE = 2_000;

    /** That guess costs a fast client the verifications that end within this time. */
    private static final long MOST_ASSUMED_NANOS = 1_000_000_000;

    /** The buffers on the way take about two pieces, so the third is the first to wait for the client from start to end. */
    static final int TRIAL_BYTES = 3 * Content.PIECE_BYTES;

    private int roomBytes = ROOM_BYTES;
    private long longestWaitNanos;

    /** The client has taken so long to make room for one piece. */
    void waited(long nanos) {
        longestWaitNanos = Math.max(longestWaitNanos, nanos);
    }

    /** No more than this can leave at once, because of flow control or other replies. */
    void setRoom(int bytes) {
        roomBytes = Math.clamp(bytes, 0, ROOM_BYTES);
    }

    /** Whether the client must be sent more than it has been, before its pace for a last piece of this size can be known. */
    public static boolean needsTrial(long sentBytes, int lastPieceBytes) {
        return lastPieceBytes > ROOM_BYTES && sentBytes < TRIAL_BYTES;
    }

    /** A generous estimate of when the client will have a last piece of this size, and all before it. */
    public long nanosToTake(int bytes) {
        long measuredNanos = longestWaitNanos / Content.PIECE_BYTES * (bytes + SOCKET_BYTES) * 3 / 2;
        long assumedNanos = bytes <= roomBytes ? 0 : ASSUMED_NANOS_A_BYTE * (bytes - roomBytes + WAKING_BYTES);
        return Math.max(measuredNanos, Math.min(assumedNanos, MOST_ASSUMED_NANOS));
    }
}
