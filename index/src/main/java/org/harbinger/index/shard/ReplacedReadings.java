package org.harbinger.index.shard;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.harbinger.api.Attributes;
import org.harbinger.core.geo.Cells;
import org.harbinger.core.table.SensorTable;
import org.harbinger.index.shard.wire.Command;
import org.harbinger.index.shard.wire.Leaver;
import org.harbinger.index.shard.wire.ModelUpload;
import org.harbinger.index.shard.wire.Registration;
import org.jspecify.annotations.Nullable;

/**
 * What a shard's sensors had said before their latest readings, so that a watch can show a peak that came and went between two of its
 * searches. It is neither stored nor replicated, and changes nothing that is. The group's loop writes; any thread may read.
 *
 * <p>journal/watching-every-reading.md has the designs that this was weighed against.
 */
public final class ReplacedReadings {
    /** These do not travel in a split or a merge. So their shard keeps their sensors for this long, in which a watch searches twice. */
    public static final long LEAST_SEALED_NANOS = 1_000_000_000;

    /** In a shard of the usual size. A larger one keeps as many for each sensor. */
    static final int MOST_KEPT = 8_192;

    private static final int SENSORS_FOR_EACH_KEPT = 3;

    /** One that is kept, apart from the letters of its id. */
    private static final long REPLACED_BYTES = 144;

    /** A watch that has not searched for this long has been told that it is blind. */
    private static final long KEPT_NANOS = 15_000_000_000L;

    /**
     * A sensor as it stood until an entry replaced what it had said.
     *
     * @param value what its label went by, or NaN if it was out of service
     * @param saidMillis when it said that, or {@link Long#MIN_VALUE} if that was in doubt
     * @param isShown whether that is the reading in the last three. A waiting push, a closure and a dispute have no number.
     * @param editedFrom its attributes, if what replaced it was an edit, a move or a removal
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
            long takenAtMillis,
            @Nullable Attributes editedFrom) {}

    /**
     * What was replaced after some entry, oldest first.
     *
     * @param isWhole false if some of it is no longer kept, or this replica never applied it
     * @param lacksUnnumbered whether something that has no number may be missing, which no gap in a sensor's numbers would show
     * @param hasEdits whether any sensor has been registered, edited or removed
     * @param nowNanos on the clock of {@link Replaced#appliedNanos}
     */
    public record Since(
            List<Replaced> replaced, boolean isWhole, boolean lacksUnnumbered, boolean hasEdits, long nowNanos) {}

    private final LongSupplier monotonicNanos;

    /** How many are kept for each hash of an id. */
    private final Int2IntOpenHashMap keptByIdHash = new Int2IntOpenHashMap();

    private final Deque<Replaced> kept = new ArrayDeque<>();
    private long wholeAfterEntry = Long.MAX_VALUE;
    private long appliedAfterEntry = Long.MAX_VALUE;
    private long unnumberedDroppedThrough;
    private long idBytes;
    private long entry;
    private long nowNanos;
    private long lastEditEntry;

    /** For a state that no watch follows. */
    public ReplacedReadings() {
        this(() -> 0);
    }

    ReplacedReadings(LongSupplier monotonicNanos) {
        this.monotonicNanos = monotonicNanos;
    }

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
        keptByIdHash.clear();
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
        add(describe(state, slot, null));
        T result = change.get();
        settle(!Objects.equals(before, state.newest.get(slot)), state);
        return result;
    }

    public void around(ShardState state, int slot, Runnable change) {
        var _ = aroundGetting(state, slot, () -> {
            change.run();
            return true;
        });
    }

    /**
     * Call it before any command. An edit can hide or drop what its sensor has just said, so that is noted. A sensor with no note has said
     * nothing that a watch has yet to see, so a bulk edit crowds nothing out.
     */
    void beforeEdits(ShardState state, Command command) {
        for (String id : editedBy(command)) {
            int slot = state.table.slotOf(id);
            // A sealed range refuses edits. Their senders try until the split ends, and a fresh note would hold that
            // up.
            boolean mayChange = slot != SensorTable.NO_SLOT && state.isWritable(state.table.cell(slot));
            if (noteEdit(mayChange ? state.table.idUtf8(slot) : null)) {
                add(describe(state, slot, state.table.attributes(slot)));
                settle(true, state);
            }
        }
    }

    private static List<String> editedBy(Command command) {
        return switch (command.getCommandCase()) {
            case PLACE ->
                command.getPlace().getRowsList().stream()
                        .map(Registration::getId)
                        .toList();
            case FREEZE ->
                command.getFreeze().getRowsList().stream().map(Leaver::getId).toList();
            case DEPART ->
                command.getDepart().getRowsList().stream().map(Leaver::getId).toList();
            case UPLOAD_MODELS ->
                command.getUploadModels().getRowsList().stream()
                        .map(ModelUpload::getId)
                        .toList();
            default -> List.of();
        };
    }

    /** Says whether the sensor may have a note. {@code idUtf8} is null if it cannot be edited here. */
    private synchronized boolean noteEdit(byte @Nullable [] idUtf8) {
        lastEditEntry = entry;
        return idUtf8 != null && keptByIdHash.containsKey(Arrays.hashCode(idUtf8));
    }

    /** Whether a sensor from this cell on has a note that a watch may have had no time to fetch. */
    synchronized boolean hasFreshFrom(long cell) {
        long nanos = monotonicNanos.getAsLong();
        return kept.reversed().stream()
                .takeWhile(replaced -> nanos - replaced.appliedNanos < LEAST_SEALED_NANOS)
                .anyMatch(replaced -> Cells.of(replaced.lat, replaced.lon) >= cell);
    }

    private Replaced describe(ShardState state, int slot, @Nullable Attributes editedFrom) {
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
                table.takenAtMillis(slot),
                editedFrom);
    }

    private synchronized void add(Replaced replaced) {
        kept.addLast(replaced);
        count(replaced, 1);
    }

    private void count(Replaced replaced, int change) {
        idBytes += (long) change
                * (replaced.idUtf8.length + (replaced.editedFrom == null ? 0 : replaced.editedFrom.packed().length));
        int hash = Arrays.hashCode(replaced.idUtf8);
        if (keptByIdHash.addTo(hash, change) + change == 0) {
            keptByIdHash.remove(hash);
        }
    }

    private synchronized void settle(boolean wasReplaced, ShardState state) {
        if (!wasReplaced) {
            count(kept.removeLast(), -1);
        } else if (kept.size() > Math.max(MOST_KEPT, state.table.size() / SENSORS_FOR_EACH_KEPT)) {
            dropOldest();
        }
    }

    private void dropOldest() {
        Replaced dropped = kept.removeFirst();
        count(dropped, -1);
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
        boolean hasEdits = lastEditEntry > afterEntry;
        // A sensor that has been moved or removed has no later number to show a gap.
        boolean lacksUnnumbered = missedEntries || unnumberedDroppedThrough > afterEntry || (hasEdits && !isWhole);
        return new Since(
                found.reversed(),
                isWhole && afterEntry > 0,
                lacksUnnumbered && afterEntry > 0,
                hasEdits,
                monotonicNanos.getAsLong());
    }
}
