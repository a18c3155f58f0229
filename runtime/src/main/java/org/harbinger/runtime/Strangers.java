package org.harbinger.runtime;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The accepted connections that have yet to show a certificate, by the host that each came from. Thread-safe.
 *
 * @param <C> a connection
 */
final class Strangers<C> {
    private static final int MOST_KNOWN_HOSTS = 16_384;

    private final Map<Object, SequencedMap<C, BooleanSupplier>> byHost = new LinkedHashMap<>();

    /** The hosts that have shown a certificate, the latest last. */
    private final SequencedSet<Object> known = new LinkedHashSet<>();

    /** A host has shown a certificate, on a connection that either side dialled. */
    synchronized void know(Object host) {
        known.addLast(host);
        if (known.size() > MOST_KNOWN_HOSTS) {
            known.removeFirst();
        }
    }

    synchronized int countOf(Object host) {
        return byHost.containsKey(host) ? byHost.get(host).size() : 0;
    }

    synchronized void add(Object host, C connection, BooleanSupplier hasStalled) {
        byHost.computeIfAbsent(host, _ -> new LinkedHashMap<>()).put(connection, hasStalled);
    }

    synchronized int size() {
        return byHost.values().stream().mapToInt(Map::size).sum();
    }

    synchronized void remove(Object host, C connection) {
        byHost.computeIfPresent(host, (_, its) -> its.remove(connection) != null && its.isEmpty() ? null : its);
    }

    /**
     * Takes the oldest from the host that has most, so a flood from one place ends only its own. If no host has two, it takes
     * the oldest of an unknown host: any for a known newcomer, and otherwise only one that has stalled. Failing that it gives
     * null, since a crowd of servers that each pushed out the oldest would let no handshake finish.
     */
    synchronized @Nullable C takeLeastLikely(Object newcomersHost) {
        Map.Entry<Object, SequencedMap<C, BooleanSupplier>> busiest = byHost.entrySet().stream()
                .max(Comparator.comparingInt(host -> host.getValue().size()))
                .orElse(null);
        if (busiest != null && busiest.getValue().size() > 1) {
            return takeOldestOf(busiest);
        }
        boolean newcomerIsKnown = known.contains(newcomersHost);
        return byHost.entrySet().stream()
                .filter(host -> !known.contains(host.getKey()))
                .filter(host -> newcomerIsKnown
                        || host.getValue().firstEntry().getValue().getAsBoolean())
                .findFirst()
                .map(this::takeOldestOf)
                .orElse(null);
    }

    private C takeOldestOf(Map.Entry<Object, SequencedMap<C, BooleanSupplier>> host) {
        C oldest = host.getValue().firstEntry().getKey();
        remove(host.getKey(), oldest);
        return oldest;
    }
}
