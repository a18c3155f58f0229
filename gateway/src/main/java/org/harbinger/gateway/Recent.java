package org.harbinger.gateway;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.harbinger.runtime.Clock;

/** A set that forgets each member a fixed time after it was last added. Any thread. */
final class Recent<T> {
    private final SequencedMap<T, Long> addedNanos = new LinkedHashMap<>();
    private final Clock clock;
    private final long lifeNanos;

    Recent(Clock clock, long lifeMillis) {
        this.clock = clock;
        this.lifeNanos = lifeMillis * 1_000_000;
    }

    synchronized void add(T member) {
        forgetOld();
        addedNanos.putLast(member, clock.monotonicNanos());
    }

    synchronized boolean contains(T member) {
        forgetOld();
        return addedNanos.containsKey(member);
    }

    private void forgetOld() {
        long nowNanos = clock.monotonicNanos();
        while (!addedNanos.isEmpty() && nowNanos - addedNanos.firstEntry().getValue() >= lifeNanos) {
            addedNanos.pollFirstEntry();
        }
    }
}
