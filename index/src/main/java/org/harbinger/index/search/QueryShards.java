package org.harbinger.index.search;

import java.util.ArrayList;
import java.util.List;
import org.harbinger.api.Area;
import org.harbinger.api.Query;
import org.harbinger.api.Tile;
import org.harbinger.core.geo.Cells;
import org.harbinger.index.metadata.ShardRange;
import org.harbinger.index.metadata.Topology;
import org.jspecify.annotations.Nullable;

/** Finds the shards of a query in the metadata. */
public final class QueryShards {
    private QueryShards() {}

    /** The shards that a query's area may touch, in order of cell. */
    static List<ShardRange> rangesOf(Query query, Topology metadata) {
        List<ShardRange> all = metadata.shardsOf(query.kind());
        if (all.size() == 1 || query.area().isEverywhere()) {
            return all;
        }
        Cells.Footprint footprint = new Cells.Footprint(query.area());
        int first = metadata.shardIndexOf(query.kind(), footprint.firstCell());
        int last = metadata.shardIndexOf(query.kind(), footprint.lastCell());
        if (first == last) {
            return List.of(all.get(first));
        }
        List<ShardRange> touched = new ArrayList<>();
        for (int i = first; i <= last; i++) {
            if (footprint.touches(all.get(i).fromCell(), all.get(i).toCell())) {
                touched.add(all.get(i));
            }
        }
        return touched;
    }

    /** The shards that hold a range of cells, each cut to it. */
    static List<ShardRange> rangesOf(String kind, long fromCell, long toCell, Topology metadata) {
        List<ShardRange> ranges = new ArrayList<>();
        for (long cell = fromCell; cell < toCell; cell = ranges.getLast().toCell()) {
            ShardRange shard = metadata.shardAt(kind, cell);
            ranges.add(new ShardRange(shard.group(), kind, cell, Math.min(toCell, shard.toCell()), shard.members()));
        }
        return ranges;
    }

    /**
     * The servers that hold the middle of a query's area; none if the metadata lacks its kind. All queries with no area have
     * the same, so that only those few gather from every shard, and they can share the work.
     */
    public static List<String> holdersOf(Query query, Topology metadata) {
        ShardRange home = homeOf(query, metadata);
        return home == null ? List.of() : home.members();
    }

    static @Nullable ShardRange homeOf(Query query, Topology metadata) {
        if (metadata.shardsOf(query.kind()).isEmpty()) {
            return null;
        }
        Area.Point anchor = (query.projection().hasGrid() ? sourceArea(query) : query.area()).anchor();
        return metadata.shardAt(query.kind(), anchor == null ? 0 : Cells.ofAnchor(anchor));
    }

    /** The tiles that share a count must be sent to the same servers. */
    static Area sourceArea(Query query) {
        return tileOf(query).source().box();
    }

    static Tile tileOf(Query query) {
        return Tile.of((Area.Box) query.area());
    }
}
