package org.harbinger.api;

import java.util.List;

/**
 * The members that only some answers have.
 *
 * @param warnings sentences for the app's developer, about a query that was valid but is probably not what was meant
 */
public record Extras(List<String> warnings) {
    public static final Extras NONE = new Extras(List.of());

    public boolean isEmpty() {
        return equals(NONE);
    }

    public Extras withWarnings(List<String> warnings) {
        return new Extras(warnings);
    }
}
