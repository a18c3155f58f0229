package org.harbinger.index.placement;

import java.time.Duration;
import org.harbinger.cluster.Replicas;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.placement.wire.Heartbeat;
import org.harbinger.runtime.CpuTimes;
import org.harbinger.runtime.Host;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This server's side of {@link Stragglers}: it measures its CPU, and gives up its leases and leads while the metadata lists it.
 *
 * <p>A server that has shed its work may fit under its quota, and would then be taken back only to be slow again. So while it is listed, it
 * now and then uses as much CPU as it did before. For the metadata's loop.
 */
final class Starvation {
    private static final Logger LOG = LoggerFactory.getLogger(Starvation.class);
    private static final double STARVED_SECONDS = 2;
    private static final double NOTABLE_RISE = 0.02;
    private static final double USED_SECONDS = 4;
    private static final double USUAL_SECONDS = 30;

    private static final long EXERCISE_NANOS = Duration.ofSeconds(3).toNanos();
    private static final long EXERCISE_PERIOD_NANOS = Duration.ofSeconds(10).toNanos();

    /** What it used last was already held down. */
    private static final double EXERCISE_TIMES = 1.5;

    private final Host host;
    private final String self;
    private final Replicas replicas;
    private Rate starvedNanos;
    private Rate usedNanos;
    private Rate usualNanos;
    private double neededCores;
    private long exercisedAtNanos;
    private boolean worsening;
    private volatile boolean spared;

    Starvation(Host host, String self, Replicas replicas) {
        this.host = host;
        this.self = self;
        this.replicas = replicas;
        long nowNanos = host.clock().monotonicNanos();
        CpuTimes cpu = host.cpuTimes();
        this.starvedNanos = new Rate(STARVED_SECONDS, cpu.starvedNanos(), nowNanos, 0, 0);
        this.usedNanos = new Rate(USED_SECONDS, cpu.usedNanos(), nowNanos, 0, 0);
        this.usualNanos = new Rate(USUAL_SECONDS, cpu.usedNanos(), nowNanos, 0, 0);
    }

    /** Thread-safe. */
    boolean isSpared() {
        return spared;
    }

    /** Whether the next report may well be the one that gets this server listed, and so should come soon. */
    boolean isWorsening() {
        return worsening;
    }

    /** Call it for each report. */
    void measure(Heartbeat.Builder report) {
        long nowNanos = host.clock().monotonicNanos();
        CpuTimes cpu = host.cpuTimes();
        double shareBefore = starvedNanos.perSecond() / 1e9;
        starvedNanos = starvedNanos.at(cpu.starvedNanos(), nowNanos);
        double share = starvedNanos.perSecond() / 1e9;
        worsening = !spared && share > shareBefore + NOTABLE_RISE && shareBefore < Stragglers.STARVED_SHARE;
        usedNanos = usedNanos.at(cpu.usedNanos(), nowNanos);
        usualNanos = usualNanos.at(cpu.usedNanos(), nowNanos);
        report.setStarvedShare((float) share);
        // An exercise is no work that another server would have to take.
        report.setUsedCores(spared ? 0 : (float) (usedNanos.perSecond() / 1e9));
        if (spared && nowNanos - exercisedAtNanos >= EXERCISE_PERIOD_NANOS) {
            exercisedAtNanos = nowNanos;
            double mostCores = Stragglers.BUSY * host.queryLoops().size();
            host.exercise(Math.min(neededCores, mostCores), EXERCISE_NANOS);
        }
    }

    /** Call it when the metadata changes. */
    void heed(Topology metadata) {
        if (metadata.isStarved(self) == spared) {
            return;
        }
        spared = metadata.isStarved(self);
        replicas.declineLeases(spared);
        if (spared) {
            LOG.warn("This server gets far less CPU than it needs, so it leaves its leads and searches to the others");
            neededCores = EXERCISE_TIMES * usualNanos.perSecond() / 1e9;
            exercisedAtNanos = host.clock().monotonicNanos();
            LeadershipTransfer.ifUnfit(self, metadata, replicas);
        } else {
            LOG.info("This server takes leads and searches again");
        }
    }
}
