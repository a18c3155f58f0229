package org.harbinger.lab.baseline;

import java.util.function.IntConsumer;
import org.harbinger.lab.harness.Surroundings;

/** Visits every sensor once in ten seconds, spread evenly over time and over the gateways. */
final class Sweep {
    static final long PERIOD_MILLIS = 10_000;

    private static final int TICKS = 40;

    private int tick;

    private Sweep() {}

    static void start(Surroundings world, IntConsumer visitor) {
        Sweep sweep = new Sweep();
        int sensors = world.sensors().size();
        world.every(PERIOD_MILLIS / TICKS, () -> {
            sweep.tick = (sweep.tick + 1) % TICKS;
            for (int sensor = sweep.tick; sensor < sensors; sensor += TICKS) {
                visitor.accept(sensor);
            }
        });
    }
}
