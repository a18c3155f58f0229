package org.harbinger.index.shard;

import org.harbinger.core.table.NarrowColumn;
import org.harbinger.core.table.TimeInterval;
import org.jspecify.annotations.Nullable;

/** Each slot's {@link NewestObservation}, in 15 bytes while no interval is over a minute wide. For one thread. */
public record NewestColumn(
        NarrowColumn tags, NarrowColumn latestMillis, NarrowColumn widthMillis, NarrowColumn values) {
    private static final int PRESENT = 1;
    private static final int DATED = 2;
    private static final int DISPUTED = 4;
    private static final int SOURCE_SHIFT = 3;

    NewestColumn(int expectedSlots) {
        this(
                new NarrowColumn(expectedSlots),
                new NarrowColumn(expectedSlots),
                new NarrowColumn(expectedSlots),
                new NarrowColumn(expectedSlots));
    }

    /** Null if the sensor has said nothing. Every slot must be set before it is read. */
    @Nullable
    public NewestObservation get(int slot) {
        int tag = (int) tags.get(slot);
        if (tag == 0) {
            return null;
        }
        long latest = latestMillis.get(slot);
        return new NewestObservation(
                NewestObservation.source(tag >> SOURCE_SHIFT),
                new TimeInterval((tag & DATED) == 0 ? Long.MIN_VALUE : latest - widthMillis.get(slot), latest),
                Float.intBitsToFloat((int) values.get(slot)),
                (tag & DISPUTED) != 0);
    }

    void set(int slot, @Nullable NewestObservation newest) {
        if (newest == null) {
            tags.set(slot, 0);
            return;
        }
        TimeInterval when = newest.when();
        int flags = PRESENT | (when.isDated() ? DATED : 0) | (newest.disputed() ? DISPUTED : 0);
        tags.set(slot, (newest.source().ordinal() << SOURCE_SHIFT) | flags);
        latestMillis.set(slot, when.latestMillis());
        widthMillis.set(slot, when.isDated() ? when.latestMillis() - when.earliestMillis() : 0);
        values.set(slot, Integer.toUnsignedLong(Float.floatToIntBits(newest.value())));
    }

    /** A copy that later changes to this do not touch. */
    NewestColumn copy() {
        return new NewestColumn(tags.copy(), latestMillis.copy(), widthMillis.copy(), values.copy());
    }
}
