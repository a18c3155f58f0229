package org.harbinger.gateway.mqtt;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.harbinger.api.Coverage;

/**
 * Works out for what time the bridge has been given every message. That begins when its last connection was subscribed, and ends at the
 * last ping that each has had answered, less any delay that the messages' own times show. Thread-safe.
 */
final class Hearing {
    /** One device's clock may be slow, so the least delay of so many messages counts. */
    private static final int TIMED_MESSAGES = 3;

    private final int connections;
    private final Map<Subscription.Receiver, Coverage> byConnection = new HashMap<>();
    private final long[] delaysMillis = new long[TIMED_MESSAGES];
    private int timed;

    Hearing(int connections) {
        this.connections = connections;
    }

    /** A broker that has a backlog answers pings in between, and so does one whose own source is behind. */
    synchronized void noteDelay(long millis) {
        delaysMillis[timed % TIMED_MESSAGES] = Math.max(0, millis);
        timed = timed == 2 * TIMED_MESSAGES - 1 ? TIMED_MESSAGES : timed + 1;
    }

    synchronized void ended(Subscription.Receiver connection) {
        byConnection.remove(connection);
    }

    /** Empty unless every connection is up. */
    synchronized Optional<Coverage> heard(Subscription.Receiver connection, Coverage own) {
        byConnection.put(connection, own);
        long sinceMillis = byConnection.values().stream()
                .mapToLong(Coverage::sinceMillis)
                .max()
                .orElseThrow();
        long throughMillis = byConnection.values().stream()
                        .mapToLong(Coverage::throughMillis)
                        .min()
                        .orElseThrow()
                - Arrays.stream(delaysMillis, 0, Math.min(timed, TIMED_MESSAGES))
                        .min()
                        .orElse(0);
        return byConnection.size() == connections && sinceMillis <= throughMillis
                ? Optional.of(new Coverage(sinceMillis, throughMillis))
                : Optional.empty();
    }
}
