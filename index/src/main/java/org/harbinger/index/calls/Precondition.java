package org.harbinger.index.calls;

import java.util.List;
import org.harbinger.api.Refusal;
import org.jspecify.annotations.Nullable;

/**
 * What a write asks of the present state of one thing, as in RFC 9110, section 13.1. Each list has entity tags without
 * their quotes, or {@link #ANY}; an empty one asks nothing.
 *
 * @param thing as the writers name it, such as "sensor d1"
 */
public record Precondition(String thing, List<String> ifMatch, List<String> ifNoneMatch) {
    public static final Precondition NONE = new Precondition("", List.of(), List.of());

    /** No entity tag can hold a quote, so this equals none. */
    public static final String ANY = "\"*";

    /** Why the write must not be made if its thing has this entity tag, or null. The tag is null if there is no such thing. */
    public @Nullable Refusal refusalAt(@Nullable String tag) {
        if (!ifMatch.isEmpty() && !matches(ifMatch, tag)) {
            return refusal("If-Match", tag);
        }
        return matches(ifNoneMatch, tag) ? refusal("If-None-Match", tag) : null;
    }

    private static boolean matches(List<String> tags, @Nullable String tag) {
        return tag != null && (tags.contains(ANY) || tags.contains(tag));
    }

    private Refusal refusal(String header, @Nullable String tag) {
        return new Refusal(
                Refusal.Code.PRECONDITION_FAILED,
                header,
                header + " does not hold: "
                        + (tag == null ? "there is no " + thing : "the ETag of " + thing + " is \"" + tag + "\""));
    }
}
