package org.harbinger.server.http;

/** Who is calling on a connection, whose turn it is, and since when. Its loop writes, and any thread reads. */
final class Turn {
    /** Unless it {@code isServers} turn, the server is waiting for the client to send a request or to read a reply. */
    record State(String caller, boolean isServers, long lastedNanos) {}

    private volatile String caller = HttpFront.STRANGER;
    private volatile long sinceNanos = System.nanoTime();
    private volatile boolean servers;
    private int handling;

    void calledBy(String lastCaller) {
        caller = lastCaller;
    }

    /** Of a connection's streams, the one that has made the latest progress counts. */
    void progressed(long atNanos) {
        sinceNanos = atNanos - sinceNanos > 0 ? atNanos : sinceNanos;
    }

    void handlingBegan() {
        if (handling++ == 0) {
            servers = true;
        }
    }

    void handlingEnded() {
        if (--handling == 0) {
            sinceNanos = System.nanoTime();
            servers = false;
        }
    }

    /** False if it has named another caller since. */
    boolean isStill(State earlier) {
        return caller.equals(earlier.caller);
    }

    State stateAt(long nowNanos) {
        return new State(caller, servers, Math.max(0, nowNanos - sinceNanos));
    }
}
