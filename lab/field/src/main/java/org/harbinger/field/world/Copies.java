package org.harbinger.field.world;

import com.google.common.geometry.S2CellId;
import com.google.common.geometry.S2LatLng;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.harbinger.field.scenario.Scenario;
import org.harbinger.field.scenario.Scenario.Likeness;
import org.harbinger.field.trace.Trace;
import org.harbinger.field.trace.Traces;
import org.jspecify.annotations.Nullable;

/** Which source each sensor replays, from which position and at what scale. Twelve bytes a sensor. */
final class Copies {
    private static final int DAY_SECONDS = 86_400;
    private static final int FORTNIGHT_SECONDS = 2 * Trace.WEEK_SECONDS;
    private static final int MOST_SHIFT_SECONDS = 1_800;
    private static final int MOST_CONTINUOUS_SHIFT_SECONDS = 300;
    private static final int MOST_INDEPENDENT_SHIFT_SECONDS = 12 * 3_600;
    private static final int NEAREST_SOURCES = 5;
    private static final double MOST_SCALE = 1.25;

    private final Scenario scenario;
    private final City city;
    private final Traces traces;
    private final @Nullable Trace[] sources;
    private final int[] startSeconds;
    private final float[] scales;

    Copies(Scenario scenario, City city, Traces traces, SplittableRandom random) {
        this.scenario = scenario;
        this.city = city;
        this.traces = traces;
        sources = new Trace[city.sensors()];
        startSeconds = new int[city.sensors()];
        scales = new float[city.sensors()];
        if (scenario.city().truth() == Likeness.NEIGHBOURS) {
            for (int kind = 0; kind < traces.kinds().size(); kind++) {
                dealByPlace(kind, random.split());
            }
        } else {
            dealAtRandom(random);
        }
    }

    /** Null for a dead sensor. */
    @Nullable
    Trace source(int sensor) {
        return sources[sensor];
    }

    /** The position in its source at which the sensor starts to be measured. */
    long startMillis(int sensor) {
        return startSeconds[sensor] * 1000L;
    }

    float scale(int sensor) {
        return scales[sensor];
    }

    /** How much history ends before any stretch that a copy of the sensor's source replays while being measured. */
    long historyMillis(int sensor, Trace.Cycle cycle) {
        long betweenCopies = Math.min(cycle.seconds(), FORTNIGHT_SECONDS) * 1000L;
        long shifts = (Math.max(MOST_SHIFT_SECONDS, mostShiftSeconds(sensor)) + cycle.periodSeconds()) * 1000L;
        long unmeasured = betweenCopies - scenario.durationMillis() - Scenario.WARM_UP_MILLIS - shifts;
        return Math.min(scenario.historyMillis(), unmeasured);
    }

    private void dealAtRandom(SplittableRandom random) {
        for (int sensor = 0; sensor < city.sensors(); sensor++) {
            List<Trace> choices = traces.kinds().get(city.kind(sensor)).sources();
            Trace source = choices.get(random.nextInt(choices.size()));
            sources[sensor] = unlessDead(source, random);
            startSeconds[sensor] = firstStartSecond(source.cycle())
                    + FORTNIGHT_SECONDS
                            * random.nextInt(Math.max(1, source.cycle().weeks() / 2))
                    + random.nextInt(mostShiftSeconds(sensor));
            scales[sensor] = drawScale(sensor, random);
        }
    }

    /** Lays the sources along the sensors, both in the order of their S2 cells, all on one day. */
    private void dealByPlace(int kind, SplittableRandom random) {
        Traces.OfKind all = traces.kinds().get(kind);
        LocalDate day = traces.recorded() ? scenario.city().recordedDays().get(all.kind()) : null;
        List<Trace> line = traces.recorded() ? inCellOrder(all, day) : all.sources();
        int[] sensors = inCellOrder(kind);
        int nearest = Math.min(NEAREST_SOURCES, line.size());
        double week = random.nextDouble();
        int shiftSeconds = 0;
        for (int rank = 0; rank < sensors.length; rank++) {
            int sensor = sensors[rank];
            int index = rank % line.size();
            if (isContinuous(sensor)) {
                int run = (int) ((long) rank * line.size() / sensors.length);
                index = Math.clamp(run - nearest / 2, 0, line.size() - nearest) + random.nextInt(nearest);
            }
            if (isContinuous(sensor) || index == 0) {
                shiftSeconds = random.nextInt(mostShiftSeconds(sensor));
            }
            Trace.Cycle cycle = line.get(index).cycle();
            sources[sensor] = unlessDead(line.get(index), random);
            startSeconds[sensor] =
                    shiftSeconds + (day == null ? startSecondIn(week, cycle) : (int) startSecondOn(day, cycle));
            scales[sensor] = drawScale(sensor, random);
        }
    }

