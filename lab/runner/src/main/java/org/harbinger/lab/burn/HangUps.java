package org.harbinger.lab.burn;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.harbinger.api.Area;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.index.metadata.ApiKey;
import org.harbinger.lab.replay.Replay;

/** Clients that close their connection at any point of a request. */
record HangUps(Replay replay, RandomGenerator random) {
    private static final List<String> KINDS = List.of("bike-dock", "parking-bay");
    private static final Area EVERYWHERE = new Area.Box(-180, -90, 180, 90);
    private static final Duration BETWEEN_QUERIES = Duration.ofMillis(500);

    /** From now on half of the operator's writes hang up early. Each is repeated, on any server, until one succeeds. */
    void onWrites() {
        replay.client().setWriteTimeouts(usual -> random.nextBoolean() ? usual : drawTimeout());
    }

    /** Sends further queries, which wait for readings and whose apps do not, until the result is run. */
    Runnable onQueries() {
        CompletableFuture<Boolean> ended = new CompletableFuture<>();
        ask(ended);
        return () -> ended.complete(true);
    }

    private void ask(CompletableFuture<?> ended) {
        if (!ended.isDone()) {
            Query query = Query.of(
                            Plan.pick(random, KINDS),
                            EVERYWHERE,
                            Range.atLeast(1),
                            Plan.pick(random, List.of(Mode.RELIABLE, Mode.TOP, Mode.COUNT)))
                    .withThresholds(1, 0);
            var _ = replay.client()
                    .anyServer()
                    .call(drawTimeout(), (life, loop) -> life.node().search(query, ApiKey.ANONYMOUS, loop));
            replay.rig().simulation().after(BETWEEN_QUERIES, () -> ask(ended));
        }
    }

    private Duration drawTimeout() {
        return Duration.ofNanos(Plan.logUniform(random, 100_000, 1_000_000_000));
    }
}
