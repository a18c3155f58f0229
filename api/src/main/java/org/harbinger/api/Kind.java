package org.harbinger.api;

import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.DoubleStream;
import org.jspecify.annotations.Nullable;

/**
 * A kind of sensor. A value outside {@code min} to {@code max}, or among the fault codes, counts as no reply.
 *
 * @param maxAgeSeconds how old a sensor's own last reading may be, for it to be predicted or rejected; null for the
 *     default. A kind that is read from a server has the one in force.
 * @param faultCodes values inside the range that stand for a fault; null for those that devices commonly send
 */
public record Kind(
        String name,
        String unit,
        Family family,
        double min,
        double max,
        @Nullable Integer maxAgeSeconds,
        @Nullable List<Double> faultCodes) {
    /** The poll that just keeps to a sensor's budget. The default ages go with it. */
    public static final int FASTEST_POLL_SECONDS = 121;

    public static final int LONGEST_MAX_AGE_SECONDS = 365 * 86_400;

    private static final int MOST_FAULT_CODES = 32;
    /** Bikes get parked beside a full dock, so a count may pass its capacity: by as much again, and this many. */
    private static final int OVERFLOW = 10;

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
        if (maxAgeSeconds != null) {
            requireMaxAge(maxAgeSeconds);
        }
        faultCodes = faultCodes != null
                ? List.copyOf(faultCodes)
                : usualFaultCodes(name)
                        .filter(code -> min <= code && code <= max)
                        .boxed()
                        .toList();
        Refusal.require(
                faultCodes.size() <= MOST_FAULT_CODES && faultCodes.stream().allMatch(Double::isFinite),
                "fault_codes",
                "must be at most " + MOST_FAULT_CODES + " numbers");
    }

    private static DoubleStream usualFaultCodes(String name) {
        DoubleStream own = switch (name) {
            case "air-monitor" -> DoubleStream.of(-1, 6553.5);
            case "bike-dock" -> DoubleStream.of(255, 999);
            default -> DoubleStream.empty();
        };
        return DoubleStream.concat(
                own, DoubleStream.of(-32_768, -9999, -999, -99.99, -99.9, -99, 9999, 32_767, 65_535));
    }

    @Override
    public List<Double> faultCodes() {
        return Objects.requireNonNull(faultCodes);
    }

    public Kind(String name, String unit, Family family, double min, double max) {
        this(name, unit, family, min, max, null, null);
    }

    public Kind withMaxAgeSeconds(@Nullable Integer maxAgeSeconds) {
        return new Kind(name, unit, family, min, max, maxAgeSeconds, faultCodes);
    }

    /** The {@code max_age_s} in force. A slower {@code quality_poll_s} raises the default in proportion. */
    public int maxAgeSecondsAt(double qualityPollSeconds) {
        if (maxAgeSeconds != null) {
            return maxAgeSeconds;
        }
        int usualSeconds = switch (name) {
            case "river-gauge" -> 900;
            case "air-monitor" -> 1_800;
            case "parking-bay" -> 7_200;
            default -> 3_600;
        };
        return (int) Math.round(usualSeconds * qualityPollSeconds / FASTEST_POLL_SECONDS);
    }

    static void requireMaxAge(int seconds) {
        Refusal.require(
                seconds >= 1 && seconds <= LONGEST_MAX_AGE_SECONDS,
                "max_age_s",
                "must be from 1 to " + LONGEST_MAX_AGE_SECONDS);
    }

    /** Whether a sensor with this capacity, or 0 if that is unknown, measured {@code value} and is not showing a fault. */
    public boolean accepts(double value, int capacity) {
        for (double code : faultCodes()) {
            if ((float) code == (float) value) { // Devices often hold a code as a float.
                return false;
            }
        }
        return accepts(value) && (family != Family.COUNT || capacity == 0 || value <= 2L * capacity + OVERFLOW);
    }

    /** Whether {@code value} is in the range, and whole if it must be. */
    public boolean accepts(double value) {
        return min <= value && value <= max && (family == Family.CONTINUOUS || value == Math.rint(value));
    }
}
