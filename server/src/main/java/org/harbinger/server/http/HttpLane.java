package org.harbinger.server.http;

import java.util.LinkedHashSet;
import org.harbinger.runtime.Loop;

/** What the connections of one event loop share. Not thread-safe. */
final class HttpLane {
    /** Each holds up to a page of rows, about 1 MB. */
    private static final int MAX_BLOCKED_TRANSFERS = 128;

    /** So does each of these. With no bound, a burst of large answers would all be half sent at once. */
    private static final int MAX_YIELDING_TRANSFERS = 16;

    private static final long LAG_PERIOD_NANOS = 100_000_000;

    private final Loop loop;
    private final LinkedHashSet<Transfer> blocked = new LinkedHashSet<>();
    private int yielding;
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

    /** Notes that a reader's socket is full. If too many are, the one that has been full for longest is cut. */
    void blocked(Transfer transfer) {
        blocked.add(transfer);
        if (blocked.size() > MAX_BLOCKED_TRANSFERS) {
            blocked.removeFirst().cut();
        }
    }

    void unblocked(Transfer transfer) {
        blocked.remove(transfer);
    }
}
