package org.harbinger.index.placement;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.metadata.wire.GroupEntry;
import org.harbinger.index.placement.wire.Heartbeat;
import org.harbinger.index.placement.wire.ReplicaReport;

/**
 * What each server's heap will hold once the replicas that are planned for it have arrived. A heartbeat shows one only
 * then, and by that time several more would be on their way. A server that has not been heard has room. For one thread.
 */
final class Headroom {
    private final Map<String, Heap> heaps = new HashMap<>();
    private final Long2LongMap groupBytes = new Long2LongOpenHashMap();

    /** The share of its heap up to which a server takes replicas that could as well be elsewhere. */
    private final double roomyShare;

    private static final class Heap {
        final Heartbeat reported;
        final Long2LongMap heldBytes;
        long comingBytes;
        long leavingBytes;
        int wantedReplicas;
        long reportedLargestBytes;
        long largestBytes;

        Heap(Heartbeat reported) {
            this.reported = reported;
            this.heldBytes = new Long2LongOpenHashMap(reported.getReplicasCount());
        }

        /** Replicas that are to leave still count, since others may arrive first. */
        double shareWith(long moreBytes, long shardBytes) {
            long growthBytes = Math.max(0, Math.max(largestBytes, shardBytes) - reportedLargestBytes);
            int replicas = Math.max(wantedReplicas, reported.getReplicasCount());
            return HeapBudget.shareWith(reported, replicas, comingBytes + moreBytes, growthBytes);
        }
    }

    Headroom(Collection<Heartbeat> heartbeats) {
        double usedBytes = 0;
        double usableBytes = 0;
        for (Heartbeat heartbeat : heartbeats) {
            Heap heap = new Heap(heartbeat);
            heaps.put(heartbeat.getServer(), heap);
            usedBytes += (double) heartbeat.getHeapShare() * heartbeat.getUsableHeapBytes();
            usableBytes += (double) heartbeat.getUsableHeapBytes();
            for (ReplicaReport replica : heartbeat.getReplicasList()) {
                groupBytes.put(
                        replica.getGroup(), Math.max(groupBytes.get(replica.getGroup()), replica.getHeapBytes()));
                heap.heldBytes.put(replica.getGroup(), replica.getSound() ? Long.MAX_VALUE : replica.getHeapBytes());
                if (replica.getToCell() != 0) {
                    heap.reportedLargestBytes = Math.max(heap.reportedLargestBytes, replica.getHeapBytes());
                }
            }
        }
        for (Heap heap : heaps.values()) {
            heap.leavingBytes = heap.heldBytes
                    .keySet()
                    .longStream()
                    .map(group -> Math.min(groupBytes.get(group), heap.heldBytes.get(group)))
                    .sum();
        }
        this.roomyShare = HeapBudget.roomyShare(usedBytes / Math.max(1, usableBytes));
    }

    /** Books a group on a server, or with a {@code sign} of -1 takes that back. A replica that is not booked is leaving. */
    void count(GroupEntry group, String server, int sign) {
        Heap heap = heaps.get(server);
        if (heap != null) {
            long lackingBytes = lackingBytes(heap, group);
            heap.wantedReplicas += sign;
            heap.comingBytes += sign * lackingBytes;
            heap.leavingBytes -= sign * (bytesOf(group) - lackingBytes);
            heap.largestBytes = Math.max(heap.largestBytes, lackingBytes > 0 ? shardBytes(group) : 0);
        }
    }

    /** Whether what is on its way fills the server. */
    boolean isBookedUp(String server) {
        return HeapBudget.isFull(shareWith(GroupEntry.getDefaultInstance(), server));
    }

    /** Whether the server's heap is far from full, or at least no fuller than the others. */
    boolean isRoomy(String server) {
        return staysRoomy(GroupEntry.getDefaultInstance(), server);
    }

    boolean staysRoomy(GroupEntry group, String server) {
        return shareWith(group, server) < roomyShare;
    }

    /** Whether the server would still not be full with this group too. */
    boolean fits(GroupEntry group, String server) {
        return !HeapBudget.isFull(shareWith(group, server));
    }

    /** Whether the server would not be low on heap with this group too. The metadata, which every server caches, needs only to fit. */
    boolean fitsWithRoomToSpare(GroupEntry group, String server) {
        return group.getId() == Topology.METADATA_GROUP
                ? fits(group, server)
                : HeapBudget.leavesRoomToSpare(shareWith(group, server));
    }

    /** Whether the server will be low on heap, and fuller than the others, even after the moves that are planned. */
    boolean staysCramped(String server) {
        return HeapBudget.isCramped(finalShare(server), roomyShare);
    }

    /** The part of the server's heap that its replicas will take after the moves that are planned. */
    double finalShare(String server) {
        Heap heap = heaps.get(server);
        return heap == null
                ? 0
                : HeapBudget.shareWith(heap.reported, heap.wantedReplicas, heap.comingBytes - heap.leavingBytes, 0);
    }

    /** No server has {@linkplain #fitsWithRoomToSpare room to spare} for a larger group than this. */
    long mostSpareBytes() {
        return heaps.values().stream()
                .mapToLong(heap -> HeapBudget.spareBytes(heap.reported))
                .max()
                .orElse(Long.MAX_VALUE);
    }

    /** Whether the server has a replica of the group, sound or only {@linkplain KeptReplicas kept}. */
    boolean holds(GroupEntry group, String server) {
        Heap heap = heaps.get(server);
        return heap != null && heap.heldBytes.containsKey(group.getId());
    }

    long bytesOf(GroupEntry group) {
        return groupBytes.get(group.getId());
    }

    private double shareWith(GroupEntry group, String server) {
        Heap heap = heaps.get(server);
        return heap == null ? 0 : heap.shareWith(lackingBytes(heap, group), shardBytes(group));
    }

    private long lackingBytes(Heap heap, GroupEntry group) {
        return Math.max(0, bytesOf(group) - heap.heldBytes.get(group.getId()));
    }

    private long shardBytes(GroupEntry group) {
        return group.hasShard() ? bytesOf(group) : 0;
    }
}
