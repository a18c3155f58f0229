package org.harbinger.server.http;

/** Whose turn it is on a connection, and for how long it has been the client's. Its loop writes, and any thread reads. */
final class Turn {
    private volatile long clientsSinceNanos = System.nanoTime();
    private volatile boolean servers;
    private int handling;

    void progressed(long nowNanos) {
        clientsSinceNanos = nowNanos;
    }

    void handlingBegan() {
        if (handling++ == 0) {
            servers = true;
        }
    }

    void handlingEnded() {
        if (--handling == 0) {
            clientsSinceNanos = System.nanoTime();
            servers = false;
        }
    }

    /** How long the server has waited for the client to send a request or read a reply; negative if it is not waiting. */
    long waitedNanos(long nowNanos) {
        return servers ? -1 : Math.max(0, nowNanos - clientsSinceNanos);
    }
}
