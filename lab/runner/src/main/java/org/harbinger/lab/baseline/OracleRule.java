package org.harbinger.lab.baseline;

import org.harbinger.api.Range;

/**
 * Sees the truth, and reads a sensor only when its last value would give a query the wrong answer and its demand is at
 * least a threshold. It is greedy and cannot see ahead, so it shows the headroom and is not a strict bound.
 */
final class OracleRule extends Rule {
    private static final long GLANCE_MILLIS = 2_000;

    private final float leastDemand;
    private final RecentRates demand;
    private final double[] seen;
    private final long[] seenAtMillis;

    OracleRule(Reader reader, double leastDemandPerSecond) {
        super(reader);
        this.leastDemand = (float) leastDemandPerSecond;
        this.demand = new RecentRates(reader.world());
        this.seen = new double[reader.sensors()];
        this.seenAtMillis = new long[reader.sensors()];
    }

    @Override
    void noteDemand(Need need) {
        demand.add(need);
    }

    @Override
    void readFor(Need need) {
        Range range = need.query().range();
        long nowMillis = nowMillis();
        for (int i = 0; i < need.sensors().size(); i++) {
            int sensor = need.sensors().getInt(i);
            if (demand.perSecond(sensor) >= leastDemand) {
                double truth = glance(sensor, nowMillis);
                if (!Double.isNaN(truth) && range.contains(truth) != (probability(sensor, range) == 1)) {
                    reader.read(sensor);
                }
            }
        }
    }

    /** The truth as of the last two seconds, since hot sensors are asked about many times a second. */
    private double glance(int sensor, long nowMillis) {
        if (nowMillis - seenAtMillis[sensor] >= GLANCE_MILLIS
                || seenAtMillis[sensor] < reader.triedAtMillis(sensor) + GLANCE_MILLIS) {
            seen[sensor] = reader.world().truth(sensor);
            seenAtMillis[sensor] = nowMillis;
        }
        return seen[sensor];
    }
}
