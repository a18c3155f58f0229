package org.harbinger.core.arm;

import java.util.function.IntToDoubleFunction;
import org.harbinger.core.table.SensorTable;

/**
 * How often each armed sensor is to compare its value with its edges. Sensors that cross together then report over a
 * period and not at once, which is what keeps a storm from swamping their gateway. Writer thread only.
 *
 * <p>The shard's sensors behind a gateway are on average slow enough to take a tenth of its capacity if all cross, but no
 * slower than half of the reference poller. That rate is shared out by the root of demand, which minimises the wrong
 * answers that waiting causes.
 */
final class Periods {
    private static final double CAPACITY_SHARE = 0.1;
    /** For the leaps of all at once. A storm takes only some across an edge, which leaves room for the other kinds' shards. */
    private static final double LEAP_CAPACITY_SHARE = 1.0 / 3;

    private static final long SURVEY_MILLIS = 60_000;
    /** Demand changes while an arm lasts, so no sensor strays far from the average. */
    private static final double LEAST_FACTOR = 0.25;

    private static final double MOST_FACTOR = 2;
    private static final double LEAST_SECONDS = 2;

    private final SensorTable table;
    private final IntToDoubleFunction stakesPerSecond;
    /** By gateway: the sensors that can report, those of them in demand, and the sum of the roots of that. */
    private int[] sensors = {};

    private int[] asked = {};
    private double[] roots = {};
    private long surveyedMillis;

    Periods(SensorTable table, IntToDoubleFunction stakesPerSecond) {
        this.table = table;
        this.stakesPerSecond = stakesPerSecond;
    }

    /** A power of two seconds, so that arms can share their terms; or 0 where the gateway could hear all at once. */
    int millis(int slot, double gatewayPerSecond, double pollSeconds, long nowMillis) {
        int gateway = surveyedGateway(slot, nowMillis);
        double evenSeconds = Math.min(pollSeconds / 2, sensors[gateway] / (CAPACITY_SHARE * gatewayPerSecond));
        double overUsual = roots[gateway] > 0
                ? Math.sqrt(stakesPerSecond.applyAsDouble(slot)) * asked[gateway] / roots[gateway]
                : 1;
        double seconds = evenSeconds * Math.clamp(1 / overUsual, LEAST_FACTOR, MOST_FACTOR);
        return seconds < LEAST_SECONDS ? 0 : 1000 << Math.getExponent(seconds * Math.sqrt(2));
    }

    /**
     * The time over which a sensor's report of a leap is spread. A sensor cannot tell its own leap from a storm's, and cannot be
     * told to hold back without a contact, so this must suit the case in which all leap at once.
     */
    int leapMillis(int slot, double gatewayPerSecond, long nowMillis) {
        int gateway = surveyedGateway(slot, nowMillis);
        double seconds = sensors[gateway] / (LEAP_CAPACITY_SHARE * gatewayPerSecond);
        return Math.max(Terms.LEAST_LEAP_MILLIS, (int) (1000 * Math.ceil(seconds)));
    }

    /** A sensor's gateway, of which the survey is then up to date. */
    private int surveyedGateway(int slot, long nowMillis) {
        int gateway = table.gateway(slot);
        if (gateway >= sensors.length || Math.abs(nowMillis - surveyedMillis) >= SURVEY_MILLIS) {
            survey(nowMillis);
        }
        return gateway;
    }

    private void survey(long nowMillis) {
        surveyedMillis = nowMillis;
        sensors = new int[table.gatewayIds().size()];
        asked = new int[sensors.length];
        roots = new double[sensors.length];
        for (int slot = 0; slot < table.slots(); slot++) {
            if (table.isLive(slot) && table.has(slot, SensorTable.REPORTS)) {
                double root = Math.sqrt(stakesPerSecond.applyAsDouble(slot));
                sensors[table.gateway(slot)]++;
                asked[table.gateway(slot)] += root > 0 ? 1 : 0;
                roots[table.gateway(slot)] += root;
            }
        }
    }
}
