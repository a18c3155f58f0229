package org.harbinger.index.search;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;
import org.harbinger.api.Reason;
import org.harbinger.runtime.Clock;
import org.jspecify.annotations.Nullable;

/**
 * The reads that leaders have refused this server in the last second. At a busy place most queries want the same few,
 * and each would otherwise ask again, wait, and search again, only to hear the same. Thread-safe.
 *
 * <p>If the refusal may soon end, the query that got it, known by a small number, does not heed it. So one goes on asking
 * while it has time, and a gateway that has room again is used.
 *
 * <p>It is a table of a fixed size in which a newer refusal replaces an older. Forgetting one costs a request.
 */
final class RecentRefusals {
    static final int NO_ASKER = 0;

    /** In place of the asker, for a refusal that every query heeds. */
    static final int LASTING = 255;

    private static final int ASKERS = 254;
    private static final int LIFE_MILLIS = 1_000;
    private static final int ENTRIES = 1 << 14;
    private static final int CLOCK_MASK = (1 << 24) - 1;
    private static final Reason[] REASONS = Reason.values();

    private final Clock clock;
    private final AtomicInteger askers = new AtomicInteger();
    /** From the top: 20 bits of the key's hash, 8 of the asker, 8 of the value's exponent, 4 of the reason and 24 of the time. */
    private final AtomicLongArray entries = new AtomicLongArray(ENTRIES);

    RecentRefusals(Clock clock) {
        this.clock = clock;
    }

    int newAsker() {
        return 1 + Math.floorMod(askers.getAndIncrement(), ASKERS);
    }

    void note(String id, String app, float value, Reason reason, int asker) {
        long hash = hash(id, app);
        entries.setOpaque(
                (int) hash & (ENTRIES - 1),
                (hash >>> 44 << 44)
                        | ((long) asker << 36)
                        | ((long) exponent(value) << 28)
                        | ((long) reason.ordinal() << 24)
                        | nowMillis());
    }

    /** Why such a read was refused, or null if it was not, or if this one is worth much more. */
    @Nullable
    Reason of(String id, String app, float value, int asker) {
        long hash = hash(id, app);
        long entry = entries.getOpaque((int) hash & (ENTRIES - 1));
        boolean holds = (entry ^ hash) >>> 44 == 0
                && ((entry >>> 36) & 0xFF) != asker
                && ((nowMillis() - entry) & CLOCK_MASK) < LIFE_MILLIS
                && exponent(value) <= ((entry >>> 28) & 0xFF) + 1;
        return holds ? REASONS[(int) (entry >>> 24) & 0xF] : null;
    }

    private static long hash(String id, String app) {
        return HashCommon.murmurHash3(((long) id.hashCode() << 32) ^ app.hashCode());
    }

    private static int exponent(float value) {
        return Math.getExponent(value) + Float.MAX_EXPONENT;
    }

    private long nowMillis() {
        return (clock.monotonicNanos() / 1_000_000) & CLOCK_MASK;
    }
}
