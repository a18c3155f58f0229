package org.harbinger.index.placement;

import org.harbinger.index.placement.wire.Heartbeat;

/**
 * How much of a server's heap its replicas take, and how much they may. It is reckoned from what they hold, since the
 * collector's own figure comes late in a bulk load and counts garbage. Searches may take another quarter of the heap, and
 * the collector needs the rest.
 */
public final class HeapBudget {
    private static final double WARN_SHARE = 0.45;
    private static final double FULL_SHARE = 0.6;
    private static final long PROCESS_BYTES = 64 << 20;

    /** Beside a sensor's bytes in a snapshot, which follow the length of its id and the size of its model. */
    private static final long SENSOR_BYTES = 200;

    private HeapBudget() {}

    static float share(long sensors, long snapshotBytes, long heapBytes) {
        return (float) (sensors * SENSOR_BYTES + snapshotBytes) / Math.max(heapBytes - PROCESS_BYTES, heapBytes / 2);
    }

    public static boolean isLow(Heartbeat server) {
        return server.getHeapShare() >= WARN_SHARE;
    }

    /** Whether the server takes no more replicas, and the cluster no more sensors. */
    public static boolean isFull(Heartbeat server) {
        return server.getHeapShare() >= FULL_SHARE;
    }

    /** How much of what the replicas may take they do take. */
    public static long percentOfLimit(Heartbeat server) {
        return Math.round(100 * server.getHeapShare() / FULL_SHARE);
    }
}
