package org.harbinger.index.feed;

import org.harbinger.api.FeedReading.Source;
import org.harbinger.api.FeedReading.Status;

/**
 * A {@link org.harbinger.api.FeedReading} as a shard records it.
 *
 * @param seq 0 for none
 * @param value NaN for none
 */
public record Said(
        long seq, long takenAtMillis, double value, Source source, Status status, boolean late, boolean corrects) {}
