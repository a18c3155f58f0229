package org.harbinger.runtime;

import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Lets a few warnings through each minute, and counts the rest, since thousands of peers can fail at once. Thread-safe. */
final class Warnings {
    static final int MOST_A_MINUTE = 20;

    private static final long MINUTE_NANOS = TimeUnit.MINUTES.toNanos(1);

    private final Clock clock;
    private final Consumer<String> log;
    private long minuteBeganNanos;
    private int logged;
    private long leftOut;

    Warnings(Clock clock, Consumer<String> log) {
        this.clock = clock;
        this.log = log;
        this.minuteBeganNanos = clock.monotonicNanos();
    }

    /** The text may hold an address from anywhere, so its control characters are replaced. */
    synchronized void warn(String text) {
        if (clock.monotonicNanos() - minuteBeganNanos >= MINUTE_NANOS) {
            minuteBeganNanos = clock.monotonicNanos();
            logged = 0;
        }
        if (logged == MOST_A_MINUTE) {
            leftOut++;
            return;
        }
        logged++;
        String earlier = leftOut == 0 ? "" : " (" + leftOut + " earlier warnings about connections were left out)";
        leftOut = 0;
        log.accept(text.replaceAll("\\p{Cc}", "?") + earlier);
    }
}
