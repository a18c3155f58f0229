package org.harbinger.field.trace;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiFunction;

/**
 * Makes traces for the four built-in kinds, and two that the product does not know, when none were recorded. Each comes from a sketch of what causes the readings
 * (parking limits, commuters and trucks, weather and chimneys, rain), with heavy tails, long memory and outages, so that
 * no forecaster is being tested on its own assumptions. Position zero is Monday 00:00.
 */
final class TraceGenerator {
    private static final int WEEKS = 4;
    private static final int END = WEEKS * Trace.WEEK_SECONDS;
    private static final int HOUR = 3_600;
    private static final int DAY = 24 * HOUR;

    private static final int FIRST_MONDAY_SECONDS = 4 * DAY;

    private final SplittableRandom random;
    private final Trace.Cycle cycle;
    private int outageStart;
    private int outageEnd;

    private TraceGenerator(SplittableRandom random, int periodSeconds) {
        this.random = random;
        this.cycle = new Trace.Cycle(FIRST_MONDAY_SECONDS, WEEKS, periodSeconds);
    }

    static List<Trace> generate(String kind, long seed) {
        SplittableRandom random = new SplittableRandom(seed * 31 + kind.hashCode());
        return switch (kind) {
            case "parking-bay" -> many(300, 120, random, TraceGenerator::bay);
            case "bike-dock" -> many(60, 60, random, TraceGenerator::dock);
            case "air-monitor" -> many(24, 150, random, TraceGenerator::air);
            case "river-gauge" -> many(24, 900, random, TraceGenerator::river);
            case "car-park" -> many(40, 300, random, TraceGenerator::carPark);
            case "cold-store" -> many(40, 60, random, TraceGenerator::coldStore);
            default ->
                throw new IllegalArgumentException(
                        "traces cannot be generated for the kind '" + kind + "'; give recorded ones with --traces");
        };
    }

    private static List<Trace> many(
            int count, int periodSeconds, SplittableRandom random, BiFunction<TraceGenerator, String, Trace> one) {
        List<Trace> traces = new ArrayList<>();
        for (int i = 0; i < count; i++) {
            traces.add(one.apply(new TraceGenerator(random.split(), periodSeconds), "generated-" + i));
        }
        return List.copyOf(traces);
    }

    /** Errands, stays that run up to the street's limit, and cars left overnight. */
    private Trace bay(String name) {
        Trace.Builder trace = new Trace.Builder(name, 0, null);
        double busiestWaitSeconds = logNormal(900, 0.9);
        int limitSeconds = HOUR << random.nextInt(3);
        double evening = random.nextDouble();
        int leavesAt = 0;
        for (int t = 0; t < END; t += cycle.periodSeconds()) {
            double demand = 0.03 + bump(t, 12.5, 3.5) * (isWeekend(t) ? 0.6 : 1) + evening * bump(t, 19.5, 1.5);
            boolean taken = t < leavesAt;
            if (!taken && happens(demand / busiestWaitSeconds)) {
                double draw = random.nextDouble();
                double stay = draw < 0.55 ? logNormal(700, 1.1) : logNormal(limitSeconds * 0.85, 0.3);
                boolean overnight = t % DAY > 18 * HOUR && draw > 0.85;
                leavesAt = t + (int) (overnight ? DAY - t % DAY + logNormal(7.5 * HOUR, 0.12) : stay);
            }
            sample(trace, t, taken ? 0 : 1);
        }
        return trace.build(cycle);
    }

