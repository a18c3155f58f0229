package org.harbinger.lab.speed;

import org.harbinger.lab.plain.PlainLanes;
import org.harbinger.lab.report.Latency;

/**
 * What the load itself used in a step, and whether the step measured the load and not the servers.
 *
 * @param microsEach the CPU time of the load's whole process for each query
 * @param busiestThread in cores
 * @param lateMs how long after its planned time each query left
 * @param withoutConnection the queries that came when all the load's connections were busy with earlier ones
 */
public record LoadUse(
        double microsEach, double busiestThread, Latency lateMs, long withoutConnection, boolean wasTheLimit) {
    /** A tenth of the bound on latency. */
    private static final double MOST_LATE_MILLIS = 1;

    private static final double MOST_BUSY = 0.8;

    /** Compilers are left out of the busiest thread, since no query queues behind them. So are lanes, which poll. */
    public static LoadUse of(Use process, double queriesPerSecond, Latency lateMs, long withoutConnection) {
        double busiest = process.threads().entrySet().stream()
                .filter(pool -> !Use.isCompiler(pool.getKey()) && !pool.getKey().equals(PlainLanes.THREADS))
                .mapToDouble(pool -> pool.getValue().busiest())
                .max()
                .orElse(0);
        return new LoadUse(
                1e6 * process.cores() / queriesPerSecond,
                busiest,
                lateMs,
                withoutConnection,
                lateMs.p99() > MOST_LATE_MILLIS || busiest > MOST_BUSY);
    }
}
