package org.harbinger.index.placement;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.harbinger.index.map.Topology;
import org.harbinger.index.map.wire.GroupEntry;
import org.harbinger.index.placement.wire.Heartbeat;
import org.harbinger.index.placement.wire.ReplicaReport;

/**
 * What each server's heap will hold once the replicas that are planned for it have arrived. A heartbeat shows one only
 * then, and by that time several more would be on their way. A server that has not been heard has room. For one thread.
 */
final class Headroom {
    private final Map<String, Heap> heaps = new HashMap<>();
    private final Map<Long, Long> groupBytes = new HashMap<>();

    private static final class Heap {
        final Heartbeat reported;
        final Map<Long, Long> heldBytes = new HashMap<>();
        long comingBytes;
        long reportedLargestBytes;
        long largestBytes;

        Heap(Heartbeat reported) {
            this.reported = reported;
        }
    }

    Headroom(Collection<Heartbeat> heartbeats) {
        for (Heartbeat heartbeat : heartbeats) {
            Heap heap = new Heap(heartbeat);
            heaps.put(heartbeat.getServer(), heap);
            for (ReplicaReport replica : heartbeat.getReplicasList()) {
                groupBytes.merge(replica.getGroup(), replica.getHeapBytes(), Math::max);
                heap.heldBytes.put(replica.getGroup(), replica.getSound() ? Long.MAX_VALUE : replica.getHeapBytes());
                if (replica.getToCell() != 0) {
                    heap.reportedLargestBytes = Math.max(heap.reportedLargestBytes, replica.getHeapBytes());
                }
            }
        }
    }

    static Headroom unknown() {
        return new Headroom(List.of());
    }

    /** Books a group on a server, or with a {@code sign} of -1 takes that back. */
    void count(GroupEntry group, String server, int sign) {
        Heap heap = heaps.get(server);
        if (heap != null && lackingBytes(heap, group) > 0) {
            heap.comingBytes += sign * lackingBytes(heap, group);
            heap.largestBytes = Math.max(heap.largestBytes, shardBytes(group));
        }
    }

    /** Whether what is on its way fills the server. */
    boolean isBookedUp(String server) {
        Heap heap = heaps.get(server);
        return heap != null && wouldBeFull(heap, 0, 0);
    }

    /** Whether the server would still not be full with this group too. */
    boolean fits(GroupEntry group, String server) {
        Heap heap = heaps.get(server);
        return heap == null || !wouldBeFull(heap, lackingBytes(heap, group), shardBytes(group));
    }

    /** Whether the server would not be low on heap with this group too. The map, which every server caches, needs only to fit. */
    boolean fitsWithRoomToSpare(GroupEntry group, String server) {
        Heap heap = heaps.get(server);
        return (heap == null || group.getId() == Topology.MAP_GROUP)
                ? fits(group, server)
                : HeapBudget.leavesRoomToSpare(shareWith(heap, lackingBytes(heap, group), shardBytes(group)));
    }

    private static boolean wouldBeFull(Heap heap, long moreBytes, long shardBytes) {
        return HeapBudget.isFull(shareWith(heap, moreBytes, shardBytes));
    }

    private static double shareWith(Heap heap, long moreBytes, long shardBytes) {
        long largestBytes = Math.max(heap.largestBytes, shardBytes);
        return HeapBudget.shareWith(
                heap.reported, heap.comingBytes + moreBytes, Math.max(0, largestBytes - heap.reportedLargestBytes));
    }

    private long lackingBytes(Heap heap, GroupEntry group) {
        return Math.max(0, groupBytes.getOrDefault(group.getId(), 0L) - heap.heldBytes.getOrDefault(group.getId(), 0L));
    }

    private long shardBytes(GroupEntry group) {
        return group.hasShard() ? groupBytes.getOrDefault(group.getId(), 0L) : 0;
    }
}
