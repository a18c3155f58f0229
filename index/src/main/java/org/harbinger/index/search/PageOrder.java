package org.harbinger.index.search;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.harbinger.core.geo.Cells;
import org.harbinger.index.search.wire.PagePosition;
import org.jspecify.annotations.Nullable;

/**
 * The fixed order that pages follow: a key, then the id. The key is the distance for a circle and otherwise the cell,
 * and neither depends on a label, so a sensor keeps its place however its reading changes.
 */
final class PageOrder {
    private PageOrder() {}

    /** The bits of a distance sort as the distance does. */
    static long key(double distanceMeters, double lat, double lon) {
        return Double.isNaN(distanceMeters) ? Cells.of(lat, lon) : Double.doubleToRawLongBits(distanceMeters);
    }

    /** The distance of a position in a circle's listing. */
    static double meters(PagePosition position) {
        double meters = Double.longBitsToDouble(position.getKey());
        return meters > 0 ? meters : 0;
    }

    /** The first {@code limit} of some keys and ids that come after a position. */
    static Selection select(
            int size, IntToLongFunction keyOf, IntFunction<byte[]> ids, @Nullable PagePosition after, int limit) {
        byte[] afterId = after == null ? new byte[0] : after.getId().toByteArray();
        IntList kept = new IntArrayList(Math.min(size, limit));
        LongList keys = new LongArrayList(Math.min(size, limit));
        int later = 0;
        long highest = Long.MIN_VALUE;
        boolean rising = true;
        for (int i = 0; i < size; i++) {
            long key = keyOf.applyAsLong(i);
            if (after == null
                    || key > after.getKey()
                    || (key == after.getKey() && Arrays.compareUnsigned(ids.apply(i), afterId) > 0)) {
                later++;
                // Sensors are found nearly in cell order, so a page of a large shard keeps little more than itself.
                if (kept.size() < limit || key <= highest) {
                    rising &= key > highest;
                    highest = Math.max(highest, key);
                    kept.add(i);
                    keys.add(key);
                }
            }
        }
        int[] chosen = new int[Math.min(limit, later)];
        if (rising) {
            kept.getElements(0, chosen, 0, chosen.length);
        } else {
            int[] order = IntStream.range(0, kept.size()).toArray();
            IntArrays.mergeSort(
                    order,
                    (a, b) -> keys.getLong(a) != keys.getLong(b)
                            ? Long.compare(keys.getLong(a), keys.getLong(b))
                            : Arrays.compareUnsigned(ids.apply(kept.getInt(a)), ids.apply(kept.getInt(b))));
            Arrays.setAll(chosen, i -> kept.getInt(order[i]));
        }
        return new Selection(chosen, later - chosen.length);
    }

    /** The chosen indexes in page order, and how many more there were. */
    record Selection(int[] chosen, int left) {}
}
