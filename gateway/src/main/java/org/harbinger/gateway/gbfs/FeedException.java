package org.harbinger.gateway.gbfs;

import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.Objects;
import org.harbinger.protocol.ProblemText;
import org.jspecify.annotations.Nullable;

/** A file of a feed could not be had, or is not what it should be. */
public final class FeedException extends IOException {
    private static final long serialVersionUID = 1;

    private final @Nullable Duration retryAfter;

    /** For a flaw that will last until someone mends the feed or its URL. */
    FeedException(URI url, String predicate) {
        this(url, predicate, null);
    }

    /** For trouble that may pass, unless {@code retryAfter} is null. */
    FeedException(URI url, String predicate, @Nullable Duration retryAfter) {
        super(shown(url) + " " + ProblemText.clean(predicate));
        this.retryAfter = retryAfter;
    }

    /** Without its query, which may hold a key. */
    static String shown(URI url) {
        return ProblemText.clean(url.toString().split("\\?", 2)[0]);
    }

    boolean mayPass() {
        return retryAfter != null;
    }

    /** How long the publisher has asked us to stay away. */
    Duration retryAfter() {
        return Objects.requireNonNullElse(retryAfter, Duration.ZERO);
    }
}
