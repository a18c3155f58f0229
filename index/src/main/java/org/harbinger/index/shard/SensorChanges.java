package org.harbinger.index.shard;

import java.util.function.Supplier;
import org.harbinger.api.ClusterVersion;
import org.harbinger.api.FeedReading.Source;
import org.jspecify.annotations.Nullable;

/**
 * The one way to change what a sensor has said. It makes the change's lines in the feed and its note for watches, so no caller can
 * forget either. Changes of one sensor may be nested, and then count as one.
 */
final class SensorChanges {
    private SensorChanges() {}

    /** For a push or an answer, which came at that time. */
    static <T> T hear(ShardState state, int slot, Source source, long heardMillis, Supplier<T> change) {
        return apply(state, slot, source, heardMillis, change);
    }

    /**
     * For a change that the sensor had no part in, which may number or drop a push that is waiting. Watches need no note here, since
     * {@link ReplacedReadings#beforeEdits} has made one for the whole entry.
     */
    static void edit(ShardState state, int slot, Runnable change) {
        var _ = apply(state, slot, null, 0, () -> {
            change.run();
            return true;
        });
    }

    /** The same, for a change that clears the sensor's model. Before cluster version 11, a push that waited there got no line. */
    static void forget(ShardState state, int slot, Runnable change) {
        if (state.uses(ClusterVersion.RELEASE_0_6)) {
            edit(state, slot, change);
        } else {
            change.run();
        }
    }

    private static <T> T apply(
            ShardState state, int slot, @Nullable Source source, long heardMillis, Supplier<T> change) {
        state.feed.begin(slot);
        T result = source == null ? change.get() : state.replaced.aroundGetting(state, slot, change);
        state.feed.end(source, heardMillis);
        return result;
    }
}
