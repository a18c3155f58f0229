package org.harbinger.server.http;

/** The time that a client has to send one request, to read its reply, or to read one piece of a stream. Bytes that move earn time back. */
final class ClientDeadline {
    /** While its caller is short of memory, a client is overdue once it has done nothing for this long. */
    private static final long SHORT_TIMEOUT_NANOS = 1_000_000_000;

    /** 2 kB a second keeps a client in time. That is a quarter of a link of 64 kbit/s. */
    private static final long NANOS_A_BYTE = 500_000;

    private final Turn turn;
    private long startedNanos;
    private long progressedNanos;
    /** Whether its caller has run short of memory since the client last made progress. */
    private boolean shortOfMemory;

    private boolean paused;

    ClientDeadline(Turn turn, long nowNanos) {
        this.turn = turn;
        restart(nowNanos);
    }

    /** It is the server's turn, until {@link #restart}. */
    void pause() {
        paused = true;
    }

    void restart(long nowNanos) {
        paused = false;
        startedNanos = nowNanos;
        progressed(nowNanos, 0);
    }

    void progressed(long nowNanos, int bytes) {
        startedNanos += Math.min(nowNanos - startedNanos, bytes * NANOS_A_BYTE);
        turn.progressed(startedNanos);
        progressedNanos = nowNanos;
        shortOfMemory = false;
    }

    boolean isOverdue(long nowNanos, boolean callerRanShort) {
        shortOfMemory |= callerRanShort;
        return !paused
                && (nowNanos - startedNanos >= ConnectionLimiter.CLIENT_TIMEOUT_NANOS
                        || (shortOfMemory && nowNanos - progressedNanos >= SHORT_TIMEOUT_NANOS));
    }
}
