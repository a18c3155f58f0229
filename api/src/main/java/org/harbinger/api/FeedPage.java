package org.harbinger.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What follows a cursor in the feed of readings: some readings, or else a gap.
 *
 * @param cursor where to go on from, once the readings or the gap have been dealt with
 * @param more false if the reader has been given all that was in the feed when it asked
 */
public record FeedPage(
        List<FeedReading> readings,
        String cursor,
        boolean more,
        @Nullable FeedGap gap) {
    /** The default and the most for one page. */
    public static final int MOST_READINGS = 10_000;

    public static final int MOST_WAIT_SECONDS = 60;

    /** In place of a cursor: start with the next reading that is saved. */
    public static final String NOW = "now";
}
