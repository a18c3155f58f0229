package org.harbinger.wire;

import java.util.Locale;

/** The forms that an answer can take. */
public enum Format {
    JSON("application/json"),
    GEOJSON("application/geo+json"),
    BINARY("application/vnd.harbinger.answer"),
    PACKED("application/vnd.harbinger.packed");

    private final String mediaType;

    Format(String mediaType) {
        this.mediaType = mediaType;
    }

    public String mediaType() {
        return mediaType;
    }

    /** The form that an {@code Accept} header weighs highest, the first here of equals, or JSON if it names none of them. */
    public static Format accepted(String accept) {
        Format best = JSON;
        double bestWeight = 0;
        for (Format format : values()) {
            double weight = weightIn(accept, format.mediaType);
            if (weight > bestWeight) {
                best = format;
                bestWeight = weight;
            }
        }
        return best;
    }

    /** The weight that a header such as {@code Accept-Encoding} gives to a name, or 0 if it lacks it. */
    public static double weightIn(String header, String name) {
        if (header.indexOf(',') < 0 && header.indexOf(';') < 0) {
            return header.strip().equalsIgnoreCase(name) ? 1 : 0;
        }
        for (String range : header.toLowerCase(Locale.ROOT).split(",", -1)) {
            String[] parts = range.split(";", -1);
            if (name.equals(parts[0].strip())) {
                return weight(parts);
            }
        }
        return 0;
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
