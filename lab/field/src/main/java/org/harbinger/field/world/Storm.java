package org.harbinger.field.world;

import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import org.harbinger.field.scenario.Event;
import org.harbinger.field.trace.Nature;

/** A straight front that crosses a disc of the city, and later leaves it in the same order. */
public final class Storm {
    /** How long a level takes to rise, and to fall again. */
    private static final long RISE_MILLIS = 240_000;

    private static final long RISE_STEP_MILLIS = 2_000;

    private static final long NEVER = -1;

    private final Event.Storm event;
    /** By kind: how long after the front its sensors move, or {@link #NEVER}. */
    private final long[] delaysMillis;

    private final long endMillis;
    private final City city;
    private final Luck luck;
    private final float centreEast;
    private final float centreNorth;
    private final float radiusSquared;
    private final double headingEast;
    private final double headingNorth;

    private final double takenState;
    private final double takingShare;
    private final double countChange;
    private final double concentrationFactor;
    private final boolean concentrationRises;
    private final double levelRise;

    Storm(Event.Storm event, List<String> kinds, City city, Luck luck) {
        long unlisted = event.reachesMillis().isEmpty() ? 0 : NEVER;
        delaysMillis = kinds.stream()
                .mapToLong(kind -> event.reachesMillis().getOrDefault(kind, unlisted))
                .toArray();
        this.event = event;
        this.city = city;
        this.luck = luck;
        endMillis = endMillisAfter(Arrays.stream(delaysMillis).max().orElseThrow());
        RandomGenerator random = luck.about("shape").stream(0, 0);
        int centre = random.nextInt(city.initialSensors());
        centreEast = city.eastMeters(centre);
        centreNorth = city.northMeters(centre);
        float[] distances = new float[city.initialSensors()];
        for (int sensor = 0; sensor < distances.length; sensor++) {
            distances[sensor] = distanceSquared(sensor);
        }
        Arrays.sort(distances);
        radiusSquared = distances[event.sensors() - 1];
        double heading = random.nextDouble(2 * Math.PI);
        double diameter = Math.max(1, 2 * Math.sqrt(radiusSquared));
        headingEast = StrictMath.sin(heading) / diameter;
        headingNorth = StrictMath.cos(heading) / diameter;

        takenState = random.nextInt(2);
        takingShare = random.nextDouble(0.3, 0.6);
        countChange = random.nextDouble(0.2, 0.5) * (random.nextBoolean() ? 1 : -1);
        concentrationFactor = random.nextDouble(2, 5);
        concentrationRises = random.nextBoolean();
        levelRise = random.nextDouble(0.5, 2);
    }

    public Event.Storm event() {
        return event;
    }

    /** Whether the front ever reaches this sensor. */
    public boolean covers(int sensor) {
        return distanceSquared(sensor) <= radiusSquared && delaysMillis[city.kind(sensor)] != NEVER;
    }

    /** When the front reaches a sensor that it covers. */
    public long arrivalMillis(int sensor) {
        double along = (city.eastMeters(sensor) - centreEast) * headingEast
                + (city.northMeters(sensor) - centreNorth) * headingNorth;
        return event.atMillis()
                + delaysMillis[city.kind(sensor)]
                + (long) (event.overMillis() * Math.clamp(along + 0.5, 0, 1));
    }

    /** When the last trace of the storm is gone. */
    public long endMillis() {
        return endMillis;
    }

    /** The same for the kind of a sensor that it covers. */
    public long endMillis(int sensor) {
        return endMillisAfter(delaysMillis[city.kind(sensor)]);
    }

    private long endMillisAfter(long delayMillis) {
        return event.atMillis() + delayMillis + event.overMillis() + event.lastsMillis() + RISE_MILLIS;
    }

    /** The next time after this at which the storm may change what the sensor reads; the largest long if never. */
    long nextChangeMillis(int sensor, long timeMillis, Nature nature) {
        if (covers(sensor)) {
            long arrivalMillis = arrivalMillis(sensor);
            for (long turnMillis : new long[] {arrivalMillis, arrivalMillis + event.lastsMillis()}) {
                if (timeMillis < turnMillis) {
                    return turnMillis;
                }
                if (nature == Nature.LEVEL && timeMillis < turnMillis + RISE_MILLIS) {
                    return timeMillis + RISE_STEP_MILLIS;
                }
            }
        }
        return Long.MAX_VALUE;
    }

    boolean isActive(long timeMillis) {
        return timeMillis >= event.atMillis() && timeMillis < endMillis();
    }

    /** What a sensor reads instead of {@code calm}. {@code size} is the most that a count can be. */
    double disturb(int sensor, long timeMillis, Nature nature, double calm, double size) {
        if (!covers(sensor)) {
            return calm;
        }
        long sinceArrival = timeMillis - arrivalMillis(sensor);
        long sinceDeparture = sinceArrival - event.lastsMillis();
        if (sinceArrival < 0 || (sinceDeparture >= 0 && nature != Nature.LEVEL)) {
            return calm;
        }
        double own = luck.between(2.0 / 3, 4.0 / 3, sensor, 0);
        return switch (nature) {
            case TWO_STATE -> luck.unit(sensor, 1) < takingShare * own ? takenState : calm;
            case COUNT -> Math.clamp(calm + Math.rint(countChange * own * size), 0, size);
            case CONCENTRATION ->
                concentrationRises ? calm * concentrationFactor * own : calm / (concentrationFactor * own);
            case LEVEL -> calm + levelRise * own * (risen(sinceArrival) - risen(sinceDeparture));
        };
    }

    private static double risen(long sinceMillis) {
        return Math.clamp((double) sinceMillis / RISE_MILLIS, 0, 1);
    }

    private float distanceSquared(int sensor) {
        float east = city.eastMeters(sensor) - centreEast;
        float north = city.northMeters(sensor) - centreNorth;
        return east * east + north * north;
    }
}
