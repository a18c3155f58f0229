package org.harbinger.field.world;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.harbinger.field.scenario.Event;
import org.harbinger.field.scenario.Scenario;
import org.harbinger.field.trace.Nature;
import org.harbinger.field.trace.Trace;
import org.harbinger.field.trace.Traces;
import org.jspecify.annotations.Nullable;

/**
 * What every sensor really reads, at any time. Each replays a source trace of its kind at the same weekday and local
 * time, with a shift and a scale of its own, and makes each recorded change at a moment of its own within the sampling
 * period before it. Twelve bytes a sensor.
 */
public final class Truth {
    private static final int FORTNIGHT_SECONDS = 2 * Trace.WEEK_SECONDS;
    private static final int MOST_SHIFT_SECONDS = 1_800;
    private static final int MOST_CONTINUOUS_SHIFT_SECONDS = 300;
    private static final double MOST_SCALE = 1.25;

    private final Scenario scenario;
    private final City city;
    private final Nature[] natures;
    private volatile Storm[] storms;
    private final Luck moments;
    private final Luck polls;

    // A dead sensor has no source.
    private final @Nullable Trace[] sources;
    private final int[] startSeconds;
    private final float[] scales;

    public Truth(Scenario scenario, City city, Traces traces) {
        Luck luck = new Luck(scenario.seed()).about("truth");
        this.scenario = scenario;
        this.city = city;
        this.natures = traces.kinds().stream().map(Traces.OfKind::nature).toArray(Nature[]::new);
        this.moments = luck.about("moments");
        this.polls = luck.about("polls");
        List<Event.Storm> events = scenario.events(Event.Storm.class);
        this.storms = IntStream.range(0, events.size())
                .mapToObj(n -> new Storm(events.get(n), city, luck.about("storm " + n)))
                .toArray(Storm[]::new);
        this.sources = new Trace[city.sensors()];
        this.startSeconds = new int[city.sensors()];
        this.scales = new float[city.sensors()];
        SplittableRandom random = luck.stream(0, 0);
        for (int sensor = 0; sensor < city.sensors(); sensor++) {
            List<Trace> choices = traces.kinds().get(city.kind(sensor)).sources();
            Trace source = choices.get(random.nextInt(choices.size()));
            boolean continuous = nature(sensor).isContinuous();
            sources[sensor] = random.nextDouble() < scenario.radio().deadSensors() ? null : source;
            startSeconds[sensor] = firstStartSecond(source.cycle())
                    + FORTNIGHT_SECONDS
                            * random.nextInt(Math.max(1, source.cycle().weeks() / 2))
                    + random.nextInt(continuous ? MOST_CONTINUOUS_SHIFT_SECONDS : MOST_SHIFT_SECONDS);
            scales[sensor] = continuous ? (float) StrictMath.pow(MOST_SCALE, random.nextDouble(-1, 1)) : 1;
        }
    }

    /** The sensor's value, storms included. NaN during a gap, and always for a dead sensor. */
    public double value(int sensor, long timeMillis) {
        Trace source = sources[sensor];
        if (source == null) {
            return Double.NaN;
        }
        long position = position(sensor, source, timeMillis);
        int row = source.rowAt(position);
        boolean nextIsNear =
                source.positionMillis(row + 1) - position <= source.cycle().periodSeconds() * 1000L;
        if (nextIsNear && position >= changeMillis(sensor, source, row + 1)) {
            row++;
        }
        double value = scaled(sensor, source.value(row));
        for (Storm storm : storms) {
            if (storm.isActive(timeMillis) && !Double.isNaN(value)) {
                value = rounded(storm.disturb(sensor, timeMillis, nature(sensor), value, source.size()));
            }
        }
        return value;
    }

    public boolean isDead(int sensor) {
        return sources[sensor] == null;
    }

    /** Whether the sensor came back from a gap in its trace within the last {@code windowMillis}. */
    public boolean returnedFromGap(int sensor, long timeMillis, long windowMillis) {
        Trace source = sources[sensor];
        if (source == null) {
            return false;
        }
        long position = position(sensor, source, timeMillis);
        for (int row = source.rowAt(position); position - source.positionMillis(row) <= windowMillis; ) {
            if (--row < 0) {
                row = source.rows() - 1;
                position += source.cycle().millis();
            }
            if (Double.isNaN(source.value(row))) {
                return !Double.isNaN(value(sensor, timeMillis));
            }
        }
        return false;
    }

