package org.harbinger.index.search;

import com.google.protobuf.ByteString;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.harbinger.api.Answer;
import org.harbinger.api.Area;
import org.harbinger.api.Query;
import org.harbinger.api.Refusal;
import org.harbinger.api.Rows;
import org.harbinger.api.TileGrid;
import org.harbinger.index.metadata.Topology;
import org.harbinger.runtime.Clock;
import org.harbinger.runtime.Loop;

/**
 * The coordinator's stage for a count with a {@link TileGrid}. It adds up the shards' grids, and lets an app's requests for one wide tile
 * share their work, since that visits every sensor under it. Thread-safe. See journal/vector-tiles.md.
 */
final class TileGrids {
    /** With the 2 s for which a cache may keep it, no tile is over 10 s old. */
    private static final long LIFE_NANOS = 8_000_000_000L;

    private static final long RENEWAL_NANOS = 4_000_000_000L;

    /** A tile on so few shards is quickly made, and there are too many such tiles to keep. */
    private static final int MOST_UNSHARED_SHARDS = 2;

    /** The work waits in its app's line, so no other app may depend on it. A restore or a recovery ends the epoch. */
    private record Key(String app, Query query, long epoch) {}

    private final SingleFlightCache<Key, Answer> shared;

    TileGrids(Clock clock, long mostBytes) {
        shared = new SingleFlightCache<>(clock, RENEWAL_NANOS, LIFE_NANOS, mostBytes, _ -> TileGrid.HEAP_BYTES);
    }

    CompletableFuture<Answer> get(
            Query query, String app, Topology metadata, Loop loop, Supplier<CompletableFuture<Answer>> start) {
        if (Coordinator.rangesOf(query, metadata).size() <= MOST_UNSHARED_SHARDS) {
            return start.get();
        }
        // An incomplete answer is a failure here, so that it is not kept and the next request tries again.
        return shared.get(
                new Key(app, query, metadata.epoch()), loop, () -> start.get().thenApply(TileGrids::whole));
    }

    private static Answer whole(Answer answer) {
        if (!answer.complete()) {
            throw new Refusal(Refusal.Code.UNAVAILABLE, TileGrid.INCOMPLETE);
        }
        return answer;
    }

    static TileGrid empty(Query query) {
        return new TileGrid((Area.Box) query.area());
    }

    /** For an answer that another server made. */
    static Answer addTo(Answer count, Query query, ByteString packed) {
        return query.projection().hasGrid()
                ? count.withExtras(count.extras().withGrid(empty(query).addPacked(packed.asReadOnlyByteBuffer())))
                : count;
    }

    static TileGrid sum(Query query, ScopeSnapshot snapshot) {
        TileGrid grid = empty(query);
        snapshot.parts()
                .all()
                .forEach(part -> grid.addPacked(part.remarks().getGrid().asReadOnlyByteBuffer()));
        Rows surplus = snapshot.surplus();
        for (int row = 0; row < surplus.size(); row++) {
            grid.remove(surplus, row);
        }
        return grid;
    }
}
