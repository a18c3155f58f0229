package org.harbinger.index.placement;

import java.util.Collection;
import org.harbinger.cluster.Group;
import org.harbinger.index.directory.DirectoryMachine;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.placement.wire.Heartbeat;
import org.harbinger.index.shard.ShardMachine;

/**
 * How much of a server's heap its replicas take, and how much they may. It is reckoned from what they hold, since the
 * collector's own figure comes late in a bulk load and counts garbage. Requests may take another quarter of the heap, and
 * the collector needs the rest.
 */
public final class HeapBudget {
    /** Departure records are cut short from here, so that moves alone never bring the warning. */
    private static final double SHORT_SHARE = 0.33;

    /** For what replicas take when they are empty. */
    private static final double CROWDED_SHARE = 0.25;

    private static final double GROWTH_SHARE = 0.42;
    private static final double WARN_SHARE = 0.45;
    private static final double FULL_SHARE = 0.6;
    /** Lies between where a server stops taking replicas and where it gives some away, so that none goes back and forth. */
    private static final double RELIEF_MARGIN = 0.05;

    /** Leaves room for the batch that was under way when the server filled. */
    private static final double OVERFULL_SHARE = 0.72;

    /** The code, the connections, the metadata, and this many empty replicas. */
    private static final long PROCESS_BYTES = 64 << 20;

    private static final int REPLICAS_IN_PROCESS = 24;
    private static final long REPLICA_BYTES = 500 << 10;

    /** A tidying or a split holds its shard up to twice more. A server does one large one of each at a time. */
    private static final int SPARE_COPIES = 2;

    /** More than writes can add between two ordinary heartbeats. */
    private static final long NEAR_BYTES = 256 << 20;

    private HeapBudget() {}

    /** The part of the heap that a server's replicas take. Any thread. */
    public static float share(Collection<? extends Group> groups, long heapBytes) {
        long bytes = emptyBytes(groups.size());
        long largestShard = 0;
        for (Group group : groups) {
            bytes += group.status().tailBytes() + stateBytes(group);
            if (group.machine() instanceof ShardMachine shard) {
                bytes += shard.replaced().heapBytes();
                largestShard = Math.max(largestShard, shard.heapBytes());
            }
        }
        return (float) (bytes + SPARE_COPIES * largestShard) / usable(heapBytes);
    }

    static long stateBytes(Group group) {
        return switch (group.machine()) {
            case ShardMachine shard -> shard.heapBytes();
            case DirectoryMachine directory -> directory.heapBytes();
            default -> 0;
        };
    }

    /** The server's {@link #share} once it has this many replicas, they hold more, and its largest shard has grown. */
    static double shareWith(Heartbeat server, int replicas, long moreBytes, long largestShardGrowthBytes) {
        long growthBytes = emptyBytes(replicas)
                - emptyBytes(server.getReplicasCount())
                + moreBytes
                + SPARE_COPIES * largestShardGrowthBytes;
        return server.getHeapShare() + (double) growthBytes / server.getUsableHeapBytes();
    }

    /** The share up to which a server takes replicas that could as well be elsewhere, if all heaps together are this full. */
    static double roomyShare(double clusterShare) {
        return Math.clamp(clusterShare + RELIEF_MARGIN / 2, WARN_SHARE - RELIEF_MARGIN, FULL_SHARE - RELIEF_MARGIN);
    }

    /** Whether a server should give replicas away. */
    static boolean isCramped(double share, double roomyShare) {
        return share >= roomyShare + RELIEF_MARGIN;
    }

    static boolean isAboutToFill(double share) {
        return isFull(share + RELIEF_MARGIN);
    }

    /** What the server can take and still {@linkplain #leavesRoomToSpare have room to spare}. */
    static long spareBytes(Heartbeat server) {
        return (long) (Math.max(0, GROWTH_SHARE - server.getHeapShare()) * server.getUsableHeapBytes());
    }

    /** What caches may take beside the replicas. The margin is for the writes that come before the caches have shrunk. */
    static long lendableBytes(Collection<? extends Group> groups, long heapBytes) {
        return (long) (Math.max(0, FULL_SHARE - RELIEF_MARGIN - share(groups, heapBytes)) * usable(heapBytes));
    }

    private static long emptyBytes(int replicas) {
        return Math.max(0, replicas - REPLICAS_IN_PROCESS) * REPLICA_BYTES;
    }

    private static long usable(long heapBytes) {
        return Math.max(heapBytes - PROCESS_BYTES, heapBytes / 2);
    }

    /** Whether a second's writes could fill the server. */
    static boolean isNearlyFull(float share, long heapBytes) {
        return (FULL_SHARE - share) * usable(heapBytes) < NEAR_BYTES;
    }

    /** What a heartbeat says of the heap. */
    static Heartbeat.Builder measure(Collection<? extends Group> groups, long heapBytes) {
        return Heartbeat.newBuilder()
                .setHeapShare(share(groups, heapBytes))
                .setUsableHeapBytes(usable(heapBytes))
                .setCrowded(isCrowded(groups.size(), usable(heapBytes)));
    }

    /** Whether more than so many replicas would leave too little heap for their sensors. False if the heap is not known. */
    static boolean isCrowded(int replicas, long usableBytes) {
        return usableBytes > 0 && emptyBytes(replicas) >= CROWDED_SHARE * usableBytes;
    }

    /** Whether two heartbeats call for different refusals. */
    static boolean differ(Heartbeat one, Heartbeat other) {
        return isFull(one) != isFull(other)
                || isOverfull(one) != isOverfull(other)
                || one.getCrowded() != other.getCrowded();
    }

    /** Whether the metadata has yet to say what a server's heartbeat does. */
    static boolean isNews(Heartbeat server, Topology metadata) {
        return isFull(server) != metadata.cluster().getFullServersList().contains(server.getServer())
                || isOverfull(server)
                        != metadata.cluster().getOverfullServersList().contains(server.getServer())
                || server.getCrowded()
                        != metadata.cluster().getCrowdedServersList().contains(server.getServer());
    }

    public static boolean isShort(float share) {
        return share >= SHORT_SHARE;
    }

    public static boolean isLow(Heartbeat server) {
        return server.getHeapShare() >= WARN_SHARE;
    }

    /** Whether a quarter of what the replicas may take stays free, even once the logs of new ones have grown. */
    static boolean leavesRoomToSpare(double share) {
        return share < GROWTH_SHARE;
    }

    /** Whether the server takes no more replicas, and its groups nothing that would grow it for good. */
    public static boolean isFull(Heartbeat server) {
        return isFull(server.getHeapShare());
    }

    static boolean isFull(double share) {
        return share >= FULL_SHARE;
    }

    /** Whether its groups also refuse what would grow it until the next tidying. */
    public static boolean isOverfull(Heartbeat server) {
        return server.getHeapShare() >= OVERFULL_SHARE;
    }

    /** How much of what the replicas may take they do take. */
    public static long percentOfLimit(Heartbeat server) {
        return Math.round(100 * server.getHeapShare() / FULL_SHARE);
    }
}
