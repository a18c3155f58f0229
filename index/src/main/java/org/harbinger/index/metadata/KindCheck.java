package org.harbinger.index.metadata;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.harbinger.api.Refusal;
import org.harbinger.index.calls.Batcher;
import org.harbinger.runtime.Loop;

/**
 * Finds out whether a kind that this server's metadata lacks has been added elsewhere, since a client takes "no such kind" for
 * final. Anyone can ask for one, so all who wait share one look at the metadata. Thread-safe.
 */
public final class KindCheck {
    private static final long GAP_NANOS = 20_000_000;
    private static final long TIMEOUT_NANOS = 3_000_000_000L;

    private final MetadataCache metadata;
    private final Batcher<CompletableFuture<Boolean>> askers;

    public KindCheck(MetadataCache metadata) {
        this.metadata = metadata;
        this.askers = new Batcher<>(metadata.loop(), GAP_NANOS, this::look);
    }

    /** Completes on {@code loop} once this server's metadata has the kind, or fails with a {@link Refusal}. */
    public CompletableFuture<Void> require(String kind, Loop loop) {
        CompletableFuture<Boolean> current = new CompletableFuture<>();
        askers.add(current);
        return current.thenAcceptAsync(
                confirmed -> {
                    Topology topology = metadata.topology();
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
        metadata.loop().schedule(TIMEOUT_NANOS, () -> waiting.forEach(asker -> asker.complete(false)));
        metadata.refresh().whenComplete((_, failure) -> waiting.forEach(asker -> asker.complete(failure == null)));
    }
}
