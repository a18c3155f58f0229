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
    private static final int MOST_KNOWN_HOSTS = 16_384;

    private final Map<Object, SequencedSet<C>> byHost = new LinkedHashMap<>();

    /** The hosts that have shown a certificate, the latest last. */
    private final SequencedSet<Object> known = new LinkedHashSet<>();

    /** A host has shown a certificate, on a connection that either side dialled. */
    synchronized void know(Object host) {
        known.addLast(host);
        if (known.size() > MOST_KNOWN_HOSTS) {
            known.removeFirst();
        }
    }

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
     * Takes the oldest from the host that has most, so a flood from one place ends only its own. If no host has two, only a
     * known newcomer takes a place, and only from an unknown host. Otherwise this gives null: a crowd of servers that each pushed
     * out the oldest would let no handshake finish.
     */
    synchronized @Nullable C takeLeastLikely(Object newcomersHost) {
        Map.Entry<Object, SequencedSet<C>> busiest = byHost.entrySet().stream()
                .max(Comparator.comparingInt(host -> host.getValue().size()))
                .orElse(null);
        if (busiest != null && busiest.getValue().size() > 1) {
            return takeOldestOf(busiest);
        }
        if (!known.contains(newcomersHost)) {
            return null;
        }
        return byHost.entrySet().stream()
                .filter(host -> !known.contains(host.getKey()))
                .findFirst()
                .map(this::takeOldestOf)
                .orElse(null);
    }

    private C takeOldestOf(Map.Entry<Object, SequencedSet<C>> host) {
        C oldest = host.getValue().getFirst();
        remove(host.getKey(), oldest);
        return oldest;
    }
}