    /** The capacity to register: the one that the source states, or 0 if it states none. */
    public int capacity(int sensor) {
        Trace source = sources[sensor];
        return source == null ? 0 : source.capacity();
    }

    /** Puts an unplanned storm in place of all others. Only this process knows of it, so no run with one is scored. */
    public void startStorm(Event.Storm event) {
        storms = new Storm[] {new Storm(event, city, moments.about("storm at " + event.atMillis()))};
    }

    /** The scenario's storms, in order of time. */
    public List<Storm> storms() {
        return List.of(storms);
    }

    /**
     * Fills {@code out} with what a poll every 121 s, over the scenario's lossy radio, saw of the sensor before the
     * warm-up. It takes time in proportion to the trace's changes, not to the polls. The history is cut short where it
     * would reach back to a stretch that any copy of the trace replays while being measured.
     */
    public void history(int sensor, History out) {
        long period = History.POLL_PERIOD_MILLIS;
        long lastPoll = -Scenario.WARM_UP_MILLIS - (long) (polls.unit(sensor, 1) * (double) period);
        out.reset(lastPoll);
        Trace source = sources[sensor];
        if (source == null) {
            return;
        }
        long firstPoll = lastPoll - (Math.floorDiv(historyMillis(source.cycle()), period) - 1) * period;
        long position = position(sensor, source, firstPoll);
        long cycleStart = firstPoll - position;
        long poll = Long.MIN_VALUE;
        for (int row = source.rowAt(position); ; row++) {
            if (row == source.rows()) {
                row = 0;
                cycleStart += source.cycle().millis();
            }
            long change = Math.max(firstPoll, cycleStart + changeMillis(sensor, source, row));
            if (change > poll) {
                poll = firstPoll + Math.ceilDiv(change - firstPoll, period) * period;
                while (poll <= lastPoll
                        && polls.unit(sensor, poll) < scenario.radio().loss()) {
                    poll += period;
                }
            }
            if (poll > lastPoll) {
                return;
            }
            out.see(poll, scaled(sensor, source.value(row)));
        }
    }

    private long historyMillis(Trace.Cycle cycle) {
        long betweenCopies = Math.min(cycle.seconds(), FORTNIGHT_SECONDS) * 1000L;
        long shifts = (MOST_SHIFT_SECONDS + cycle.periodSeconds()) * 1000L;
        long unmeasured = betweenCopies - scenario.durationMillis() - Scenario.WARM_UP_MILLIS - shifts;
        return Math.min(scenario.historyMillis(), unmeasured);
    }

    /** The first position with the scenario's weekday and time that has the whole history before it. */
    private int firstStartSecond(Trace.Cycle cycle) {
        long history = Math.min(scenario.historyMillis() / 1000, FORTNIGHT_SECONDS);
        long wanted = scenario.startOfWeekMillis() / 1000 - cycle.startOfWeekSeconds();
        return (int) (history + Math.floorMod(wanted - history, Trace.WEEK_SECONDS));
    }

    private long position(int sensor, Trace source, long timeMillis) {
        long position = startSeconds[sensor] * 1000L + timeMillis;
        long length = source.cycle().millis();
        return position >= 0 && position < length ? position : Math.floorMod(position, length);
    }

    /** The position at which a row takes effect for this sensor. Gaps start and end exactly as recorded. */
    private long changeMillis(int sensor, Trace source, int row) {
        long recorded = source.positionMillis(row);
        if (row == 0 || Double.isNaN(source.value(row)) || Double.isNaN(source.value(row - 1))) {
            return recorded;
        }
        long window = Math.min(source.cycle().periodSeconds() * 1000L, recorded - source.positionMillis(row - 1));
        return recorded - (long) (moments.unit(sensor, row) * (double) window);
    }

    private Nature nature(int sensor) {
        return natures[city.kind(sensor)];
    }

    private double scaled(int sensor, double recorded) {
        float scale = scales[sensor];
        return scale == 1 ? recorded : rounded(recorded * scale);
    }

    /** To three decimals, as an instrument would report. Adding zero turns -0.0 into 0.0. */
    private static double rounded(double value) {
        return Math.rint(value * 1000) / 1000 + 0.0;
    }
}
