package org.harbinger.sim;

import java.time.Duration;

/** A machine's clocks: an oscillator that may run fast or slow, and a wall clock that may be set wrong. */
public final class SimClock {
    /** The most that the system assumes a monotonic clock to drift: 0.1%. */
    public static final int MAX_DRIFT_PPM = 1_000;

    private static final long MILLION = 1_000_000;
    private static final long AWAKE = -1;

    private final Simulation simulation;
    private long driftPpm;
    private long wallErrorMillis;
    private long sleptNanos;
    private long asleepSinceNanos = AWAKE;

    SimClock(Simulation simulation) {
        this.simulation = simulation;
    }

    /** Moves the wall clock by {@code jump}, which may be negative. */
    public void jump(Duration jump) {
        wallErrorMillis += jump.toMillis();
    }

    /** Sets the oscillator's error in parts per million. Call it before the first boot. */
    public void drift(int ppm) {
        if (Math.abs(ppm) > MAX_DRIFT_PPM) {
            throw new IllegalArgumentException("a drift of " + ppm + " ppm is outside the fault model");
        }
        driftPpm = ppm;
    }

    long wallMillis() {
        return simulation.nowMillis() + wallErrorMillis;
    }

    void stopOscillator() {
        if (asleepSinceNanos == AWAKE) {
            asleepSinceNanos = simulation.nowNanos();
        }
    }

    void startOscillator() {
        if (asleepSinceNanos != AWAKE) {
            sleptNanos += simulation.nowNanos() - asleepSinceNanos;
            asleepSinceNanos = AWAKE;
        }
    }

    /** True time, less what was spent suspended. */
    long awakeNanos() {
        return (asleepSinceNanos == AWAKE ? simulation.nowNanos() : asleepSinceNanos) - sleptNanos;
    }

    long oscillatorNanos() {
        long nanos = awakeNanos();
        return nanos + nanos * driftPpm / MILLION;
    }

    /** A true delay in which the oscillator advances by at least {@code nanos}. */
    long trueNanosFor(long nanos) {
        if (driftPpm == 0 || nanos == 0) {
            return nanos;
        }
        long roundingNanos = 2;
        return (long) (nanos * ((double) MILLION / (MILLION + driftPpm))) + roundingNanos;
    }
}
