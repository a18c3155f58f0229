package org.harbinger.index.audit;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import org.harbinger.index.audit.wire.UsageCount;
import org.harbinger.index.audit.wire.UsageCount.Figure;
import org.harbinger.runtime.Clock;

/** Counts one server's events of the past hour, by gateway or app. Only the operator can make new names. Thread-safe. */
public final class RecentCounts {
    private static final int MINUTES = 60;
    private static final long MINUTE_NANOS = 60_000_000_000L;

    private record Key(Figure figure, String name) {}

    private static final class Counter {
        final LongAdder total = new LongAdder();

        /** The total at the start of each minute, by the number of the minute modulo 60. */
        final long[] atMinute = new long[MINUTES];
    }

    private final Map<Key, Counter> counters = new ConcurrentHashMap<>();
    private final Clock clock;
    private final long startNanos;
    private long minute;
    private volatile long lastLossNanos;

    RecentCounts(Clock clock) {
        this.clock = clock;
        this.startNanos = clock.monotonicNanos();
        this.lastLossNanos = startNanos;
    }

    public void add(Figure figure, String name) {
        counters.computeIfAbsent(new Key(figure, name), _ -> new Counter())
                .total
                .increment();
    }

    /** Some events up to now are in nobody's counts. So it is at a start, since an earlier run's counts are gone. */
    void noteLoss() {
        lastLossNanos = clock.monotonicNanos();
    }

    boolean coversWholeHour() {
        return clock.monotonicNanos() - lastLossNanos >= MINUTES * MINUTE_NANOS;
    }

    /** Notes the start of a new minute. Call it every few seconds. */
    synchronized void advance() {
        for (long now = (clock.monotonicNanos() - startNanos) / MINUTE_NANOS; minute < now; ) {
            int slot = slotOf(++minute);
            counters.values().forEach(counter -> counter.atMinute[slot] = counter.total.sum());
        }
    }

    /** Those with an event in the past hour, in no order. */
    synchronized List<UsageCount> counts() {
        advance();
        long lastMinute = Math.max(0, minute - 1);
        double seconds = Math.max(1, (clock.monotonicNanos() - startNanos - lastMinute * MINUTE_NANOS) / 1e9);
        return counters.entrySet().stream()
                .map(entry -> {
                    long total = entry.getValue().total.sum();
                    long[] atMinute = entry.getValue().atMinute;
                    return UsageCount.newBuilder()
                            .setFigure(entry.getKey().figure)
                            .setName(entry.getKey().name)
                            .setTotal(total - atMinute[slotOf(minute + 1)])
                            .setPerS((total - atMinute[slotOf(lastMinute)]) / seconds)
                            .build();
                })
                .filter(count -> count.getTotal() > 0)
                .toList();
    }

    private static int slotOf(long minute) {
        return (int) (minute % MINUTES);
    }
}
