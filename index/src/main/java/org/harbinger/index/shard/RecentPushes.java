package org.harbinger.index.shard;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import org.harbinger.core.table.NarrowColumn;
import org.harbinger.index.shard.wire.RecentPushList;
import org.harbinger.index.shard.wire.ShardTime;

/**
 * The times and values of the pushes that a shard has lately taken, by which it tells a repeat from a push that comes late.
 *
 * <p>They are kept in two generations, and the older is dropped whole when the younger has had enough. What is kept of one sensor
 * rests only on its own pushes and on the counts in {@link ShardTime}, so a state that was rebuilt without other sensors agrees with
 * the rest. A sensor takes its own along to another shard. Empty before cluster version 11. For one thread.
 *
 * <p>Replicas must agree on all of this, so a change needs a new cluster version. See journal/every-push-has-a-line.md.
 */
public final class RecentPushes {
    /** A generation ends at this many pushes, which bounds the heap. */
    static final int MOST_IN_A_GENERATION = 50_000;

    /** It ends at this age too, once it is worth dropping. That outlasts the tries of a request. */
    static final long GENERATION_MILLIS = 120_000;

    static final int LEAST_IN_A_GENERATION = 8_000;

    /** Of one sensor, in each generation. It bounds the time for a look, and what the sensor carries. */
    static final int MOST_OF_A_SENSOR = 2_000;

    private static final long PUSH_BYTES = 15;
    private static final long SLOT_BYTES = 2;

    /** What is remembered of a sensor for one time. The later constant counts. */
    enum Recall {
        NOTHING,
        /** Only pushes that say something else, at least one of them usable. */
        OTHER_VALUE,
        /** It will be forgotten when this generation ends, unless it is added again. */
        SAME_BUT_FADING,
        SAME
    }

    private Generation younger;
    private Generation older;

    RecentPushes() {
        this(new Generation(), new Generation());
    }

    private RecentPushes(Generation younger, Generation older) {
        this.younger = younger;
        this.older = older;
    }

    /** It rises by one with each push that is added, until the generation ends. */
    int added() {
        return younger.size;
    }

    /** Call it once the entry of that time has added so many, and store what it gives. */
    ShardTime count(ShardTime time, int added, long nowMillis) {
        if (added == 0) {
            return time;
        }
        long count = time.getRecentPushes() + added;
        long sinceMillis = time.getRecentSinceMs();
        boolean ends = count >= MOST_IN_A_GENERATION
                || (count >= LEAST_IN_A_GENERATION && Math.abs(nowMillis - sinceMillis) >= GENERATION_MILLIS);
        if (ends) {
            older = younger;
            younger = new Generation();
        }
        return time.toBuilder()
                .setRecentPushes(ends ? 0 : count)
                .setRecentSinceMs(ends ? nowMillis : sinceMillis)
                .build();
    }

    void add(int slot, long millis, float value) {
        younger.add(slot, millis, value);
    }

    Recall recall(int slot, long millis, float value) {
        Recall inYounger = younger.recall(slot, millis, value);
        if (inYounger == Recall.SAME) {
            return inYounger;
        }
        Recall inOlder = older.recall(slot, millis, value);
        return inOlder == Recall.SAME ? Recall.SAME_BUT_FADING : inOlder == Recall.NOTHING ? inYounger : inOlder;
    }

    boolean has(int slot) {
        return younger.last(slot) != 0 || older.last(slot) != 0;
    }

    RecentPushList stored(int slot) {
        RecentPushList.Builder stored = RecentPushList.newBuilder();
        long lastMillis = older.appendTo(stored, slot, 0);
        stored.setOlder(stored.getValuesCount());
        var _ = younger.appendTo(stored, slot, lastMillis);
        return stored.build();
    }

    /**
     * For a slot that has none yet.
     *
     * @param isRenewed whether all join the younger generation. They must if they were another shard's, since this one's older
     *     generation may be about to end.
     */
    void install(int slot, RecentPushList stored, boolean isRenewed) {
        long millis = 0;
        for (int i = 0; i < stored.getValuesCount(); i++) {
            millis += stored.getGapsMs(i);
            (!isRenewed && i < stored.getOlder() ? older : younger).add(slot, millis, stored.getValues(i));
        }
    }

    long heapBytes() {
        return (younger.size + older.size) * PUSH_BYTES + (younger.slots + older.slots) * SLOT_BYTES;
    }

    /** A copy that later changes to this do not touch. */
    RecentPushes copy() {
        return new RecentPushes(younger.copy(), older.copy());
    }

    /** For each slot, a chain of rows from its last push back. Rows count from 1, and 0 ends a chain. */
    private static final class Generation {
        private final NarrowColumn lasts;
        private final NarrowColumn previous;
        private final NarrowColumn times;
        private final NarrowColumn values;
        private int slots;
        private int size;

        Generation() {
            this(new NarrowColumn(0), new NarrowColumn(0), new NarrowColumn(0), new NarrowColumn(0));
        }

        private Generation(NarrowColumn lasts, NarrowColumn previous, NarrowColumn times, NarrowColumn values) {
            this.lasts = lasts;
            this.previous = previous;
            this.times = times;
            this.values = values;
        }

        void add(int slot, long millis, float value) {
            size++;
            previous.set(size, last(slot));
            times.set(size, millis);
            values.set(size, Integer.toUnsignedLong(Float.floatToIntBits(value)));
            lasts.set(slot, size);
            slots = Math.max(slots, slot + 1);
        }

        Recall recall(int slot, long millis, float value) {
            Recall found = Recall.NOTHING;
            for (int row = last(slot), n = 0; row != 0 && n < MOST_OF_A_SENSOR; row = before(row), n++) {
                if (times.get(row) == millis && StatedPush.isSame(value(row), value)) {
                    return Recall.SAME;
                }
                if (times.get(row) == millis && value(row) != StatedPush.UNUSABLE) {
                    found = Recall.OTHER_VALUE;
                }
            }
            return found;
        }

        /** Takes and gives the time of the list's last push. */
        long appendTo(RecentPushList.Builder list, int slot, long lastMillis) {
            IntList rows = new IntArrayList();
            for (int row = last(slot); row != 0 && rows.size() < MOST_OF_A_SENSOR; row = before(row)) {
                rows.add(row);
            }
            long millis = lastMillis;
            for (int i = rows.size() - 1; i >= 0; i--) {
                int row = rows.getInt(i);
                list.addGapsMs(times.get(row) - millis).addValues(value(row));
                millis = times.get(row);
            }
            return millis;
        }

        int last(int slot) {
            return slot < slots ? (int) lasts.get(slot) : 0;
        }

        private int before(int row) {
            return (int) previous.get(row);
        }

        private float value(int row) {
            return Float.intBitsToFloat((int) values.get(row));
        }

        Generation copy() {
            Generation copy = new Generation(lasts.copy(), previous.copy(), times.copy(), values.copy());
            copy.slots = slots;
            copy.size = size;
            return copy;
        }
    }
}
