package org.harbinger.index.shard;

import org.harbinger.core.table.TimeInterval;
import org.harbinger.index.shard.wire.Interval;

/** Converts a span of time to and from its stored form, which has no start if the span is undated. */
public final class StoredIntervals {
    private StoredIntervals() {}

    static TimeInterval read(Interval stored) {
        return new TimeInterval(stored.hasEarliestMs() ? stored.getEarliestMs() : Long.MIN_VALUE, stored.getLatestMs());
    }

    public static Interval.Builder of(TimeInterval interval) {
        Interval.Builder stored = Interval.newBuilder().setLatestMs(interval.latestMillis());
        return interval.isDated() ? stored.setEarliestMs(interval.earliestMillis()) : stored;
    }
}
