package org.harbinger.index.placement;

import org.harbinger.cluster.Replicas;
import org.harbinger.index.metadata.MetadataCache;
import org.harbinger.index.metadata.Server;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.metadata.wire.GroupEntry;
import org.harbinger.runtime.Clock;
import org.harbinger.runtime.Host;

/**
 * Decides which replicas this server keeps although their groups have gone on without them. A group shrinks while servers are down,
 * and grows again when they return. Unless another server has taken its place, a replica waits for that, and then needs only what it
 * missed. Thread-safe.
 */
public final class KeptReplicas {
    /** A group that is still short this long after all servers have returned is short for another reason, such as a full heap. */
    private static final long PATIENCE_NANOS = 300_000_000_000L;

    private final String self;
    private final Clock clock;
    private final long heapBytes;
    private final Replicas replicas;
    private final MetadataCache metadata;

    // Guarded by this.
    private Topology seen = Topology.EMPTY;
    private VoterPolicy usual = new VoterPolicy(Topology.EMPTY);
    private boolean someAreDown;
    private long lastDownNanos;

    public KeptReplicas(String self, Host host, Replicas replicas, MetadataCache metadata) {
        this.self = self;
        this.clock = host.clock();
        this.heapBytes = host.heapBytes();
        this.replicas = replicas;
        this.metadata = metadata;
        this.lastDownNanos = clock.monotonicNanos();
        metadata.listen(_ -> follow());
    }

    /** A stale copy of the metadata only makes it keep a replica longer, since it is asked again every second. */
    public synchronized boolean keeps(long id) {
        follow();
        GroupEntry group = seen.group(id);
        Server server = seen.server(self);
        if (group == null || server == null || server.draining()) {
            return false;
        }
        return group.getWantedList().contains(self)
                || (group.getWantedCount() < usual.votersOf(group)
                        && (someAreDown || clock.monotonicNanos() - lastDownNanos < PATIENCE_NANOS)
                        && HeapBudget.leavesRoomToSpare(HeapBudget.share(replicas.groups(), heapBytes)));
    }

    private synchronized void follow() {
        Topology topology = metadata.topology();
        if (topology.version() != seen.version()) {
            seen = topology;
            usual = VoterPolicy.withNoneDown(topology);
            lastDownNanos = someAreDown ? clock.monotonicNanos() : lastDownNanos;
            someAreDown = topology.servers().stream().anyMatch(Server::down);
        }
    }
}
