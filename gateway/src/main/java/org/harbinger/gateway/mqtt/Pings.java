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

    private record Ping(long number, long sentMillis, long acknowledged) {}

    private final ArrayDeque<Ping> open = new ArrayDeque<>();
    private long sent;
    private long answered;
    private long earliestMillis;
    private long acknowledged;

    Pings(long connectingMillis) {
        earliestMillis = connectingMillis;
    }

    /** {@code acknowledgedSoFar} counts the acknowledgements that went out before it. */
    void sent(long wallMillis, long acknowledgedSoFar) {
        sent++;
        if (open.size() < MOST_TIMED) {
            open.add(new Ping(sent, wallMillis, acknowledgedSoFar));
        }
    }

    void answered() {
        answered++;
        if (!open.isEmpty() && open.getFirst().number <= answered) {
            Ping ping = open.remove();
            earliestMillis = ping.sentMillis;
            acknowledged = ping.acknowledged;
        }
    }

    /** How many acknowledgements the broker had surely seen when it last answered. */
    long acknowledged() {
        return acknowledged;
    }

    /** When a message that arrives now left the broker, at the earliest. */
    long earliestMillis() {
        return earliestMillis;
    }
}
