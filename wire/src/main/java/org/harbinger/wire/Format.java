package org.harbinger.wire;

import java.util.Locale;

/** The forms that an answer can take. */
public enum Format {
    JSON("application/json"),
    GEOJSON("application/geo+json"),
    BINARY("application/vnd.harbinger.answer");

    private final String mediaType;

    Format(String mediaType) {
        this.mediaType = mediaType;
    }

    public String mediaType() {
        return mediaType;
    }

    /** The form that an {@code Accept} header weighs highest, or JSON if it names none of them. */
    public static Format accepted(String accept) {
        Format best = JSON;
        double bestWeight = 0;
        for (String range : accept.toLowerCase(Locale.ROOT).split(",", -1)) {
            String[] parts = range.split(";", -1);
            for (Format format : values()) {
                if (format.mediaType.equals(parts[0].strip()) && weight(parts) > bestWeight) {
                    best = format;
                    bestWeight = weight(parts);
                }
            }
        }
        return best;
    }

    private static double weight(String[] parts) {
        for (String part : parts) {
            if (part.strip().startsWith("q=")) {
                return Parameters.parseNumber("Accept", part.strip().substring(2));
            }
        }
        return 1;
    }
}
