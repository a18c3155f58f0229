package org.harbinger.core.forecast;

import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.harbinger.api.Kind;
import org.harbinger.api.Range;
import org.harbinger.api.Sensor;
import org.harbinger.core.forecast.model.Fitter;
import org.harbinger.core.forecast.model.History;
import org.harbinger.core.search.ForecastTime;
import org.harbinger.core.table.SensorTable;

/** Made-up sensors on a strip 12 km wide, from west to east by slot, with a forecaster that reads them at random. */
public final class Town {
    public static final long MINUTE = 60_000;
    public static final long HOUR = 60 * MINUTE;
    public static final long DAY = 24 * HOUR;
    /** A midnight in UTC. */
    public static final long START = 20_000 * DAY;

    private static final long TICK = 1000;
    /** As a planner would, it looks at each sensor now and then, and reads one that is worth a few of its neighbours. */
    private static final int LOOK_TICKS = 10;

    private static final float SENTINEL_WORTH = 2;

    /** Changes what a sensor reads. */
    public interface Weather {
        double apply(int slot, double calm);
    }

    final Kind kind;
    public final int size;
    public final SensorTable table;
    public Forecaster forecaster;
    public Weather weather = (_, calm) -> calm;
    /** How many times faster than usual the values move. */
    double liveliness = 1;

    public long now = START;
    int sentinelReads;

    private final SplittableRandom random;
    private final double[] states;
    private final long[] movedMillis;

    public Town(Kind kind, int size) {
        this(kind, size, 1);
    }

    Town(Kind kind, int size, long seed) {
        random = new SplittableRandom(seed);
        this.kind = kind;
        this.size = size;
        table = new SensorTable(size);
        states = random.doubles(size).map(this::firstState).toArray();
        movedMillis = IntStream.range(0, size).mapToLong(_ -> START).toArray();
        for (int slot = 0; slot < size; slot++) {
            double lat = 45.001 + 0.04 * random.nextDouble();
            table.add(new Sensor("s" + slot, kind.name(), "g", lat, 7.501 + 0.149 * slot / size, "", 0, 30, false), 1);
        }
        table.publish();
        forecaster = forecasterOf(table);
    }

    private double firstState(double draw) {
        return switch (kind.family()) {
            case TWO_STATE -> Math.rint(draw);
            case COUNT -> Math.rint(30 * draw);
            case CONTINUOUS -> 5 + 20 * draw;
        };
    }

    /** With a table of its own. */
    Forecaster newForecaster() {
        return forecasterOf(table.frozenCopy());
    }

    private Forecaster forecasterOf(SensorTable sensors) {
        Forecaster fresh = new Forecaster(kind, sensors);
        IntStream.range(0, size).forEach(fresh::add);
        return fresh;
    }

    /** A replica that has only what a snapshot holds. */
    public Forecaster restored() {
        Forecaster copy = newForecaster();
        IntStream.range(0, size).forEach(slot -> copy.importModel(slot, forecaster.exportModel(slot)));
        copy.importShared(forecaster.exportShared());
        return copy;
    }

    /** Values move once a minute. Even bays are twenty times as busy from 08:00 to 10:00, and odd ones never. */
    public double truth(int slot) {
        for (; movedMillis[slot] + MINUTE <= now; movedMillis[slot] += MINUTE) {
            double state = states[slot];
            boolean rush = slot % 2 == 0 && movedMillis[slot] % DAY / (2 * HOUR) == 4;
            double draw = random.nextDouble() / liveliness;
            states[slot] = switch (kind.family()) {
                case TWO_STATE -> draw < (rush ? 0.1 : 0.005) ? 1 - state : state;
                case COUNT -> draw < 0.1 ? Math.clamp(state + (draw < 0.05 ? 1 : -1), 0, 30) : state;
                case CONTINUOUS -> Math.abs(state + 0.03 * liveliness * random.nextGaussian());
            };
        }
        return weather.apply(slot, states[slot]);
    }

    /** Polls every sensor for some days, and loads models fitted to that. */
    public Fitter loadHistory(int days) {
        int rows = (int) (days * DAY / (2 * MINUTE));
        long from = now;
        long[] times = IntStream.rangeClosed(1, rows)
                .mapToLong(row -> from + 2 * MINUTE * row)
                .toArray();
        List<History> histories =
                IntStream.range(0, size).mapToObj(slot -> poll(slot, times)).toList();
        Fitter fitter = Fitter.train(kind, histories, Fitter.Effort.QUICK, 1);
        forecaster.uploadKindModel(fitter.kindModel());
        IntStream.range(0, size).forEach(slot -> forecaster.uploadModel(slot, fitter.fitSensor(histories.get(slot))));
        return fitter;
    }

    private History poll(int slot, long[] times) {
        double[] values = new double[times.length];
        for (int row = 0; row < times.length; row++) {
            now = times[row];
            values[row] = (float) truth(slot);
        }
        return History.ofSamples(times, values);
    }

    public void read(int slot) {
        forecaster.learn(slot, truth(slot), now);
    }

    /** Lets time pass, reading each sensor so many times an hour on average, and the sentinels. */
    public void run(long millis, double readsPerHour, Forecaster... followers) {
        double owed = 0;
        for (long end = now + millis; now < end; now += TICK) {
            for (int slot = (int) (now / TICK % LOOK_TICKS); slot < size; slot += LOOK_TICKS) {
                if (forecaster.sharedWorth(slot, now) > SENTINEL_WORTH && random.nextBoolean()) {
                    readWith(followers, slot);
                    sentinelReads++;
                }
            }
            for (owed += readsPerHour * size * TICK / HOUR; owed >= 1; owed--) {
                readWith(followers, random.nextInt(size));
            }
        }
    }

    private void readWith(Forecaster[] followers, int slot) {
        read(slot);
        for (Forecaster follower : followers) {
            follower.learn(slot, truth(slot), now);
        }
    }

    float[] probabilities(Range range) {
        float[] out = new float[size];
        forecaster.probabilities(IntStream.range(0, size).toArray(), 0, size, range, ForecastTime.now(now), out);
        return out;
    }

    /**
     * Shares of the chosen sensors.
     *
     * @param expectedWrong what {@code wrong} should be, by the forecasts' own account
     * @param sureAndWrong those that were given under 5% for what they read
     * @param bias the mean probability less the share that match
     */
    record Marks(double wrong, double expectedWrong, double sureAndWrong, double bias) {}

    Marks mark(Range range, IntPredicate chosen) {
        float[] stated = probabilities(range);
        int[] slots = IntStream.range(0, size).filter(chosen).toArray();
        double[] sums = new double[4];
        for (int slot : slots) {
            double error = stated[slot] - (range.contains(truth(slot)) ? 1.0 : 0.0);
            sums[0] += Math.abs(error) < 0.5 ? 0 : 1;
            sums[1] += Math.min(stated[slot], 1 - stated[slot]);
            sums[2] += Math.abs(error) < 0.95 ? 0 : 1;
            sums[3] += error;
        }
        int count = slots.length;
        return new Marks(sums[0] / count, sums[1] / count, sums[2] / count, sums[3] / count);
    }

    Marks mark(Range range) {
        return mark(range, _ -> true);
    }

    /** A range whose edge many sensors are near. */
    Range usualRange() {
        return Range.atLeast(kind.max() == 1 ? 1 : 15);
    }
}
