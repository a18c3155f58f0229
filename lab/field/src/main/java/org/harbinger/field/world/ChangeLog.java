package org.harbinger.field.world;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import org.harbinger.field.scenario.DeviceSpec;
import org.harbinger.field.scenario.Scenario;

/**
 * When each sensor that sends every change sends something: at a change, and when it has sent nothing for a heartbeat. Now and then one
 * restarts, and sends nothing for two minutes. The times follow from the seed, and are worked out as they are asked for. For one thread.
 */
final class ChangeLog {
    private static final double RESTART_SHARE = 0.002;
    private static final long RESTART_MILLIS = 120_000;

    private final Truth truth;
    private final DeviceSpec.Changes spec;
    private final Luck luck;
    private final LongArrayList[] sent;

    ChangeLog(World world) {
        this.truth = world.truth();
        this.spec = world.scenario().city().devices().changes();
        this.luck = new Luck(world.scenario().seed()).about("changes");
        this.sent = new LongArrayList[spec.shares().isEmpty() ? 0 : world.city().initialSensors()];
    }

    /** The last time up to this one, or one from before the warm-up. */
    long lastMillis(int sensor, long byMillis) {
        LongArrayList times = through(sensor, byMillis);
        int after = indexAfter(times, byMillis);
        return after == 0 ? Long.MIN_VALUE : times.getLong(after - 1);
    }

    long nextMillis(int sensor, long afterMillis) {
        LongArrayList times = through(sensor, afterMillis);
        return times.getLong(indexAfter(times, afterMillis));
    }

    private static int indexAfter(LongArrayList times, long millis) {
        int found = Arrays.binarySearch(times.elements(), 0, times.size(), millis);
        return found >= 0 ? found + 1 : -found - 1;
    }

    private LongArrayList through(int sensor, long millis) {
        if (sent[sensor] == null) {
            sent[sensor] = LongArrayList.of(
                    -Scenario.WARM_UP_MILLIS - 1 - (long) (luck.unit(~sensor, 0) * (double) spec.heartbeatMillis()));
        }
        LongArrayList times = sent[sensor];
        while (times.getLong(times.size() - 1) <= millis) {
            times.add(following(sensor, times.getLong(times.size() - 1)));
        }
        return times;
    }

    private long following(int sensor, long lastMillis) {
        double last = truth.value(sensor, lastMillis);
        long dueMillis = lastMillis + spec.heartbeatMillis();
        long millis = lastMillis;
        do {
            millis = Math.clamp(truth.nextChangeMillis(sensor, millis), millis + 1, dueMillis);
        } while (millis < dueMillis && Double.compare(truth.value(sensor, millis), last) == 0);
        return millis + (luck.unit(sensor, millis) < RESTART_SHARE ? RESTART_MILLIS : 0);
    }
}
