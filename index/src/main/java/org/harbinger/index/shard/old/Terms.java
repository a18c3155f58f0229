package org.harbinger.index.shard.old;

import java.util.List;

/**
 * What a sensor is asked to report. The gateway.proto of 0.4.0 says what each part means to the sensor.
 *
 * @param edges the most useful first
 */
public record Terms(
        List<Double> edges, int mostReports, int gapMillis, int burst, int periodMillis, double leap, int leapMillis) {
    /** An arm's reports are numbered on from its probe, so the next probe leaves room for this many. */
    public static final int MOST_REPORTS = 63;
    /** With the radio and the log, a leap that is reported this soon shows in answers within ten seconds. */
    public static final int LEAST_LEAP_MILLIS = 8_500;

    public Terms {
        edges = List.copyOf(edges);
    }

    /** The terms that a sensor took, if it watches fewer edges or saves less. 0 stands for all. */
    public Terms limitedTo(int mostEdges, int mostBurst) {
        return new Terms(
                mostEdges > 0 && mostEdges < edges.size() ? edges.subList(0, mostEdges) : edges,
                mostReports,
                gapMillis,
                mostBurst > 0 ? Math.min(burst, mostBurst) : burst,
                periodMillis,
                leap,
                leapMillis);
    }

    /** How many of its savings the sensor keeps for leaps and repeats. */
    int reserve() {
        return leap > 0 && burst > 1 ? 1 : 0;
    }

    /** The values that lie between the same edges as this one. */
    Band bandOf(double value) {
        double low = Double.NEGATIVE_INFINITY;
        double high = Double.POSITIVE_INFINITY;
        for (double edge : edges) {
            low = edge <= value ? Math.max(low, edge) : low;
            high = edge > value ? Math.min(high, edge) : high;
        }
        return new Band(low, high);
    }
}
