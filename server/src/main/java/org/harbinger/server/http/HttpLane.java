package org.harbinger.server.http;

import java.util.LinkedHashSet;
import org.harbinger.runtime.Loop;

/** What the connections of one event loop share. Not thread-safe. */
final class HttpLane {
    /** Each holds up to a page of rows, about 1 MB. */
    private static final int MAX_BLOCKED_TRANSFERS = 128;

    /** So does each of these. With no bound, a burst of large answers would all be half sent at once. */
    private static final int MAX_YIELDING_TRANSFERS = 16;

    /** And so does each reply that waits for room on an HTTP/2 connection. */
    private static final int MAX_WAITING_REPLIES = 1024;

    private static final long LAG_PERIOD_NANOS = 100_000_000;

    /** A reply that waits for its reader. */
    interface Blocked {
        void cut();
    }

    private final Loop loop;
    private final LinkedHashSet<Blocked> blocked = new LinkedHashSet<>();
    private int yielding;
    private int waiting;
    private long tickedNanos = System.nanoTime();
    private volatile long lagNanos;

    HttpLane(Loop loop) {
        this.loop = loop;
        loop.repeat(LAG_PERIOD_NANOS, () -> {
            long nowNanos = System.nanoTime();
            lagNanos = Math.max(0, nowNanos - tickedNanos - LAG_PERIOD_NANOS);
            tickedNanos = nowNanos;
        });
    }

    Loop loop() {
        return loop;
    }

    /** How late the loop's last timer was. Any thread may ask. */
    long lagNanos() {
        return lagNanos;
    }

    /** Whether a transfer should go straight on to its next piece, since enough others are waiting for their turn. */
    boolean isCrowded() {
        return yielding >= MAX_YIELDING_TRANSFERS;
    }

    void yielded() {
        yielding++;
    }

    void resumed() {
        yielding--;
    }

    boolean mayWait() {
        return waiting < MAX_WAITING_REPLIES;
    }

    void countWaiting(int more) {
        waiting += more;
    }

    /** Notes that a reader's socket or window is full. If too many are, the one that has been full for longest is cut. */
    void blocked(Blocked transfer) {
        blocked.add(transfer);
        if (blocked.size() > MAX_BLOCKED_TRANSFERS) {
            blocked.removeFirst().cut();
        }
    }

    void unblocked(Blocked transfer) {
        blocked.remove(transfer);
    }
}
