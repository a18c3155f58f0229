package org.harbinger.gateway;

import io.netty.channel.EventLoopGroup;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.harbinger.runtime.Clock;
import org.harbinger.runtime.SteadyClock;

/**
 * The time by which a device's own dates are aged: the wall clock's, unless that has just been set back. A step back would make a
 * stored sample younger, and might make it seem taken on request. Thread-safe.
 */
final class SampleClock implements Clock, AutoCloseable {
    /** A verified reading has more slack than this, and the two clocks differ by less while nothing steps. */
    private static final long LEAST_STEP_MILLIS = 20;

    private final Clock system;
    private final SteadyClock steady;
    private final Future<?> steering;

    SampleClock(Clock system, EventLoopGroup loops) {
        this.system = system;
        this.steady = new SteadyClock(system);
        // It steers only when it is read.
        this.steering = loops.scheduleWithFixedDelay(steady::wallMillis, 1, 1, TimeUnit.SECONDS);
    }

    @Override
    public long monotonicNanos() {
        return system.monotonicNanos();
    }

    @Override
    public long wallMillis() {
        long steadyMillis = steady.wallMillis();
        long wallMillis = system.wallMillis();
        return steadyMillis - wallMillis >= LEAST_STEP_MILLIS ? steadyMillis : wallMillis;
    }

    @Override
    public void close() {
        steering.cancel(false);
    }
}
