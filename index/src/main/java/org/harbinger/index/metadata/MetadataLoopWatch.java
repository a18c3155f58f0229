package org.harbinger.index.metadata;

import java.util.concurrent.atomic.AtomicLong;
import org.harbinger.cluster.Group;
import org.harbinger.cluster.Replicas;
import org.harbinger.runtime.Clock;
import org.harbinger.runtime.Host;
import org.harbinger.runtime.Loop;

/**
 * Notices when the loops that bring this server news of the metadata are held up, while its others go on serving. It sends a task
 * along the same way as the news, again and again. That needs no other server, so metadata that has no majority, or a cut link,
 * is no stall. While the tasks are late, it also asks the metadata group, since a stall in which nothing changed does no harm.
 * Thread-safe.
 */
public final class MetadataLoopWatch {
    private static final long PERIOD_NANOS = 100_000_000;

    private static final long LATE_NANOS = 350_000_000;

    /** A change to a key applies everywhere within a second, of which some is left for the network and the disk. */
    private static final long STALLED_NANOS = 750_000_000;

    private static final long STUCK_NANOS = 3_000_000_000L;

    private final Clock clock;
    private final Loop network;
    private final MetadataCache metadata;
    private final Replicas replicas;

    /** No news from before this time is waiting on this server. */
    private final AtomicLong passedNanos;

    /** Only for the network's loop. */
    private long askedCopiesNanos;

    public MetadataLoopWatch(Host host, MetadataCache metadata, Replicas replicas) {
        this.clock = host.clock();
        this.network = host.networkLoop();
        this.metadata = metadata;
        this.replicas = replicas;
        this.askedCopiesNanos = clock.monotonicNanos();
        this.passedNanos = new AtomicLong(clock.monotonicNanos());
        network.schedule(PERIOD_NANOS, this::send);
    }

    /** Whether a change may have been waiting on this server for most of a second. */
    public boolean isStalled() {
        return clock.monotonicNanos() - passedNanos.get() > STALLED_NANOS;
    }

    /** Whether that has lasted for so long that callers had better go elsewhere. */
    public boolean isStuck() {
        return clock.monotonicNanos() - passedNanos.get() > STUCK_NANOS;
    }

    private void send() {
        network.schedule(PERIOD_NANOS, this::send);
        long sentNanos = clock.monotonicNanos();
        Runnable pass = () -> passedNanos.updateAndGet(last -> sentNanos - last > 0 ? sentNanos : last);
        Group replica = replicas.local(Topology.METADATA_GROUP);
        Loop applying = replica == null ? metadata.loop() : replica.loop();
        applying.execute(() -> metadata.loop().execute(pass));
        if (sentNanos - passedNanos.get() > LATE_NANOS) {
            // Neither needs this server's state loops, unless its replica has a change left to apply.
            var _ = (replica != null && replica.isSound() ? replica.confirmRead() : metadata.refresh()).thenRun(pass);
            // After a restart of all, the group has no leader just while the loops are busiest.
            if (sentNanos - askedCopiesNanos >= metadata.retryGapNanos()) {
                askedCopiesNanos = sentNanos;
                var _ = metadata.refreshByCopies().thenRun(pass);
            }
        }
    }
}
