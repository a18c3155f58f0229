package org.harbinger.gateway.mqtt;

import java.util.ArrayDeque;

/**
 * Bounds how long a message has been on its way. A connection keeps its order, so whatever follows the answer to a ping left the broker
 * after that ping left us, however slow the link is and whichever side has paused.
 *
 * <p>That bound is up to a second early, which would put a message before a read that it followed. So while the pings come back on time, a
 * message is taken to have travelled no longer than the last ping did.
 */
final class Pings {
    /** Further pings are only counted, which leaves the bound older than it need be. */
    private static final int MOST_TIMED = 3_600;

    static final long PERIOD_MILLIS = 1_000;

    /** How much longer than the last a ping may take, and be on time. */
    private static final long JITTER_MILLIS = 100;

    private record Ping(long number, long sentMillis) {}

    private final ArrayDeque<Ping> open = new ArrayDeque<>();
    private long sent;
    private long answered;
    private long earliestMillis;
    private long roundTripMillis = Long.MAX_VALUE;

    Pings(long connectingMillis) {
        earliestMillis = connectingMillis;
    }

    void sent(long wallMillis) {
        sent++;
        if (open.size() < MOST_TIMED) {
            open.add(new Ping(sent, wallMillis));
        }
    }

    void answered(long wallMillis) {
        answered++;
        if (!open.isEmpty() && open.getFirst().number <= answered) {
            earliestMillis = open.remove().sentMillis;
            roundTripMillis = Math.max(0, wallMillis - earliestMillis);
        }
    }

    /** When a message that arrives now left the broker, at the earliest. */
    long earliestMillis(long wallMillis) {
        boolean isOnTime = roundTripMillis <= PERIOD_MILLIS
                && wallMillis - earliestMillis <= PERIOD_MILLIS + roundTripMillis + JITTER_MILLIS;
        return isOnTime ? Math.max(earliestMillis, wallMillis - roundTripMillis) : earliestMillis;
    }
}
