package org.harbinger.index.probe;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.harbinger.runtime.Loop;

/**
 * The queries that are waiting for sensors. However many wait for one sensor, they share its one probe. A query looks again only
 * when all its sensors have answered or its time is up, so only then do their outcomes need an entry. For the group's loop.
 */
final class Waiters {
    /** Kept for the last outcomes to be committed. */
    private static final long COMMIT_MILLIS = 8;

    private static final class Waiter {
        final Set<String> pending;
        final long deadlineMillis;
        final Runnable onEnd;

        Waiter(Set<String> ids, long deadlineMillis, Runnable onEnd) {
            this.pending = new HashSet<>(ids);
            this.deadlineMillis = deadlineMillis;
            this.onEnd = onEnd;
        }
    }

    private final Loop loop;
    private final Map<String, List<Waiter>> bySensor = new HashMap<>();
    /** Those for whom another beat will come in time. */
    private final Set<Waiter> listening = new LinkedHashSet<>();

    Waiters(Loop loop) {
        this.loop = loop;
    }

    /** Runs {@code onEnd} once each of {@code ids} has been {@linkplain #release released}, or at the last beat before the deadline. */
    void await(Set<String> ids, long deadlineMillis, Runnable onEnd) {
        Waiter waiter = new Waiter(ids, deadlineMillis, onEnd);
        ids.forEach(id -> bySensor.computeIfAbsent(id, _ -> new ArrayList<>(2)).add(waiter));
        listening.add(waiter);
    }

    boolean needsBeats() {
        return !listening.isEmpty();
    }

    /**
     * Call at each beat while that is {@linkplain #needsBeats needed}. Says whether any waiter needs nothing more than an entry with
     * the outcomes that are {@code heard}.
     */
    boolean beat(long nowMillis, Predicate<String> heard) {
        boolean needsEntry = false;
        for (Waiter waiter : listening.toArray(Waiter[]::new)) {
            if (nowMillis + BatchTimer.PERIOD_MILLIS + COMMIT_MILLIS > waiter.deadlineMillis) {
                stopListening(waiter, nowMillis, heard);
            }
            needsEntry = needsEntry
                    || (!waiter.pending.isEmpty() && waiter.pending.stream().allMatch(heard));
        }
        return needsEntry;
    }

    private void stopListening(Waiter waiter, long nowMillis, Predicate<String> heard) {
        listening.remove(waiter);
        giveUp(waiter, heard.negate());
        if (!waiter.pending.isEmpty()) {
            loop.schedule(Math.max(0, waiter.deadlineMillis - nowMillis) * 1_000_000, () -> giveUp(waiter, _ -> true));
        }
    }

    private void giveUp(Waiter waiter, Predicate<String> which) {
        for (String id : waiter.pending.stream().filter(which).toList()) {
            bySensor.computeIfPresent(id, (_, all) -> all.remove(waiter) && all.isEmpty() ? null : all);
            settle(waiter, id);
        }
    }

    void release(String id) {
        List<Waiter> waiters = bySensor.remove(id);
        if (waiters != null) {
            waiters.forEach(waiter -> settle(waiter, id));
        }
    }

    private void settle(Waiter waiter, String id) {
        waiter.pending.remove(id);
        if (waiter.pending.isEmpty()) {
            listening.remove(waiter);
            // Not from inside the entry being applied, which may hold more readings.
            loop.execute(waiter.onEnd);
        }
    }
}
