package org.harbinger.core.softstate;

import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Advice is state that upholds no promise and can be learnt again: the planner's sums and the calibrations. Its owner
 * discards it when it throws or holds a number that is not finite, and says so here. Models, readings, sequence numbers and
 * ledgers are not soft state. Any thread.
 */
public final class SoftState {
    private static final Logger LOG = LoggerFactory.getLogger(SoftState.class);
    private static final AtomicLong RESETS = new AtomicLong();
    private static final ThreadLocal<@Nullable RuntimeException> LAST = new ThreadLocal<>();

    private SoftState() {}

    /** Since this process started. */
    public static long resets() {
        return RESETS.get();
    }

    /** The fault behind it; null if there has been none. A simulation has a thread to itself, and tells by this. */
    public static @Nullable RuntimeException lastResetOnThisThread() {
        return LAST.get();
    }

    /** A fault may come back at every step, so only the first, second, fourth and so on are logged. */
    public static void noteReset(String what, RuntimeException fault) {
        LAST.set(fault);
        long resets = RESETS.incrementAndGet();
        if (Long.bitCount(resets) == 1) {
            LOG.warn("{} failed, and is learnt again. That is reset {} on this server.", what, resets, fault);
        }
    }

    public static void requireFinite(double number) {
        if (!Double.isFinite(number)) {
            throw new ArithmeticException("a sum is " + number);
        }
    }
}
