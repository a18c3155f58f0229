package org.harbinger.lab.baseline;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import org.harbinger.api.Gateway;
import org.harbinger.api.Range;
import org.harbinger.api.Sensor;
import org.harbinger.field.world.PolledHistory;
import org.harbinger.lab.harness.Surroundings;

/**
 * Reads sensors for a baseline and remembers what they said. It allows a sensor's whole legal budget, by an exact log of
 * its last 30 contacts, and a gateway's whole capacity. A sensor has one read in flight at most, shared by all who want it.
 */
final class Reader {
    /** The steady gap between contacts that stays within the budget. */
    static final long PACE_MILLIS = PolledHistory.POLL_PERIOD_MILLIS;

    private static final int BUDGET = Sensor.MAX_READS_PER_HOUR;
    private static final int GUARDED_HOUR_SECONDS = 3_605;
    private static final int MISSES_OF_A_SILENT_SENSOR = 3;
    /** Just inside the 20 minutes for which the score excuses a sensor that is back from a gap. */
    private static final long LONGEST_BACK_OFF_MILLIS = 1_140_000;

    private final Surroundings world;
    private final long startMillis;
    private final double[] values;
    private final long[] readAtMillis;
    private final long[] triedAtMillis;
    private final int[] misses;
    private final boolean[] inFlight;
    private final boolean[] awaitsWakeUp;
    private final int[] contacts;
    private final int[] freeAtSeconds;
    private final int[] weakGapMillis;
    private final int[] gateways;
    private final double[] gatewayGapMillis;
    private final double[] gatewayIdleAtMillis;

    /** Starts from the values that history ends with, and takes each gateway to have the given reads a second. */
    Reader(Surroundings world, double[] lastValues, ToDoubleFunction<Gateway> capacity) {
        int sensors = lastValues.length;
        this.world = world;
        startMillis = world.nowMillis();
        values = lastValues;
        readAtMillis = new long[sensors];
        Arrays.fill(readAtMillis, startMillis);
        triedAtMillis = readAtMillis.clone();
        misses = new int[sensors];
        inFlight = new boolean[sensors];
        awaitsWakeUp = new boolean[sensors];
        contacts = new int[sensors];
        freeAtSeconds = new int[sensors * BUDGET];
        weakGapMillis =
                world.sensors().stream().mapToInt(Reader::leastGapMillis).toArray();
        List<Gateway> all = world.gateways();
        Map<String, Integer> numbers = new HashMap<>();
        all.forEach(gateway -> numbers.put(gateway.id(), numbers.size()));
        gateways = world.sensors().stream()
                .map(Sensor::gateway)
                .mapToInt(numbers::get)
                .toArray();
        gatewayGapMillis = all.stream()
                .mapToDouble(gateway -> 1000 / capacity.applyAsDouble(gateway))
                .toArray();
        gatewayIdleAtMillis = new double[all.size()];
    }

    private static int leastGapMillis(Sensor sensor) {
        int hourMillis = GUARDED_HOUR_SECONDS * 1000;
        int hourly = sensor.readsPerHour() == BUDGET ? 0 : hourMillis / Math.max(1, sensor.readsPerHour());
        return Math.max(hourly, sensor.readsPerDay() == 0 ? 0 : 24 * hourMillis / sensor.readsPerDay());
    }

    Surroundings world() {
        return world;
    }

    int sensors() {
        return values.length;
    }

    int gateway(int sensor) {
        return gateways[sensor];
    }

    /** A gateway takes a second's worth of reads at once, and then one for each that it has sent. */
    boolean hasRoom(int gateway) {
        return !world.isDown()
                && gatewayIdleAtMillis[gateway] + gatewayGapMillis[gateway] - Math.max(1000, gatewayGapMillis[gateway])
                        <= (double) world.nowMillis();
    }

