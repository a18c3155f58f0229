package org.harbinger.lab.stress;

/**
 * One measured figure, and the most that it may be.
 *
 * @param event {@code storm}, {@code herd} or {@code recovery}
 */
public record Target(String event, String name, double value, double most, boolean met) {
    /** A figure that could not be measured is NaN, and misses its target. */
    Target(String event, String name, double value, double most) {
        this(event, name, value, most, value <= most);
    }
}
