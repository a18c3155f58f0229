package org.harbinger.index.placement;

import java.util.Collection;
import org.harbinger.cluster.Group;
import org.harbinger.cluster.Replicas;
import org.harbinger.core.forecast.Forecaster;
import org.harbinger.index.shard.Contents;
import org.harbinger.index.shard.ShardMachine;
import org.harbinger.runtime.Host;

/**
 * Lends the heap that a server's replicas could still take to their caches of forecasts, the same for each sensor. The loan is not
 * counted in the {@link HeapBudget}, and shrinks as the replicas grow. So searches can neither fill the heap nor get a write refused.
 * Thread-safe.
 */
public final class CacheRoom {

    /** Every shard asks each second, and the answer takes a look at them all. */
    private static final long PERIOD_NANOS = 500_000_000;

    private final Host host;
    private final Replicas replicas;

    // Guarded by this.
    private long dueNanos;
    private int bytesASlot;

    public CacheRoom(Host host, Replicas replicas) {
        this.host = host;
        this.replicas = replicas;
        this.dueNanos = host.clock().monotonicNanos();
    }

    /** What to give to {@link Forecaster#limitCache}. */
    public synchronized int bytesASlot() {
        long nowNanos = host.clock().monotonicNanos();
        if (nowNanos - dueNanos >= 0) {
            dueNanos = nowNanos + PERIOD_NANOS;
            Collection<? extends Group> groups = replicas.groups();
            long slots = groups.stream().mapToLong(CacheRoom::slotsOf).sum();
            long lentBytes = HeapBudget.lendableBytes(groups, host.heapBytes()) / Math.max(1, slots);
            bytesASlot = Math.clamp(Forecaster.USUAL_CACHE_BYTES + lentBytes, 0, Integer.MAX_VALUE);
        }
        return bytesASlot;
    }

    private static int slotsOf(Group group) {
        Contents contents = group.machine() instanceof ShardMachine shard ? shard.contents() : null;
        return contents == null ? 0 : contents.table().publishedSlots();
    }
}
