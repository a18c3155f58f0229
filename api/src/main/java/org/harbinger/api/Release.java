package org.harbinger.api;

import java.util.OptionalInt;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Which Harbinger this is. */
public final class Release {
    public static final String VERSION = "0.5.0";

    /** How the operator's client names itself, with the newest {@link ClusterVersion} whose data it knows. */
    public static final String USER_AGENT =
            "harbinger/" + VERSION + " (cluster version " + ClusterVersion.SPOKEN.newest() + ")";

    private static final Pattern OURS = Pattern.compile("harbinger/\\S+(?: \\(cluster version (\\d{1,9})\\))?");

    private Release() {}

    /**
     * The newest cluster version that the sender of a User-Agent header knows; empty if that is some other program. It is
     * 0 for 0.2.0, which stated none, and for 0.1.0, which sent no header.
     */
    public static OptionalInt newestVersionOf(@Nullable String userAgent) {
        if (userAgent == null) {
            return OptionalInt.of(0);
        }
        Matcher ours = OURS.matcher(userAgent);
        if (!ours.matches()) {
            return OptionalInt.empty();
        }
        return OptionalInt.of(ours.group(1) == null ? 0 : Integer.parseInt(ours.group(1)));
    }
}
