package org.harbinger.api;

import java.util.List;
import java.util.regex.Pattern;

/** A kind of sensor. A reading outside {@code min} to {@code max} is a fault code, and counts as no reply. */
public record Kind(String name, String unit, Family family, double min, double max) {
    private static final Pattern NAME = Pattern.compile("[a-z][a-z0-9-]{0,39}");

    public static final Kind PARKING_BAY = new Kind("parking-bay", "free", Family.TWO_STATE, 0, 1);
    public static final Kind BIKE_DOCK = new Kind("bike-dock", "bikes", Family.COUNT, 0, 1000);
    public static final Kind AIR_MONITOR = new Kind("air-monitor", "ug/m3", Family.CONTINUOUS, -10, 10_000);
    public static final Kind RIVER_GAUGE = new Kind("river-gauge", "m", Family.CONTINUOUS, -100, 900);
    public static final List<Kind> BUILT_IN = List.of(PARKING_BAY, BIKE_DOCK, AIR_MONITOR, RIVER_GAUGE);

    public Kind {
        Refusal.require(
                NAME.matcher(name).matches(),
                "kind",
                "must be up to 40 lower-case letters, digits and hyphens, starting with a letter");
        Names.requireText("unit", unit);
        Refusal.require(Double.isFinite(min) && Double.isFinite(max) && min < max, "min", "must be below max");
        Refusal.require(
                family != Family.TWO_STATE || (min == 0 && max == 1), "min", "and max must be 0 and 1 for two states");
        Refusal.require(family != Family.COUNT || min >= 0, "min", "must not be negative for a count");
    }

    /** Whether a sensor of this kind can really read {@code value}. */
    public boolean accepts(double value) {
        return min <= value && value <= max && (family == Family.CONTINUOUS || value == Math.rint(value));
    }
}
