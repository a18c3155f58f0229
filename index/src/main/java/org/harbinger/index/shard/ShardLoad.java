package org.harbinger.index.shard;

import java.util.concurrent.atomic.LongAdder;

/** The work that one replica has done for queries since it started, by which the balancer places it. Thread-safe. */
public final class ShardLoad {
    private final LongAdder queriesServed = new LongAdder();
    private final LongAdder cpuNanosServed = new LongAdder();
    private final LongAdder bytesServed = new LongAdder();

    public long queriesServed() {
        return queriesServed.sum();
    }

    public long cpuNanosServed() {
        return cpuNanosServed.sum();
    }

    public long bytesServed() {
        return bytesServed.sum();
    }

    /** Adds what making a query's part took, and the size of its rows. */
    public void countWork(long cpuNanos, long bytes) {
        cpuNanosServed.add(cpuNanos);
        bytesServed.add(bytes);
    }

    public void countQuery() {
        queriesServed.increment();
    }
}
