package org.harbinger.core.table;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.IntConsumer;

/**
 * The slots that the last few entries of a shard's log wrote to, so that a watch need not look at the others. Entries have
 * the same numbers on every replica, so any replica can carry on from where another left off. One thread writes; any may read.
 */
public final class RecentWrites {
    /** The {@link #lastEntry} of a table that has not been told of any. */
    public static final long NO_ENTRY = 0;

    /** Both bounds cover several seconds of a busy shard. */
    private static final int MOST_ENTRIES = 128;

    private static final int MOST_WRITES = 4_096;

    /** Each write is a slot, or the complement of a slot whose registration changed. */
    private record Applied(long entry, IntList writes) {}

    private final Deque<Applied> kept = new ConcurrentLinkedDeque<>();
    private final IntArrayList pending = new IntArrayList();
    private int keptEntries;
    private int keptWrites;
    private volatile long forgottenThrough = Long.MAX_VALUE;
    private volatile long lastEntry = NO_ENTRY;

    RecentWrites() {}

    void note(int write) {
        boolean repeat = !pending.isEmpty() && pending.topInt() == write;
        // An entry with too many writes is forgotten at once, so the rest of them need no room.
        if (lastEntry != NO_ENTRY && !repeat && pending.size() <= MOST_WRITES) {
            pending.add(write);
        }
    }

    /** The sensor was added, updated or removed. */
    void noteRegistration(int slot) {
        note(~slot);
    }

    /** Call it when an entry has been applied in full. The writes since the last call count as that entry's. */
    public void applied(long entry) {
        if (lastEntry == NO_ENTRY) {
            forgottenThrough = entry;
        } else if (!pending.isEmpty()) {
            kept.add(new Applied(entry, new IntArrayList(pending)));
            keptEntries++;
            keptWrites += pending.size();
        }
        pending.clear();
        while (keptEntries > MOST_ENTRIES || keptWrites > MOST_WRITES) {
            forgottenThrough = kept.getFirst().entry();
            keptEntries--;
            keptWrites -= kept.removeFirst().writes().size();
        }
        lastEntry = entry;
    }

    /** Whoever has read this number sees all that the entry wrote. */
    public long lastEntry() {
        return lastEntry;
    }

    /**
     * Passes on the slot of each write after an entry, perhaps more than once.
     *
     * @param registered takes the slots whose registration changed, and {@code observed} those of all other writes
     * @return false if some of those writes have been forgotten
     */
    public boolean since(long entry, IntConsumer observed, IntConsumer registered) {
        for (Applied applied : kept.reversed()) {
            if (applied.entry() <= entry) {
                break;
            }
            for (int i = 0; i < applied.writes().size(); i++) {
                int write = applied.writes().getInt(i);
                if (write < 0) {
                    registered.accept(~write);
                } else {
                    observed.accept(write);
                }
            }
        }
        // Read last, since the writer raises it before it drops an entry.
        return forgottenThrough <= entry;
    }
}
