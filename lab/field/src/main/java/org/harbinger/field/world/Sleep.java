package org.harbinger.field.world;

import org.harbinger.field.scenario.DeviceSpec;

/**
 * When the sensors that sleep can be reached. Each wakes once a period, at its own phase, and tells its gateway. If that is lost on the
 * radio, the gateway takes it to sleep on. It has no state. Times are the scenario's.
 */
public final class Sleep {
    private final World world;
    private final DeviceSpec.Sleepers spec;
    private final Luck luck;

    public Sleep(World world) {
        this.world = world;
        this.spec = world.scenario().city().devices().sleepers();
        this.luck = new Luck(world.scenario().seed()).about("sleep");
    }

    /** The first wake-up after a time. */
    public long nextWakeMillis(int sensor, long millis) {
        long phaseMillis = (long) (luck.unit(sensor, 0) * (double) spec.everyMillis());
        return millis + spec.everyMillis() - Math.floorMod(millis - phaseMillis, spec.everyMillis());
    }

    /** For how much longer a sensor that sleeps is known to be awake, or 0. */
    public long awakeForMillis(int sensor, long millis) {
        long wokeMillis = nextWakeMillis(sensor, millis) - spec.everyMillis();
        long leftMillis = wokeMillis + spec.awakeMillis() - millis;
        boolean heard = leftMillis > 0
                && luck.unit(~sensor, wokeMillis) >= world.scenario().radio().loss()
                && !Double.isNaN(world.truth().value(sensor, wokeMillis));
        return heard ? leftMillis : 0;
    }
}
