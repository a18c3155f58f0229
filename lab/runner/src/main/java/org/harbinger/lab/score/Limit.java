package org.harbinger.lab.score;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.util.Locale;

/**
 * One figure, and the most that it may be.
 *
 * @param subject what it was measured on, such as "bike-dock hour 3"
 * @param judged false if there were too few cases; it has then not passed
 */
public record Limit(String subject, String figure, double value, double allowed, boolean judged) {
    /** A figure that could not be measured is NaN. */
    public Limit(String subject, String figure, double value, double allowed) {
        this(subject, figure, value, allowed, !Double.isNaN(value));
    }

    public boolean met() {
        return judged && !isOver();
    }

    @JsonIgnore
    public boolean isOver() {
        return value > allowed + 1e-12;
    }

    /** The figure as a multiple of its allowance. */
    public double strain() {
        return value / allowed;
    }

    public String complaint() {
        return judged
                ? String.format(Locale.ROOT, "%s %s is %.4f, over %.4f", subject, figure, value, allowed)
                : subject + " " + figure + " has too few cases to judge";
    }
}
