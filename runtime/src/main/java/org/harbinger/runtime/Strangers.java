package org.harbinger.runtime;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * The accepted connections that have yet to show a certificate, by the host that each came from. Thread-safe.
 *
 * @param <C> a connection
 */
final class Strangers<C> {
    private final Map<Object, SequencedSet<C>> byHost = new LinkedHashMap<>();

    /** Gives how many others its host has. */
    synchronized int add(Object host, C connection) {
        SequencedSet<C> its = byHost.computeIfAbsent(host, _ -> new LinkedHashSet<>());
        its.add(connection);
        return its.size() - 1;
    }

    synchronized int size() {
        return byHost.values().stream().mapToInt(SequencedSet::size).sum();
    }

    synchronized void remove(Object host, C connection) {
        byHost.computeIfPresent(host, (_, its) -> its.remove(connection) && its.isEmpty() ? null : its);
    }

    /**
     * Takes the oldest from the host that has most, so a flood from one place ends only its own. Null if no host has two: a
     * crowd of servers that each pushed out the oldest would let no handshake finish.
     */
    synchronized @Nullable C takeLeastLikely() {
        Map.Entry<Object, SequencedSet<C>> busiest = byHost.entrySet().stream()
                .max(Comparator.comparingInt(host -> host.getValue().size()))
                .orElse(null);
        if (busiest == null || busiest.getValue().size() == 1) {
            return null;
        }
        C oldest = busiest.getValue().getFirst();
        remove(busiest.getKey(), oldest);
        return oldest;
    }
}
