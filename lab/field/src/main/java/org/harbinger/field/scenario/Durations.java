package org.harbinger.field.scenario;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Durations as scenario files and command lines write them. */
public final class Durations {
    private static final Pattern FORM = Pattern.compile("(\\d{1,7}(?:\\.\\d+)?)(ms|s|m|h|d)");

    private Durations() {}

    /** Reads a number followed by ms, s, m, h or d; anything else is an {@link IllegalArgumentException}. */
    public static long parseMillis(String text) {
        Matcher parts = FORM.matcher(text);
        if (!parts.matches()) {
            throw new IllegalArgumentException("'" + text + "' is not a duration such as 500ms, 90s, 10m, 24h or 7d");
        }
        long unitMillis = switch (parts.group(2)) {
            case "ms" -> 1;
            case "s" -> 1_000;
            case "m" -> 60_000;
            case "h" -> 3_600_000;
            default -> 86_400_000;
        };
        return Math.round(Double.parseDouble(parts.group(1)) * unitMillis);
    }
}