    /** Starts a read, unless one is in flight, the budget is spent or the gateway is full. A sensor that sleeps is read when it next wakes. */
    boolean read(int sensor) {
        long nowMillis = world.nowMillis();
        int nowSecond = (int) ((nowMillis - startMillis) / 1000);
        int gateway = gateways[sensor];
        int oldest = sensor * BUDGET + contacts[sensor] % BUDGET;
        if (inFlight[sensor] || !hasRoom(gateway) || nowSecond < freeAtSeconds[oldest] || isResting(sensor)) {
            return false;
        }
        long asleepMillis = world.asleepForMillis(sensor);
        if (asleepMillis > 0) {
            readOnWakeUp(sensor, asleepMillis);
            return false;
        }
        freeAtSeconds[oldest] = nowSecond + GUARDED_HOUR_SECONDS;
        gatewayIdleAtMillis[gateway] =
                Math.max(gatewayIdleAtMillis[gateway], (double) nowMillis) + gatewayGapMillis[gateway];
        contacts[sensor]++;
        inFlight[sensor] = true;
        triedAtMillis[sensor] = nowMillis;
        world.read(sensor);
        return true;
    }

    private void readOnWakeUp(int sensor, long afterMillis) {
        if (!awaitsWakeUp[sensor]) {
            awaitsWakeUp[sensor] = true;
            world.after(afterMillis, () -> {
                awaitsWakeUp[sensor] = false;
                // A full gateway, or a budget that is free in a moment, need not cost the whole wake-up.
                if (!read(sensor) && !awaitsWakeUp[sensor] && !inFlight[sensor] && world.asleepForMillis(sensor) == 0) {
                    readOnWakeUp(sensor, 500);
                }
            });
        }
    }

    /** Like {@link #read}, but leaves a silent sensor alone for twice as long after each further miss. */
    boolean readUnlessBackingOff(int sensor) {
        return !isBackingOff(sensor) && read(sensor);
    }

    private boolean isBackingOff(int sensor) {
        int doublings = Math.min(8, misses[sensor] - MISSES_OF_A_SILENT_SENSOR);
        return doublings >= 0 && sinceTriedMillis(sensor) < Math.min(LONGEST_BACK_OFF_MILLIS, PACE_MILLIS << doublings);
    }

    /** Like {@link #readUnlessBackingOff}, but no sooner than 121 s after the last attempt. */
    void readPaced(int sensor) {
        if (sinceTriedMillis(sensor) >= PACE_MILLIS) {
            readUnlessBackingOff(sensor);
        }
    }

    void onOutcome(int sensor, double value) {
        inFlight[sensor] = false;
        if (!Double.isNaN(value)) {
            values[sensor] = value;
            misses[sensor] = 0;
        } else {
            misses[sensor]++;
        }
        if (misses[sensor] == 0 || isSilent(sensor)) {
            readAtMillis[sensor] = triedAtMillis[sensor];
        }
    }

    /** Says whether it is the sensor's newest reading. */
    boolean onUplink(int sensor, double value, long takenMillis) {
        boolean newest = takenMillis > readAtMillis[sensor] || isSilent(sensor);
        if (newest) {
            values[sensor] = value;
            misses[sensor] = 0;
            readAtMillis[sensor] = takenMillis;
        }
        return newest;
    }

    /** Whether the last reading is from this time or before. */
    boolean isExpired(int sensor, long expiredMillis) {
        return readAtMillis[sensor] <= expiredMillis;
    }

    boolean isInFlight(int sensor) {
        return inFlight[sensor];
    }

    /** Whether the sensor has missed too many reads in a row for that to be the radio's doing. */
    boolean isSilent(int sensor) {
        return misses[sensor] >= MISSES_OF_A_SILENT_SENSOR;
    }

    /** When the last value was read, or a silent sensor was last found silent. */
    long readAtMillis(int sensor) {
        return readAtMillis[sensor];
    }

    long triedAtMillis(int sensor) {
        return triedAtMillis[sensor];
    }

    /** 1 or 0 by the last value, however old; NaN if there has been none. */
    float lastMatch(int sensor, Range range) {
        double value = values[sensor];
        if (Double.isNaN(value)) {
            return Float.NaN;
        }
        return range.contains(value) ? 1 : 0;
    }

    /** A weak battery's few contacts are spread evenly. */
    private boolean isResting(int sensor) {
        return weakGapMillis[sensor] > 0
                && (world.sensors().get(sensor).readsPerHour() == 0
                        || (contacts[sensor] > 0 && sinceTriedMillis(sensor) < weakGapMillis[sensor]));
    }

    private long sinceTriedMillis(int sensor) {
        return world.nowMillis() - triedAtMillis[sensor];
    }
}
