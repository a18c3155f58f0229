package org.harbinger.server.routes;

import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Gives load balancers time to notice that a server is stopping: it fails their checks for a while, and still answers.
 * That ends early if nobody is checking. Thread-safe.
 */
public final class StopNotice {
    /** HAProxy's defaults take a server out after three failed checks, 2 s apart. */
    private static final Duration NOTICE = Duration.ofSeconds(7);

    private static final Duration FIRST_CHECK = Duration.ofMillis(2_200);
    private static final long WATCHED_NANOS = 30_000_000_000L;

    private final LongSupplier monotonicNanos;
    private long lastPassNanos;
    private long passBeforeNanos;
    private boolean given;
    private boolean heard;

    public StopNotice(LongSupplier monotonicNanos) {
        this.monotonicNanos = monotonicNanos;
        this.lastPassNanos = monotonicNanos.getAsLong() - WATCHED_NANOS;
        this.passBeforeNanos = lastPassNanos;
    }

    /** Whether a check of an otherwise ready server passes. */
    synchronized boolean passesCheck() {
        if (given) {
            heard = true;
        } else {
            passBeforeNanos = lastPassNanos;
            lastPassNanos = monotonicNanos.getAsLong();
        }
        return !given;
    }

    /** Fails every check from now on, and returns once a load balancer should have noticed. */
    public void give(Consumer<Duration> sleep) {
        synchronized (this) {
            given = true;
        }
        sleep.accept(FIRST_CHECK);
        if (isWatched()) {
            sleep.accept(NOTICE.minus(FIRST_CHECK));
        }
    }

    /** A script that waits for a start stops checking at its first pass, so it takes two to show a load balancer. */
    private synchronized boolean isWatched() {
        return heard || monotonicNanos.getAsLong() - passBeforeNanos < WATCHED_NANOS;
    }
}
