package org.harbinger.server.routes;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Gives load balancers time to notice that a server is stopping: it fails their checks for a while, and still answers.
 * A server that nobody keeps checking has nobody to tell, and stops at once. Thread-safe.
 */
public final class StopNotice {
    /** HAProxy's defaults take a server out after three failed checks, 2 s apart. */
    private static final Duration NOTICE = Duration.ofSeconds(7);

    private static final long WATCHED_NANOS = 30_000_000_000L;

    private final LongSupplier monotonicNanos;
    private long lastPassNanos;
    private long passBeforeNanos;
    private boolean given;

    public StopNotice(LongSupplier monotonicNanos) {
        this.monotonicNanos = monotonicNanos;
        this.lastPassNanos = monotonicNanos.getAsLong() - WATCHED_NANOS;
        this.passBeforeNanos = lastPassNanos;
    }

    /** Whether a check of an otherwise ready server passes. */
    synchronized boolean passesCheck() {
        if (!given) {
            passBeforeNanos = lastPassNanos;
            lastPassNanos = monotonicNanos.getAsLong();
        }
        return !given;
    }

    /**
     * Fails every check from now on, and says how long to go on serving. A script that waits for a start stops checking
     * at its first pass, so it takes two to show a load balancer.
     */
    public synchronized Duration give() {
        given = true;
        return monotonicNanos.getAsLong() - passBeforeNanos < WATCHED_NANOS ? NOTICE : Duration.ZERO;
    }
}
