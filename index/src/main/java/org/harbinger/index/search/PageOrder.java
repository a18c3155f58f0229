package org.harbinger.index.search;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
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
            long[] keys, java.util.function.IntFunction<byte[]> ids, @Nullable PagePosition after, int limit) {
        byte[] afterId = after == null ? new byte[0] : after.getId().toByteArray();
        int[] later = new int[keys.length];
        int count = 0;
        boolean rising = true;
        for (int i = 0; i < keys.length; i++) {
            if (after == null
                    || keys[i] > after.getKey()
                    || (keys[i] == after.getKey() && Arrays.compareUnsigned(ids.apply(i), afterId) > 0)) {
                rising &= count == 0 || keys[i] > keys[later[count - 1]];
                later[count++] = i;
            }
        }
        // Sensors are found nearly in cell order, which a merge sort only has to confirm.
        if (!rising) {
            IntArrays.mergeSort(
                    later,
                    0,
                    count,
                    (a, b) -> keys[a] != keys[b]
                            ? Long.compare(keys[a], keys[b])
                            : Arrays.compareUnsigned(ids.apply(a), ids.apply(b)));
        }
        int taken = Math.min(limit, count);
        return new Selection(Arrays.copyOf(later, taken), count - taken);
    }

    /** The chosen indexes in page order, and how many more there were. */
    record Selection(int[] chosen, int left) {}
}
