package org.harbinger.core.geo;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.Weigher;

/**
 * Builds the caches of what takes a pass over a shape's points. One query needs that for each shard, wait and page, and apps ask
 * about the same shapes again. An entry depends on its key alone, so it is never stale.
 */
public final class ShapeCaches {
    private static final int ENTRY_BYTES = 1_000;

    private ShapeCaches() {}

    /** {@code heapBytes} estimates the part of an entry that grows with its shape. */
    public static <K, V> CacheBuilder<K, V> ofMegabytes(long megabytes, Weigher<K, V> heapBytes) {
        // With more segments, each would have too little room for one large shape.
        return CacheBuilder.newBuilder()
                .concurrencyLevel(1)
                .maximumWeight(megabytes << 20)
                .weigher((K key, V value) -> ENTRY_BYTES + heapBytes.weigh(key, value));
    }
}
