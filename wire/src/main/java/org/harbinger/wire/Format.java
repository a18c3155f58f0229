package org.harbinger.wire;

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
}
