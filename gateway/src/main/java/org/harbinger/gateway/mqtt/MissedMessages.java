package org.harbinger.gateway.mqtt;

import java.util.HashSet;
import java.util.OptionalLong;
import java.util.Set;

/**
 * Puts a sensor in doubt when the durable subscription brings a message with no time that the live one may have missed. It cannot be used,
 * but the value before it is over. If the live subscription did get it, its reading has a later date than the doubt. Thread-safe.
 */
final class MissedMessages {
    /** About 20 MB. A sensor that is forgotten costs one more line. */
    private static final int MOST_SENSORS = 200_000;

    /** The sensors for which the cluster needs no word of what came before the live connection. */
    private final Set<String> settled = new HashSet<>();

    private OptionalLong liveSinceMillis = OptionalLong.empty();

    synchronized void liveBegan(long millis) {
        liveSinceMillis = OptionalLong.of(millis);
        settled.clear();
    }

    synchronized void liveEnded() {
        liveSinceMillis = OptionalLong.empty();
    }

    /** Call it for each such message that the live subscription gets. */
    synchronized void settle(String sensor) {
        if (settled.size() == MOST_SENSORS) {
            settled.clear();
        }
        settled.add(sensor);
    }

    /** The latest time at which the live subscription can have missed it. Empty if the cluster need not be told. */
    synchronized OptionalLong doubtMillis(String sensor, long nowMillis) {
        if (liveSinceMillis.isEmpty()) {
            return OptionalLong.of(nowMillis);
        }
        boolean isSettled = settled.contains(sensor);
        settle(sensor);
        return isSettled ? OptionalLong.empty() : OptionalLong.of(liveSinceMillis.getAsLong() - 1);
    }
}
