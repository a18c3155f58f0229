package org.harbinger.lab.load;

import java.util.concurrent.CompletableFuture;
import org.harbinger.field.world.Timeline;

/** Scenario time on a cluster's loop. */
public final class Schedule {
    static final long NANOS_PER_MILLI = 1_000_000;

    private final ClusterUnderTest cluster;
    private final Timeline timeline;
    private final long originNanos;

    public Schedule(ClusterUnderTest cluster, Timeline timeline) {
        this.cluster = cluster;
        this.timeline = timeline;
        long sinceOriginMillis = timeline.scenarioMillis(cluster.clock().wallMillis());
        originNanos = cluster.clock().monotonicNanos() - sinceOriginMillis * NANOS_PER_MILLI;
    }

    ClusterUnderTest cluster() {
        return cluster;
    }

    public Timeline timeline() {
        return timeline;
    }

    /** The scenario time now. */
    public long nowNanos() {
        return scenarioNanos(cluster.clock().monotonicNanos());
    }

    long scenarioNanos(long monotonicNanos) {
        return monotonicNanos - originNanos;
    }

    /** Completes on the loop at a scenario time, or at once if that has passed. */
    public CompletableFuture<Void> at(long millis) {
        CompletableFuture<Void> due = new CompletableFuture<>();
        cluster.loop().schedule(Math.max(0, millis * NANOS_PER_MILLI - nowNanos()), () -> due.complete(null));
        return due;
    }
}
