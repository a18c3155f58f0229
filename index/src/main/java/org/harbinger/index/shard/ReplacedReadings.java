package org.harbinger.index.shard;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.harbinger.core.table.SensorTable;

/**
 * What a shard's sensors had said before their latest readings, so that a watch can show a peak that came and went between two of its
 * searches. It is neither stored nor replicated, and changes nothing that is. The group's loop writes; any thread may read.
 *
 * <p>journal/watching-every-reading.md has the designs that this was weighed against.
 */
public final class ReplacedReadings {
    /** These do not travel in a merge. So its donor stays sealed for this long, in which a watch searches twice. */
    public static final long LEAST_SEALED_NANOS = 1_000_000_000;

    /** In a shard of the usual size. A larger one keeps as many for each sensor. */
    static final int MOST_KEPT = 8_192;

    private static final int SENSORS_FOR_EACH_KEPT = 3;

    /** One that is kept, apart from the letters of its id. */
    private static final long REPLACED_BYTES = 128;

    /** A watch that has not searched for this long has been told that it is blind. */
    private static final long KEPT_NANOS = 15_000_000_000L;

    /**
     * A sensor as it stood until an entry replaced what it had said.
     *
     * @param value what its label went by, or NaN if it was out of service
     * @param saidMillis when it said that, or {@link Long#MIN_VALUE} if that was in doubt
     * @param isShown whether that is the reading in the last three. A waiting push, a closure and a dispute have no number.
     */
    public record Replaced(
            long entry,
            long appliedNanos,
            byte[] idUtf8,
            double lat,
            double lon,
            double value,
            long saidMillis,
            boolean isShown,
            double shownValue,
            long seq,
            long takenAtMillis) {}

    /**
     * What was replaced after some entry, oldest first.
     *
     * @param isWhole false if some of it is no longer kept, or this replica never applied it
     * @param lacksUnnumbered whether something that has no number may be missing, which no gap in a sensor's numbers would show
     */
    public record Since(List<Replaced> replaced, boolean isWhole, boolean lacksUnnumbered) {}

    private final Deque<Replaced> kept = new ArrayDeque<>();
    private long wholeAfterEntry = Long.MAX_VALUE;
    private long appliedAfterEntry = Long.MAX_VALUE;
    private long unnumberedDroppedThrough;
    private long idBytes;
    private long entry;
    private long nowNanos;

    /** Call it before an entry is applied. */
    synchronized void begin(long nextEntry, long nanos) {
        wholeAfterEntry = Math.min(wholeAfterEntry, nextEntry - 1);
        appliedAfterEntry = Math.min(appliedAfterEntry, nextEntry - 1);
        entry = nextEntry;
        nowNanos = nanos;
        dropExpired(nanos);
    }

    /** A quiet shard has no entries, so housekeeping calls it too. */
    synchronized void dropExpired(long nanos) {
        while (!kept.isEmpty() && nanos - kept.getFirst().appliedNanos > KEPT_NANOS) {
            dropOldest();
        }
    }

    /** Call it when a snapshot takes the place of entries. */
    synchronized void skippedEntries() {
        kept.clear();
        idBytes = 0;
        wholeAfterEntry = Long.MAX_VALUE;
        appliedAfterEntry = Long.MAX_VALUE;
    }

    public synchronized long heapBytes() {
        return kept.size() * REPLACED_BYTES + idBytes;
    }

    /** Runs what may give a sensor a newer reading. It is noted first, so whoever sees the new one finds the old one here. */
    public <T> T aroundGetting(ShardState state, int slot, Supplier<T> change) {
        NewestObservation before = state.newest.get(slot);
        add(describe(state, slot));
        T result = change.get();
        settle(
                !Objects.equals(before, state.newest.get(slot)),
                Math.max(MOST_KEPT, state.table.size() / SENSORS_FOR_EACH_KEPT));
        return result;
    }

    public void around(ShardState state, int slot, Runnable change) {
        var _ = aroundGetting(state, slot, () -> {
            change.run();
            return true;
        });
    }

    private Replaced describe(ShardState state, int slot) {
        SensorTable table = state.table;
        boolean closed = table.has(slot, SensorTable.OUT_OF_SERVICE);
        long saidMillis = state.contents.search().evidence().atMillis(slot);
        boolean isShown =
                !closed && saidMillis != Long.MIN_VALUE && table.seq(slot) != 0 && !state.pushNumbers.isWaiting(slot);
        return new Replaced(
                entry,
                nowNanos,
                table.idUtf8(slot),
                table.lat(slot),
                table.lon(slot),
                closed ? Double.NaN : state.contents.forecaster().lastValue(slot),
                saidMillis,
                isShown,
                table.value(slot),
                table.seq(slot),
                table.takenAtMillis(slot));
    }

    private synchronized void add(Replaced replaced) {
        kept.addLast(replaced);
        idBytes += replaced.idUtf8.length;
    }

    private synchronized void settle(boolean wasReplaced, int mostKept) {
        if (!wasReplaced) {
            idBytes -= kept.removeLast().idUtf8.length;
        } else if (kept.size() > mostKept) {
            dropOldest();
        }
    }

    private void dropOldest() {
        Replaced dropped = kept.removeFirst();
        idBytes -= dropped.idUtf8.length;
        wholeAfterEntry = dropped.entry;
        // A sensor's first reading replaces nothing.
        if (!dropped.isShown && (dropped.seq != 0 || dropped.saidMillis != Long.MIN_VALUE)) {
            unnumberedDroppedThrough = dropped.entry;
        }
    }

    /** {@code lastApplied} is the last entry that the caller's rows show. If it is 0, the caller will ask for the same again. */
    public synchronized Since since(long afterEntry, long lastApplied) {
        List<Replaced> found = new ArrayList<>();
        for (Replaced replaced : kept.reversed()) {
            if (replaced.entry <= afterEntry) {
                break;
            }
            found.add(replaced);
        }
        boolean isWhole = wholeAfterEntry <= afterEntry || lastApplied == afterEntry;
        boolean missedEntries = appliedAfterEntry > afterEntry && lastApplied > afterEntry;
        return new Since(
                found.reversed(),
                isWhole && afterEntry > 0 && lastApplied > 0,
                afterEntry > 0 && (missedEntries || unnumberedDroppedThrough > afterEntry));
    }
}
