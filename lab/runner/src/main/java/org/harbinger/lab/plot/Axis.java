package org.harbinger.lab.plot;

import java.util.List;
import java.util.stream.DoubleStream;

/** One scale of a {@link Panel}. Values beyond an end are drawn at that end. */
public record Axis(String label, boolean logarithmic, double least, double most, List<Double> ticks) {
    private static final int MOST_STEPS = 8;

    public static Axis logarithmic(String label, double least, double most, Double... ticks) {
        return new Axis(label, true, least, most, List.of(ticks));
    }

    /** A linear axis that ends on the first round number at or above {@code largest}. */
    public static Axis fromZero(String label, double largest) {
        double span = Math.max(largest, 1);
        double decade = Math.pow(10, Math.floor(Math.log10(span / MOST_STEPS)));
        double step = DoubleStream.of(decade, 2 * decade, 5 * decade)
                .filter(round -> span / round <= MOST_STEPS)
                .findFirst()
                .orElse(10 * decade);
        List<Double> ticks = DoubleStream.iterate(0, tick -> tick + step)
                .limit((long) Math.ceil(span / step) + 1)
                .boxed()
                .toList();
        return new Axis(label, false, 0, ticks.getLast(), ticks);
    }

    /** How far along the axis a value lies, from 0 to 1. */
    double fraction(double value) {
        double shown = Math.clamp(value, least, most);
        return logarithmic ? Math.log(shown / least) / Math.log(most / least) : (shown - least) / (most - least);
    }
}
