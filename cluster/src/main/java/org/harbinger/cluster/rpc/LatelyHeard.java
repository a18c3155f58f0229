package org.harbinger.cluster.rpc;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.harbinger.runtime.Clock;

/** What each server last said, for a while after it said so. Thread-safe. */
final class LatelyHeard<T> {
    private record Word<T>(T said, long heardNanos) {}

    private final Clock clock;
    private final long memoryNanos;
    private final Map<String, Word<T>> words = new HashMap<>();

    LatelyHeard(Clock clock, Duration memory) {
        this.clock = clock;
        this.memoryNanos = memory.toNanos();
    }

    /** Says whether the server had not been heard lately. */
    synchronized boolean note(String server, T said) {
        Word<T> last = words.put(server, new Word<>(said, clock.monotonicNanos()));
        return last == null || isOld(last);
    }

    synchronized SortedMap<String, T> byServer() {
        words.values().removeIf(this::isOld);
        SortedMap<String, T> said = new TreeMap<>();
        words.forEach((server, word) -> said.put(server, word.said()));
        return said;
    }

    private boolean isOld(Word<T> word) {
        return clock.monotonicNanos() - word.heardNanos() > memoryNanos;
    }
}