    /** Commuters drain it in one rush hour and fill it in the other; weather scales each day; a truck evens it out. */
    private Trace dock(String name) {
        int capacity = random.nextInt(15, 56);
        Trace.Builder trace = new Trace.Builder(name, capacity, null);
        double ridesPerSecond = logNormal(5.0 / HOUR, 0.6);
        double homeward = random.nextDouble();
        double weather = 1;
        int bikes = random.nextInt(capacity);
        for (int t = 0; t < END; t += cycle.periodSeconds()) {
            if (t % DAY == 0) {
                weather = random.nextDouble() < 0.15 ? 0.35 : logNormal(1, 0.15);
            }
            double leisure = 0.04 + 0.7 * bump(t, 15, 4);
            double morning = isWeekend(t) ? 0 : 3 * bump(t, 8.4, 0.9);
            double evening = isWeekend(t) ? 0 : 2.2 * bump(t, 18, 1.3);
            bikes -= riders(ridesPerSecond * weather * (leisure + homeward * morning + (1 - homeward) * evening));
            bikes += riders(ridesPerSecond * weather * (leisure + homeward * evening + (1 - homeward) * morning));
            if ((bikes <= 1 || bikes >= capacity - 1) && happens(1.0 / (5 * HOUR))) {
                bikes = (int) (capacity * random.nextDouble(0.3, 0.7));
            }
            bikes = Math.clamp(bikes, 0, capacity);
            sample(trace, t, bikes);
        }
        return trace.build(cycle);
    }

    /** Air masses on three time scales, traffic and evening fires, brief plumes, and the instrument's own noise. */
    private Trace air(String name) {
        Trace.Builder trace = new Trace.Builder(name, 0, null);
        double usual = logNormal(6, 0.35);
        double[] days = knots(2 * DAY);
        double[] hours = knots(5 * HOUR);
        double[] minutes = knots(HOUR / 2);
        double plume = 0;
        for (int t = 0; t < END; t += cycle.periodSeconds()) {
            double weather = 0.9 * smooth(days, t) + 0.4 * smooth(hours, t) + 0.1 * smooth(minutes, t);
            double habits = (isWeekend(t) ? 0 : 0.25 * bump(t, 8, 1.2)) + 0.35 * bump(t, 20, 2);
            plume = 0.6 * plume + (happens(1.0 / DAY) ? logNormal(15, 1) : 0);
            double value = logNormal(usual * StrictMath.exp(weather + habits), 0.06) + plume;
            sample(trace, t, Math.rint(Math.min(value, 700) * 100) / 100);
        }
        return trace.build(cycle);
    }

    /** Showers of very uneven size run off through two quick stores in a row and a slow one. */
    private Trace river(String name) {
        Trace.Builder trace = new Trace.Builder(name, 0, null);
        double drainedShare = cycle.periodSeconds() / (random.nextDouble(3, 12) * HOUR);
        double rain = 0;
        int rainEnds = 0;
        double hills = 0;
        double channel = 0;
        double ground = 0.1;
        for (int t = 0; t < END; t += cycle.periodSeconds()) {
            if (happens(1.0 / (3 * DAY))) {
                rain = logNormal(0.8, 1);
                rainEnds = t + (int) logNormal(6 * HOUR, 0.7);
            }
            hills += drainedShare * ((t < rainEnds ? rain : 0) - hills);
            channel += drainedShare * (hills - channel);
            ground += drainedShare / 15 * (channel - ground);
            double level = StrictMath.pow(channel + 2 * ground, 0.6) - 0.45 + 0.015 * bump(t, 17, 3);
            sample(trace, t, Math.rint((level + random.nextGaussian(0, 0.002)) * 1000) / 1000);
        }
        return trace.build(cycle);
    }

