package org.harbinger.api;

import java.util.Locale;

/** A member of an answer's rows. The order is part of the packed form. */
public enum Field {
    ID,
    /** With it, a verified row also says how long it stays so. */
    LABEL,
    REASON,
    PROBABILITY,
    AGE_S,
    LAT,
    LON,
    /** For a route it is the distance along it, and is named {@code along_m}. */
    DISTANCE_M,
    READING,
    /** Only when asked for, as are attributes. */
    NAME,
    ATTRIBUTES,
    /** This and the next two are a row's {@link ValueEstimate}. They come only when asked for, and then with rejected rows too. */
    EXPECTED,
    LOW,
    HIGH;

    /** Its name in JSON, and in the {@code fields} parameter. */
    public String member() {
        return name().toLowerCase(Locale.ROOT);
    }

    public int bit() {
        return 1 << ordinal();
    }
}
