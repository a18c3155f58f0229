package org.harbinger.field.world;

import java.util.Arrays;
import java.util.Comparator;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.harbinger.field.scenario.DeviceSpec;
import org.harbinger.field.scenario.Scenario;
import org.jspecify.annotations.Nullable;

/**
 * The readings that sensors send by themselves: once a period, each at its own phase, or at every change. They are nobody's contacts. All
 * follows from the seed, so whoever judges a run can tell what was sent without a log. Times are the scenario's. For one thread at a time.
 */
public final class Uplinks {
    /** One that the radio has brought, {@code delayMillis} after it was taken. Its value may be garbled. */
    public record Uplink(int sensor, long takenMillis, double value, int delayMillis) {}

    private record Due(long millis, int sensor) {}

    private final Scenario.UplinkSpec spec;
    private final int sensors;
    private final RadioModel radio;
    private final Luck luck;
    private final City city;
    private final DeviceSpec.Changes changes;
    private final ChangeLog log;

    public Uplinks(World world) {
        this.spec = world.scenario().city().uplinks();
        this.sensors = world.city().initialSensors();
        this.radio = world.radio();
        this.luck = new Luck(world.scenario().seed()).about("uplinks");
        this.city = world.city();
        this.changes = world.scenario().city().devices().changes();
        this.log = new ChangeLog(world);
    }

    public boolean sends(int sensor) {
        return sendsChanges(sensor) || isPeriodic(sensor);
    }

    public boolean sendsChanges(int sensor) {
        return city.heartbeatSeconds(sensor) > 0;
    }

    private boolean isPeriodic(int sensor) {
        return sensor < sensors && luck.unit(sensor, 0) < spec.share() && !sendsChanges(sensor);
    }

    /** When a sensor that sends took its last reading up to a time. */
    public long lastTakenMillis(int sensor, long byMillis) {
        return sendsChanges(sensor)
                ? log.lastMillis(sensor, byMillis)
                : byMillis - Math.floorMod(byMillis - phaseMillis(sensor), spec.everyMillis());
    }

    /** Whether the source of the changes is dead. */
    public boolean isSourceDown(long millis) {
        return millis >= 0
                && millis % changes.outagesEveryMillis() >= changes.outagesEveryMillis() - changes.outageMillis();
    }

    /** When that source last came back, up to a time, or {@link Long#MIN_VALUE} if it has not been dead. */
    public long sourceReturnedMillis(long byMillis) {
        return byMillis < changes.outagesEveryMillis()
                ? Long.MIN_VALUE
                : byMillis - byMillis % changes.outagesEveryMillis();
    }

    /** What came of the reading that a sensor took then. Null if it was lost, or the sensor was silent. */
    public @Nullable Uplink takenAt(int sensor, long takenMillis) {
        ContactOutcome fate = radio.uplink(sensor, takenMillis);
        return Double.isNaN(fate.value()) || (sendsChanges(sensor) && isSourceDown(takenMillis))
                ? null
                : new Uplink(sensor, takenMillis, fate.value(), fate.delayMillis());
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

        /** Each sensor that sends changes, by when it next does. */
        private final PriorityQueue<Due> dues =
                new PriorityQueue<>(Comparator.comparingLong(Due::millis).thenComparingInt(Due::sensor));

        private Cursor(long startMillis, IntPredicate included) {
            this.startMillis = startMillis;
            firsts = IntStream.range(0, sensors)
                    .filter(sensor -> isPeriodic(sensor) && included.test(sensor))
                    .mapToLong(sensor ->
                            Math.floorMod(phaseMillis(sensor) - startMillis, spec.everyMillis()) << 32 | sensor)
                    .toArray();
            Arrays.sort(firsts);
            IntStream.range(0, sensors)
                    .filter(sensor -> sendsChanges(sensor) && included.test(sensor))
                    .forEach(sensor -> dues.add(new Due(log.nextMillis(sensor, startMillis), sensor)));
        }

        /** Passes on each that is taken before a time, and gets through. */
        public void advanceTo(long millis, Consumer<Uplink> taker) {
            while (!dues.isEmpty() && dues.peek().millis < millis) {
                Due due = dues.remove();
                dues.add(new Due(log.nextMillis(due.sensor, due.millis), due.sensor));
                Optional.ofNullable(takenAt(due.sensor, due.millis)).ifPresent(taker);
            }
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
