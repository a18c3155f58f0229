package org.harbinger.core.forecast;

import java.util.function.BooleanSupplier;
import org.harbinger.api.ValueEstimate;
import org.harbinger.core.search.ForecastTime;

/** A shard's two {@link LineTable}s, and its {@link OwnEdgeLines}, for one {@link Horizon}. Any thread. */
final class ChanceCache {
    final Horizon horizon;

    private final BooleanSupplier columnsHaveRoom;
    private final BooleanSupplier sketchesHaveRoom;
    private volatile EdgeColumns columns;
    private volatile SketchTable sketches;
    private volatile OwnEdgeLines ownEdges;

    ChanceCache(Horizon horizon, BooleanSupplier columnsHaveRoom, BooleanSupplier sketchesHaveRoom) {
        this.horizon = horizon;
        this.columnsHaveRoom = columnsHaveRoom;
        this.sketchesHaveRoom = sketchesHaveRoom;
        columns = newColumns();
        sketches = new SketchTable(horizon, sketchesHaveRoom);
        ownEdges = new OwnEdgeLines(horizon, columnsHaveRoom);
    }

    OwnEdgeLines ownEdges() {
        return ownEdges;
    }

    private EdgeColumns newColumns() {
        return new EdgeColumns(horizon, columnsHaveRoom);
    }

    LineTable tableFor(Edges edges) {
        EdgeColumns current = columns;
        return current.admit(edges) ? current : sketches;
    }

    long prefetch(int slot) {
        return columns.prefetch(slot);
    }

    // The next three need the slot's lock.

    ValueEstimate values(FullForecast sensor, ForecastTime time) {
        return sketches.values(sensor, time);
    }

    boolean wasAsked(int slot, double edge) {
        return columns.wasAsked(slot, edge) || sketches.wasAsked(slot, edge);
    }

    void forget(int slot) {
        columns.forget(slot);
        sketches.forget(slot);
        ownEdges.forget(slot);
    }

    /** Gives up a table that is larger than the queries since the last call needed. Writer thread only. */
    void tidy() {
        if (columns.hasIdleColumns()) {
            columns = newColumns();
        }
        if (ownEdges.isIdle()) {
            ownEdges = new OwnEdgeLines(horizon, columnsHaveRoom);
        }
        if (sketches.isIdle()) {
            sketches = new SketchTable(horizon, sketchesHaveRoom);
        }
    }

    /** Writer thread only. */
    void clear() {
        ownEdges = new OwnEdgeLines(horizon, columnsHaveRoom);
        columns = newColumns();
        sketches = new SketchTable(horizon, sketchesHaveRoom);
    }

    long heapBytes() {
        return columns.heapBytes() + sketches.heapBytes() + ownEdges.heapBytes();
    }
}
