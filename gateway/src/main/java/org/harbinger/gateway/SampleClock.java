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

    private static final long APART_MILLIS = 2_000;

    private final Clock system;
    private final SteadyClock steady;
    private final Future<?> steering;
    /** How far the wall clock was behind at the last look. */
    private long behindMillis;

    SampleClock(Clock system, EventLoopGroup loops) {
        this.system = system;
        this.steady = new SteadyClock(system);
        // It steers only when it is read.
        this.steering = loops.scheduleWithFixedDelay(this::wallMillis, 1, 1, TimeUnit.SECONDS);
    }

    @Override
    public long monotonicNanos() {
        return system.monotonicNanos();
    }

    @Override
    public synchronized long wallMillis() {
        long wallMillis = system.wallMillis();
        long nowBehindMillis = steady.wallMillis() - wallMillis;
        long gainMillis = behindMillis - nowBehindMillis;
        // A gain may be a suspend, unless it only undoes a step back.
        if (behindMillis >= APART_MILLIS && gainMillis >= APART_MILLIS && Math.abs(nowBehindMillis) >= APART_MILLIS) {
            steady.advance(gainMillis);
        } else if (nowBehindMillis <= -LEAST_STEP_MILLIS) {
            steady.step();
        }
        long steadyMillis = steady.wallMillis();
        wallMillis = system.wallMillis();
        behindMillis = steadyMillis - wallMillis;
        return behindMillis >= LEAST_STEP_MILLIS ? steadyMillis : wallMillis;
    }

    @Override
    public void close() {
        steering.cancel(false);
    }
}
