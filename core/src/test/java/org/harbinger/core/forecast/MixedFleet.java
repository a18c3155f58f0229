package org.harbinger.core.forecast;

import static org.harbinger.core.forecast.Town.START;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongToDoubleFunction;
import java.util.stream.IntStream;
import org.harbinger.api.Kind;
import org.harbinger.api.Sensor;
import org.harbinger.core.forecast.model.Learner;
import org.harbinger.core.forecast.model.SensorModel;
import org.harbinger.core.table.SensorTable;
import org.harbinger.core.table.UplinkSchedules;

/** Towns of river gauges that report in several ways. As in a shard, a push teaches its district only if it keeps to a period. */
final class MixedFleet {
    enum Reporting {
        /** At random moments. */
        READ,
        /** Once a period, each at a time of its own. */
        ON_A_CLOCK,
        /** Once a period, all within a few seconds. */
        IN_ROUNDS,
        /** Whenever the water has moved by some centimetres, and also at random moments. */
        ON_CHANGE,
        /** Only as a sentinel. */
        WHEN_ASKED
    }

    private static final int MOST_GAUGES = 256;
    private static final long TICK_MILLIS = 5000;

    /** As a planner would, it looks at each gauge now and then, and reads one that is worth this many of its neighbours. */
    private static final float SENTINEL_WORTH = 3.4f;

    private static final int LOOK_TICKS = 8;

    private static final class Gauge {
        double kilometers;
        Reporting reporting = Reporting.READ;
        long periodMillis;
        LongToDoubleFunction rise = _ -> 0;
        double calm;
        double leastChange;
        double away;
        double reportedRise;
        long dueMillis;
    }

    private final SensorTable table = new SensorTable(MOST_GAUGES);
    final Forecaster forecaster = new Forecaster(Kind.RIVER_GAUGE, table);

    private final UplinkSchedules schedules = new UplinkSchedules(MOST_GAUGES);
    private final List<Gauge> gauges = new ArrayList<>();
    private final SplittableRandom random;
    private long nowMillis = START;

    MixedFleet(SplittableRandom random) {
        this.random = random;
    }

    /** Adds gauges to the town that lies so far north. */
    void add(int count, double kilometers, Reporting reporting, long periodMillis, LongToDoubleFunction rise) {
        for (int i = 0; i < count; i++) {
            Gauge gauge = new Gauge();
            gauge.kilometers = kilometers;
            gauge.reporting = reporting;
            gauge.periodMillis = periodMillis;
            gauge.rise = rise;
            gauge.calm = random.nextDouble(1, 1.06);
            gauge.leastChange = random.nextDouble(0.02, 0.2);
            gauge.dueMillis = START + random.nextLong(reporting == Reporting.IN_ROUNDS ? TICK_MILLIS : periodMillis);
            double lat = 45 + kilometers / 111 + random.nextDouble(0.03);
            String id = "g" + gauges.size();
            int slot = table.add(Sensor.of(id, Kind.RIVER_GAUGE.name(), "g", lat, 7 + random.nextDouble(0.04)), 1);
            forecaster.add(slot);
            schedules.set(slot, UplinkSchedules.Schedule.NEVER_PUSHED);
            gauges.add(gauge);
        }
        table.publish();
    }

    int[] slotsAt(double kilometers) {
        return IntStream.range(0, gauges.size())
                .filter(slot -> gauges.get(slot).kilometers == kilometers)
                .toArray();
    }

    Reporting reportingOf(int slot) {
        return gauges.get(slot).reporting;
    }

    /** Gives every gauge of a town some hours of history that end now. */
    void importHistory(double kilometers) {
        Learner learner = new Learner(Kind.RIVER_GAUGE);
        for (int slot : slotsAt(kilometers)) {
            SensorModel model = new SensorModel(Kind.RIVER_GAUGE);
            for (long at = nowMillis - 6 * Town.HOUR; at <= nowMillis; at += 10 * Town.MINUTE) {
                model.learn(nextCalmValue(gauges.get(slot)), at, learner.model().rhythm());
            }
            ByteBuffer packed = ByteBuffer.allocate(SensorModel.bytes(Kind.RIVER_GAUGE));
            model.write(packed);
            forecaster.uploadModel(slot, SensorModel.wrap(Kind.RIVER_GAUGE, packed.array(), 0));
        }
    }

    private double nextCalmValue(Gauge gauge) {
        gauge.away = 0.7 * gauge.away + random.nextGaussian(0, 0.006);
        return gauge.calm + gauge.away;
    }

    void runUntil(long millis) {
        for (; nowMillis + TICK_MILLIS <= millis; nowMillis += TICK_MILLIS) {
            for (int slot = 0; slot < gauges.size(); slot++) {
                reportIfDue(slot, nowMillis + slot * TICK_MILLIS / MOST_GAUGES);
            }
        }
    }

    private void reportIfDue(int slot, long atMillis) {
        Gauge gauge = gauges.get(slot);
        double rise = gauge.rise.applyAsDouble(atMillis);
        boolean changed =
                gauge.reporting == Reporting.ON_CHANGE && Math.abs(rise - gauge.reportedRise) > gauge.leastChange;
        boolean due = gauge.reporting == Reporting.WHEN_ASKED
                ? (atMillis / TICK_MILLIS + slot) % LOOK_TICKS == 0
                        && forecaster.sharedWorth(slot, atMillis) > SENTINEL_WORTH
                : atMillis >= gauge.dueMillis;
        if (!due && !changed) {
            return;
        }
        gauge.dueMillis = switch (gauge.reporting) {
            case ON_A_CLOCK, IN_ROUNDS -> gauge.dueMillis + gauge.periodMillis;
            case READ, ON_CHANGE, WHEN_ASKED ->
                atMillis + (long) (gauge.periodMillis * (0.05 + random.nextExponential()));
        };
        gauge.reportedRise = rise;
        double value = nextCalmValue(gauge) + rise;
        boolean read = gauge.reporting == Reporting.READ || gauge.reporting == Reporting.WHEN_ASKED;
        table.setReading(slot, value, table.seq(slot) + 1, atMillis, read ? atMillis : 0);
        if (read || schedules.noteLevel(slot, atMillis, false)) {
            forecaster.learn(slot, value, atMillis, atMillis);
        } else {
            forecaster.observe(slot, value, atMillis);
        }
    }
}
