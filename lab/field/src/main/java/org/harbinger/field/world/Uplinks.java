package org.harbinger.field.world;

import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.harbinger.field.scenario.Scenario;
import org.jspecify.annotations.Nullable;

/**
 * The readings that sensors send by themselves, each once a period at its own phase. They are nobody's contacts. It has no state, so
 * whoever judges a run can tell what was sent without a log. Times are the scenario's.
 */
public final class Uplinks {
    /** One that the radio has brought, {@code delayMillis} after it was taken. Its value may be garbled. */
    public record Uplink(int sensor, long takenMillis, double value, int delayMillis) {}

    private final Scenario.UplinkSpec spec;
    private final int sensors;
    private final RadioModel radio;
    private final Luck luck;

    public Uplinks(World world) {
        this.spec = world.scenario().city().uplinks();
        this.sensors = world.city().initialSensors();
        this.radio = world.radio();
        this.luck = new Luck(world.scenario().seed()).about("uplinks");
    }

    public boolean sends(int sensor) {
        return sensor < sensors && luck.unit(sensor, 0) < spec.share();
    }

    public long everyMillis() {
        return spec.everyMillis();
    }

    /** When a sensor that sends took its last reading up to a time. */
    public long lastTakenMillis(int sensor, long byMillis) {
        return byMillis - Math.floorMod(byMillis - phaseMillis(sensor), spec.everyMillis());
    }

    /** What came of the reading that a sensor took then. Null if it was lost, or the sensor was silent. */
    public @Nullable Uplink takenAt(int sensor, long takenMillis) {
        ContactOutcome fate = radio.uplink(sensor, takenMillis);
        return Double.isNaN(fate.value()) ? null : new Uplink(sensor, takenMillis, fate.value(), fate.delayMillis());
    }

    /** Goes through the uplinks of some sensors in order of time. */
    public Cursor from(long millis, IntPredicate included) {
        return new Cursor(millis, included);
    }

    private long phaseMillis(int sensor) {
        return (long) (luck.unit(sensor, 1) * (double) spec.everyMillis());
    }

    /** For one thread at a time. */
    public final class Cursor {
        /** Each sensor under the time of its first uplink, counted from the start. */
        private final long[] firsts;

        private final long startMillis;
        private long passed;

        private Cursor(long startMillis, IntPredicate included) {
            this.startMillis = startMillis;
            firsts = IntStream.range(0, sensors)
                    .filter(sensor -> sends(sensor) && included.test(sensor))
                    .mapToLong(sensor ->
                            Math.floorMod(phaseMillis(sensor) - startMillis, spec.everyMillis()) << 32 | sensor)
                    .toArray();
            Arrays.sort(firsts);
        }

        /** Passes on each that is taken before a time, and gets through. */
        public void advanceTo(long millis, Consumer<Uplink> taker) {
            for (; firsts.length > 0; passed++) {
                long first = firsts[(int) (passed % firsts.length)];
                long takenMillis = startMillis + (first >>> 32) + passed / firsts.length * spec.everyMillis();
                if (takenMillis >= millis) {
                    return;
                }
                Uplink uplink = takenAt((int) first, takenMillis);
                if (uplink != null) {
                    taker.accept(uplink);
                }
            }
        }
    }
}
