package org.harbinger.lab.baseline;

import java.util.Arrays;
import java.util.Optional;
import java.util.stream.Collectors;
import org.harbinger.field.scenario.Event;

/** The baselines by name, each with the one setting that is tuned for it. */
public enum Baseline {
    POLL(Knob.fixed("period_s", 121)),
    POLL_TUNED(new Knob("period_s", 121, 180, 86_400)),
    CACHE(new Knob("lifetime_s", 121, 180, 86_400)),
    DEMAND_POLL(new Knob("price", 1e-7, 0.01, 1e4)),
    DEMAND_CACHE(new Knob("price", 1e-7, 0.02, 1e4)),
    BAND(new Knob("doubt", 1e-4, 0.02, 0.5)),
    /** The same as {@code band}, tuned to pass {@code slices} and {@code abstaining} too. */
    BAND_GATED(new Knob("doubt", 1e-4, 0.02, 0.5)),
    RANK(new Knob("cut_off", 1e-4, 0.01, 0.5)),
    NAIVE(Knob.fixed("none", 1)),
    NEVER(Knob.fixed("doubt", 0.5)),
    ORACLE(new Knob("least_demand_per_s", 1e-8, 1e-4, 10));

    /** A positive setting that, as it rises, saves contacts and costs quality. */
    public record Knob(String name, double least, double firstGuess, double most) {
        static Knob fixed(String name, double value) {
            return new Knob(name, value, value, value);
        }
    }

    @SuppressWarnings("ImmutableEnumChecker") // A record of numbers and a string.
    private final Knob knob;

    Baseline(Knob knob) {
        this.knob = knob;
    }

    /** Finds a baseline by its name on the command line. */
    public static Baseline named(String name) {
        Optional<Baseline> found = Arrays.stream(values())
                .filter(baseline -> baseline.label().equals(name))
                .findAny();
        return found.orElseThrow(
                () -> new IllegalArgumentException("there is no policy '" + name + "'; the baselines are "
                        + Arrays.stream(values()).map(Baseline::label).collect(Collectors.joining(", "))));
    }

    public String label() {
        return Event.spelling(this);
    }

    public Knob knob() {
        return knob;
    }

    /** Whether it is one of the five that use no forecast, the best of which is the one to beat. */
    public boolean isRival() {
        return compareTo(DEMAND_CACHE) <= 0;
    }

    /** Whether it answers from the product's forecasts. */
    public boolean usesModels() {
        return this == BAND || this == BAND_GATED || this == NEVER;
    }
}
