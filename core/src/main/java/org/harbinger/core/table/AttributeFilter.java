package org.harbinger.core.table;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.function.IntPredicate;
import org.harbinger.api.Attributes;

/**
 * Picks the slots that have each of some attributes, for one search. Sensors with the same attributes mostly share one array, so it
 * remembers its verdict on the arrays that it has met.
 */
final class AttributeFilter implements IntPredicate {
    private final TextColumn attributes;
    private final byte[] wanted;
    private final byte[][] met = new byte[Long.SIZE][];

    /** A bit for each of those. */
    private long passed;

    AttributeFilter(TextColumn attributes, Attributes wanted) {
        this.attributes = attributes;
        this.wanted = wanted.packed();
    }

    @Override
    @SuppressWarnings("ReferenceEquality") // The column never changes an array.
    public boolean test(int slot) {
        byte[] held = attributes.get(slot);
        int place = HashCommon.mix(Arrays.hashCode(held)) & (Long.SIZE - 1);
        if (met[place] != held) {
            met[place] = held;
            passed = Attributes.hasAll(held, wanted) ? passed | 1L << place : passed & ~(1L << place);
        }
        return (passed >>> place & 1) != 0;
    }
}
