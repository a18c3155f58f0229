package org.harbinger.gateway;

import org.harbinger.runtime.Clock;

/** A clock that moves only when a test moves it. */
public final class SetClock implements Clock {
    /** 2027-01-15T08:00:00Z. */
    public static final long START_MILLIS = 1_800_000_000_000L;

    private volatile long millis = START_MILLIS;

    public void advance(long byMillis) {
        millis = wallMillis() + byMillis;
    }

    @Override
    public long monotonicNanos() {
        return (millis - START_MILLIS) * 1_000_000;
    }

    @Override
    public long wallMillis() {
        return millis;
    }
}