    /** The sources that have a place and, if a day is named, were recorded on it. */
    private List<Trace> inCellOrder(Traces.OfKind all, @Nullable LocalDate day) {
        List<Trace> line = all.sources().stream()
                .filter(source -> source.place() != null && (day == null || holds(source.cycle(), day)))
                .sorted(Comparator.comparing(source -> {
                    Trace.Place place = Objects.requireNonNull(source.place());
                    return cell(place.lat(), place.lon());
                }))
                .toList();
        if (line.isEmpty()) {
            throw new IllegalArgumentException("no source of " + all.kind() + " has a place"
                    + (day == null ? "" : " and " + day + " in its whole weeks"));
        }
        return line;
    }

    private int[] inCellOrder(int kind) {
        int[] sensors = IntStream.range(0, city.sensors())
                .filter(sensor -> city.kind(sensor) == kind)
                .toArray();
        // Cell ids are unsigned.
        long[] cells = Arrays.stream(sensors)
                .mapToLong(sensor -> cell(city.lat(sensor), city.lon(sensor)).id() + Long.MIN_VALUE)
                .toArray();
        int[] order = IntStream.range(0, sensors.length).toArray();
        LongArrays.radixSortIndirect(order, cells, true);
        return Arrays.stream(order).map(at -> sensors[at]).toArray();
    }

    private static S2CellId cell(double lat, double lon) {
        return S2CellId.fromLatLng(S2LatLng.fromDegrees(lat, lon));
    }

    private boolean holds(Trace.Cycle cycle, LocalDate day) {
        long start = startSecondOn(day, cycle);
        return start >= 0 && start < cycle.seconds();
    }

    private long startSecondOn(LocalDate day, Trace.Cycle cycle) {
        return day.toEpochDay() * DAY_SECONDS
                + scenario.startOfWeekMillis() / 1000 % DAY_SECONDS
                - cycle.firstLocalSecond();
    }

    /** {@code week}, from 0 to 1, picks among the weeks that hold both the history and the run. */
    private int startSecondIn(double week, Trace.Cycle cycle) {
        int first = firstStartSecond(cycle);
        long spareSeconds =
                Math.max(0, cycle.seconds() - first - scenario.durationMillis() / 1000 - MOST_SHIFT_SECONDS);
        long weeks = 1 + spareSeconds / Trace.WEEK_SECONDS;
        return first + Trace.WEEK_SECONDS * (int) (week * (double) weeks);
    }

    /** The first position with the scenario's weekday and time that has the whole history before it. */
    private int firstStartSecond(Trace.Cycle cycle) {
        long history = Math.min(scenario.historyMillis() / 1000, FORTNIGHT_SECONDS);
        long wanted = scenario.startOfWeekMillis() / 1000 - cycle.startOfWeekSeconds();
        return (int) (history + Math.floorMod(wanted - history, Trace.WEEK_SECONDS));
    }

    private int mostShiftSeconds(int sensor) {
        if (!isContinuous(sensor)) {
            return MOST_SHIFT_SECONDS;
        }
        return scenario.city().truth() == Likeness.INDEPENDENT
                ? MOST_INDEPENDENT_SHIFT_SECONDS
                : MOST_CONTINUOUS_SHIFT_SECONDS;
    }

    private @Nullable Trace unlessDead(Trace source, SplittableRandom random) {
        return random.nextDouble() < scenario.radio().deadSensors() ? null : source;
    }

    private float drawScale(int sensor, SplittableRandom random) {
        return isContinuous(sensor) ? (float) StrictMath.pow(MOST_SCALE, random.nextDouble(-1, 1)) : 1;
    }

    private boolean isContinuous(int sensor) {
        return traces.kinds().get(city.kind(sensor)).nature().isContinuous();
    }
}