    /** Hundreds of free spaces, taken by commuters or shoppers, and now and then by an evening's event. */
    private Trace carPark(String name) {
        int capacity = (int) Math.clamp(logNormal(300, 0.6), 40, 1500);
        Trace.Builder trace = new Trace.Builder(name, capacity, null);
        double commuters = random.nextDouble();
        double pull = logNormal(0.95, 0.2);
        double today = 1;
        double event = 0;
        double taken = 0;
        for (int t = 0; t < END; t += cycle.periodSeconds()) {
            if (t % DAY == 0) {
                today = logNormal(1, 0.12);
                event = random.nextDouble() < 0.1 ? random.nextDouble(0.4, 1.2) : 0;
            }
            double work = isWeekend(t) ? 0.1 : bump(t, 10, 2.2) + bump(t, 15, 2.2);
            double shops = bump(t, 14, 3) * (isWeekend(t) ? 1.3 : 0.8);
            double wanted = capacity
                    * (0.05 + pull * today * (commuters * work + (1 - commuters) * shops) + event * bump(t, 20, 1.2));
            taken = Math.clamp(
                    taken + 0.2 * (wanted - taken) + random.nextGaussian(0, Math.sqrt(1 + 0.08 * taken)), 0, capacity);
            sample(trace, t, Math.rint(capacity - taken));
        }
        return trace.build(cycle);
    }

    /** A thermostat's sawtooth in degrees Celsius, with timed defrosts, doors opened by day, and rare breakdowns. */
    private Trace coldStore(String name) {
        Trace.Builder trace = new Trace.Builder(name, 0, null);
        double setPoint = random.nextDouble(-23, -18);
        double warming = logNormal(0.08, 0.3);
        int defrostPeriod = (6 + 2 * random.nextInt(4)) * HOUR;
        int defrostPhase = random.nextInt(defrostPeriod);
        int mendedAt = 0;
        boolean cooling = false;
        double degrees = setPoint;
        for (int t = 0; t < END; t += cycle.periodSeconds()) {
            mendedAt = happens(1.0 / (40 * DAY)) ? t + (int) logNormal(3 * HOUR, 0.7) : mendedAt;
            boolean defrosting = (t + defrostPhase) % defrostPeriod < HOUR / 3;
            cooling = t >= mendedAt && !defrosting && degrees > setPoint + (cooling ? -1.5 : 1.5);
            double door = happens(bump(t, 12, 4) / HOUR) ? logNormal(1.2, 0.6) : 0;
            degrees += warming * (15 - degrees) / 35 + (defrosting ? 0.35 : 0) + door - (cooling ? 0.3 : 0);
            sample(trace, t, Math.rint(degrees * 10) / 10 + 0.0);
        }
        return trace.build(cycle);
    }

    /** Records a sample, unless the sensor is in one of its outages, which come about every three weeks. */
    private void sample(Trace.Builder trace, int t, double value) {
        if (t >= outageEnd) {
            outageStart = t + (int) Math.min(END, random.nextExponential() * 21 * DAY);
            outageEnd = outageStart + (int) Math.min(DAY, logNormal(HOUR, 1));
        }
        trace.add(t, t >= outageStart ? Double.NaN : value);
    }

    private int riders(double groupsPerSecond) {
        return happens(groupsPerSecond) ? 1 + (int) (random.nextExponential() * 0.6) : 0;
    }

    private boolean happens(double perSecond) {
        return random.nextDouble() < perSecond * cycle.periodSeconds();
    }

    private double logNormal(double median, double sigma) {
        return median * StrictMath.exp(sigma * random.nextGaussian());
    }

    private double[] knots(int spacingSeconds) {
        double[] knots = new double[END / spacingSeconds];
        for (int i = 0; i < knots.length; i++) {
            knots[i] = random.nextGaussian();
        }
        return knots;
    }

    /** Eases from knot to knot, and from the last back to the first. */
    private static double smooth(double[] knots, int t) {
        double position = (double) t / END * knots.length;
        int knot = (int) position;
        double part = position - knot;
        return knots[knot] + (knots[(knot + 1) % knots.length] - knots[knot]) * part * part * (3 - 2 * part);
    }

    /** A daily peak of height 1. */
    private static double bump(int t, double peakHour, double widthHours) {
        double apart = Math.abs((double) (t % DAY) / HOUR - peakHour);
        double z = Math.min(apart, 24 - apart) / widthHours;
        double root = 1 + z * z / 8;
        return 1 / (root * root * root * root);
    }

    private static boolean isWeekend(int t) {
        return t / DAY % 7 >= 5;
    }
}
