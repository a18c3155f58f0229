package org.harbinger.gateway;

import io.netty.channel.EventLoopGroup;
import java.util.OptionalLong;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.harbinger.runtime.Clock;
import org.harbinger.runtime.SteadyClock;

/**
 * The time by which a device's own dates are aged: the wall clock's, unless that has just been set back or is behind the servers'.
 * Either would make a stored sample younger, and might make it seem taken on request. Thread-safe.
 */
final class SampleClock implements Clock, AutoCloseable {
    /** A verified reading has more slack than this, and the two clocks differ by less while nothing steps. */
    private static final long LEAST_STEP_MILLIS = 20;

    private static final long APART_MILLIS = 2_000;

    /** A server that is in touch gives its time several times in this long. */
    private static final long SERVERS_TIME_LIFE_NANOS = 30_000_000_000L;

    private final Clock system;
    private final SteadyClock steady;
    private final Future<?> steering;
    /** How far the wall clock was behind at the last look. */
    private long behindMillis;

    /** The latest time that a server gave of late, as its lead over the monotonic clock. */
    private OptionalLong serversLeadMillis = OptionalLong.empty();

    private long serversHeardNanos;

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

    /** A request that was held up gives too early a time, so the latest counts. */
    synchronized void noteServersTime(long millis) {
        if (millis + APART_MILLIS / 2 >= serversMillis()) {
            serversHeardNanos = system.monotonicNanos();
            serversLeadMillis = OptionalLong.of(millis - serversHeardNanos / 1_000_000);
        }
    }

    /** A server may itself be a little ahead, so a clock that is near its time stands. */
    @Override
    public synchronized long wallMillis() {
        long ownMillis = ownMillis();
        long serversMillis = serversMillis();
        return serversMillis > ownMillis + APART_MILLIS ? serversMillis : ownMillis;
    }

    private long serversMillis() {
        long nowNanos = system.monotonicNanos();
        return serversLeadMillis.isPresent() && nowNanos - serversHeardNanos < SERVERS_TIME_LIFE_NANOS
                ? nowNanos / 1_000_000 + serversLeadMillis.getAsLong()
                : Long.MIN_VALUE;
    }

    private long ownMillis() {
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
