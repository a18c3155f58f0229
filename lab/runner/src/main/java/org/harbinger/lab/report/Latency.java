package org.harbinger.lab.report;

import org.HdrHistogram.Histogram;

/** Percentiles in milliseconds. */
public record Latency(long count, double p50, double p99, double p999, double max) {
    public static Histogram newHistogram() {
        return new Histogram(3);
    }

    public static Latency ofMicros(Histogram micros) {
        return new Latency(
                micros.getTotalCount(),
                micros.getValueAtPercentile(50) / 1e3,
                micros.getValueAtPercentile(99) / 1e3,
                micros.getValueAtPercentile(99.9) / 1e3,
                micros.getMaxValue() / 1e3);
    }
}
