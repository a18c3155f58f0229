package org.harbinger.index.map;

import org.harbinger.cluster.Group;
import org.harbinger.cluster.Replicas;
import org.harbinger.runtime.Clock;
import org.harbinger.runtime.Host;
import org.harbinger.runtime.Loop;

/**
 * Notices when the loops that bring this server news of the map are held up, while its others go on serving. It sends a task
 * along the same way as the news, again and again. It asks nothing of other servers, so a map that has no majority, or a
 * cut link, is no stall. Thread-safe.
 */
public final class MapLoopWatch {
    private static final long PERIOD_NANOS = 100_000_000;

    /** A change to a key applies everywhere within a second, of which some is left for the network and the disk. */
    private static final long STALLED_NANOS = 750_000_000;

    private final Clock clock;
    private final Loop network;
    private final MapCache map;
    private final Replicas replicas;

    /** When the last task that got through was sent. */
    private volatile long passedNanos;

    public MapLoopWatch(Host host, MapCache map, Replicas replicas) {
        this.clock = host.clock();
        this.network = host.networkLoop();
        this.map = map;
        this.replicas = replicas;
        this.passedNanos = clock.monotonicNanos();
        network.schedule(PERIOD_NANOS, this::send);
    }

    /** Whether a change may have been waiting on this server for most of a second. */
    public boolean isStalled() {
        return clock.monotonicNanos() - passedNanos > STALLED_NANOS;
    }

    private void send() {
        long sentNanos = clock.monotonicNanos();
        Group replica = replicas.local(Topology.MAP_GROUP);
        Loop applying = replica == null ? map.loop() : replica.loop();
        applying.execute(() -> map.loop().execute(() -> {
            passedNanos = sentNanos;
            // After a stall the next goes at once, behind whatever has piled up.
            network.schedule(Math.max(0, sentNanos + PERIOD_NANOS - clock.monotonicNanos()), this::send);
        }));
    }
}
