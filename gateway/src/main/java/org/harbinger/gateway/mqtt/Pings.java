package org.harbinger.gateway.mqtt;

import java.util.ArrayDeque;

/**
 * Bounds how long a message has been on its way. A connection keeps its order, so whatever follows the answer to a ping left the broker
 * after that ping left us, however slow the link is and whichever side has paused.
 *
 * <p>The bound is up to a second early. A message's arrival is no bound at all, since a stall between two pings leaves no trace.
 */
final class Pings {
    /** Further pings are only counted, which leaves the bound older than it need be. */
    private static final int MOST_TIMED = 3_600;

    static final long PERIOD_MILLIS = 1_000;

    private record Ping(long number, long sentMillis) {}

    private final ArrayDeque<Ping> open = new ArrayDeque<>();
    private long sent;
    private long answered;
    private long earliestMillis;

    Pings(long connectingMillis) {
        earliestMillis = connectingMillis;
    }

    void sent(long wallMillis) {
        sent++;
        if (open.size() < MOST_TIMED) {
            open.add(new Ping(sent, wallMillis));
        }
    }

    void answered() {
        answered++;
        if (!open.isEmpty() && open.getFirst().number <= answered) {
            earliestMillis = open.remove().sentMillis;
        }
    }

    /** When a message that arrives now left the broker, at the earliest. */
    long earliestMillis() {
        return earliestMillis;
    }
}
