package org.harbinger.server.http;

import java.util.LinkedHashSet;
import org.harbinger.runtime.Clock;
import org.harbinger.runtime.Loop;
import org.harbinger.runtime.Turnstile;
import org.harbinger.runtime.Uplink;

/** What the connections of one event loop share. Not thread-safe. */
final class HttpLane {
    /** Each holds up to a page of rows, about 1 MB. */
    private static final int MAX_BLOCKED_TRANSFERS = 128;

    /** So does each of these. With no bound, a burst of large answers would all be half sent at once. */
    private static final int MAX_YIELDING_TRANSFERS = 16;

    /** Over all lanes, the answers that may be queued in a congested network: a tenth of a second of 100 Mbit/s. */
    private static final long WINDOW_BYTES = 1_000_000;

    private final Loop loop;
    private final Turnstile turnstile;
    private final Admission admission = new Admission(System.nanoTime());
    private final LinkedHashSet<Transfer> blocked = new LinkedHashSet<>();
    private int yielding;

    HttpLane(Loop loop, Clock clock, Uplink uplink) {
        this.loop = loop;
        this.turnstile = new Turnstile(loop, clock, uplink, WINDOW_BYTES);
        loop.repeat(Admission.TICK_NANOS, () -> admission.tick(System.nanoTime()));
    }

    Loop loop() {
        return loop;
    }

    Turnstile turnstile() {
        return turnstile;
    }

    Admission admission() {
        return admission;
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
