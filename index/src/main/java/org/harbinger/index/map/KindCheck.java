package org.harbinger.index.map;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.harbinger.api.Refusal;
import org.harbinger.index.calls.Batcher;
import org.harbinger.runtime.Loop;

/**
 * Finds out whether a kind that this server's map lacks has been added elsewhere, since a client takes "no such kind" for
 * final. Anyone can ask for one, so all who wait share one look at the map. Thread-safe.
 */
public final class KindCheck {
    private static final long GAP_NANOS = 20_000_000;
    private static final long PATIENCE_NANOS = 3_000_000_000L;

    private final MapCache map;
    private final Batcher<CompletableFuture<Boolean>> askers;

    public KindCheck(MapCache map) {
        this.map = map;
        this.askers = new Batcher<>(map.loop(), GAP_NANOS, this::look);
    }

    /** Completes on {@code loop} once this server's map has the kind, or fails with a {@link Refusal}. */
    public CompletableFuture<Void> require(String kind, Loop loop) {
        CompletableFuture<Boolean> current = new CompletableFuture<>();
        askers.add(current);
        return current.thenAcceptAsync(
                confirmed -> {
                    Topology topology = map.topology();
                    topology.requireJoined();
                    if (!confirmed && topology.kind(kind) == null) {
                        throw new Refusal(
                                Refusal.Code.UNAVAILABLE,
                                "this server knows no such kind, and cannot find out whether it is new; try another");
                    }
                    topology.requireKind(kind);
                },
                loop);
    }

    private void look(List<CompletableFuture<Boolean>> waiting) {
        map.loop().schedule(PATIENCE_NANOS, () -> waiting.forEach(asker -> asker.complete(false)));
        map.refresh().whenComplete((_, failure) -> waiting.forEach(asker -> asker.complete(failure == null)));
    }
}
