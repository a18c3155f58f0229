package org.harbinger.index.shard;

import java.util.concurrent.CompletableFuture;
import org.harbinger.api.Range;
import org.harbinger.index.calls.Futures;

/**
 * Makes each sensor's first forecast in the background, for a state that has just been built from an image or given many models. That forecast runs the
 * neural network and keeps its curve, so it costs four times as much as a later one. Otherwise the first searches would pay for
 * thousands of them each.
 */
final class ForecastPriming {
    /** Searches get through a smaller shard in a few milliseconds. */
    private static final int FEWEST_SENSORS = 1_000;

    private ForecastPriming() {}

    /** The state may be changed and searched meanwhile. */
    static CompletableFuture<Void> start(ShardContext context, ShardState state) {
        Contents contents = state.contents;
        int slots = contents.table().publishedSlots();
        if (slots < FEWEST_SENSORS) {
            return Futures.done();
        }
        // A curve serves every range.
        Range any = Range.atLeast((contents.kind().min() + contents.kind().max()) / 2);
        return CompletableFuture.runAsync(
                () -> {
                    long nowMillis = context.clock().wallMillis();
                    for (int slot = 0; slot < slots; slot++) {
                        contents.forecaster().probability(slot, any, nowMillis);
                    }
                },
                context.host().background());
    }
}
