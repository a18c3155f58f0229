package org.harbinger.runtime;

/** The two clocks of a host. Any thread may read them. */
public interface Clock {
    /**
     * Nanoseconds since an arbitrary origin, which differs for each process. Never goes back, keeps running while the
     * process is paused, and runs within 0.1% of true time, except that it stops while the machine is suspended.
     */
    long monotonicNanos();

    /** Milliseconds since 1970 as the host believes. May jump either way, so no promise may rest on it. */
    long wallMillis();

    /** False while {@link #wallMillis} is known to be only a guess at how long ago earlier dates were. */
    default boolean givesAges() {
        return true;
    }
}
