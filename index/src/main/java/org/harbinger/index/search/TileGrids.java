package org.harbinger.index.search;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.harbinger.api.Answer;
import org.harbinger.api.Query;
import org.harbinger.api.Refusal;
import org.harbinger.api.Rows;
import org.harbinger.api.Tile;
import org.harbinger.api.TileGrid;
import org.harbinger.index.metadata.Topology;
import org.harbinger.runtime.Clock;
import org.harbinger.runtime.Loop;

/**
 * The coordinator's stage for a count with a {@link TileGrid}, which adds up the shards' grids. A count visits every sensor under its
 * tile, so an app's wide tiles are cut from a few counts that they share. Thread-safe. See journal/vector-tiles.md.
 */
final class TileGrids {
    /** With the 2 s for which a cache may keep it, no tile is over 10 s old. */
    private static final long LIFE_NANOS = 8_000_000_000L;

    /** A map that refreshes every 5 s then always finds a count that is ready. */
    private static final long RENEWAL_NANOS = 4_000_000_000L;

    /** A tile on so few shards is quickly made, and there are too many such tiles to keep. */
    private static final int MOST_UNSHARED_SHARDS = 2;

    private final SingleFlightCache<SharedCount, Answer> shared;

    TileGrids(Clock clock, long mostBytes) {
        shared = new SingleFlightCache<>(
                clock,
                RENEWAL_NANOS,
                RENEWAL_NANOS,
                LIFE_NANOS,
                mostBytes,
                count -> gridOf(count).heapBytes());
    }

    /** {@code start} runs a count as any other query. */
    CompletableFuture<Answer> get(
            Query query,
            String app,
            Topology metadata,
            long closedVersion,
            Loop loop,
            Function<Query, CompletableFuture<Answer>> start) {
        Query source = query.withArea(QueryShards.sourceArea(query));
        SharedCount key = SharedCount.of(app, source, metadata, closedVersion);
        // What the wider area lacks may lie outside the tile.
        CompletableFuture<Answer> count =
                !key.closed().isEmpty() || QueryShards.rangesOf(query, metadata).size() <= MOST_UNSHARED_SHARDS
                        ? Coordinator.changed(start.apply(query), TileGrids::whole)
                        : shared.get(key, loop, () -> Coordinator.changed(start.apply(source), TileGrids::whole));
        return Coordinator.changed(count, found -> cut(found, QueryShards.tileOf(query)));
    }

    /** An incomplete count is a failure, so that it is not kept and the next request tries again. */
    private static Answer whole(Answer count) {
        if (!count.complete()) {
            throw new Refusal(Refusal.Code.UNAVAILABLE, TileGrid.INCOMPLETE);
        }
        return count;
    }

    private static Answer cut(Answer count, Tile tile) {
        TileGrid grid = gridOf(count).cut(tile);
        return new Answer(
                        grid.counts(), grid.expectedMatches(), new Rows(0), true, List.of(), null, count.sentAtMillis())
                .withKindMaxAgeSeconds(count.kindMaxAgeSeconds())
                .withForecastFor(count.forecastForMillis())
                .withExtras(count.extras().withGrid(grid));
    }

    private static TileGrid gridOf(Answer count) {
        return Objects.requireNonNull(count.extras().grid());
    }

    /** For a shard to count in. */
    static TileGrid empty(Query query) {
        return TileGrid.toCount(QueryShards.tileOf(query));
    }

    static TileGrid sum(Query query, ScopeSnapshot snapshot) {
        TileGrid grid = empty(query);
        snapshot.parts()
                .all()
                .forEach(part -> grid.addPacked(part.remarks().getGrid().asReadOnlyByteBuffer()));
        Rows surplus = snapshot.surplus();
        for (int row = 0; row < surplus.size(); row++) {
            grid.remove(surplus.lat(row), surplus.lon(row), surplus.label(row), surplus.probability(row));
        }
        return grid;
    }

    /** For an answer that another server made. */
    static Answer addTo(Answer count, Query query, ByteString packed) {
        return query.projection().hasGrid()
                ? count.withExtras(count.extras()
                        .withGrid(new TileGrid(QueryShards.tileOf(query)).addPacked(packed.asReadOnlyByteBuffer())))
                : count;
    }
}
