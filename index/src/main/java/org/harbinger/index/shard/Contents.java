package org.harbinger.index.shard;

import java.util.List;
import java.util.stream.Stream;
import org.harbinger.api.Kind;
import org.harbinger.core.forecast.Forecaster;
import org.harbinger.core.plan.Planner;
import org.harbinger.core.search.ShardSearch;
import org.harbinger.core.search.SilenceOdds;
import org.harbinger.core.table.SensorTable;
import org.harbinger.index.shard.wire.Successor;

/**
 * The part of a shard's state that searches read: its range, and its sensors with their models. Any thread may use
 * it. A split or a restore replaces it whole, so a search never sees a range without all of its sensors.
 *
 * @param oldestChange searches as of an earlier change would miss sensors
 */
public record Contents(
        Kind kind,
        long fromCell,
        long toCell,
        List<Successor> successors,
        long oldestChange,
        SensorTable table,
        Forecaster forecaster,
        Planner planner,
        ShardSearch search,
        SilenceOdds silence,
        Movers movers) {
    Contents withSuccessor(Successor successor) {
        List<Successor> all =
                Stream.concat(successors.stream(), Stream.of(successor)).toList();
        return new Contents(
                kind, fromCell, toCell, all, oldestChange, table, forecaster, planner, search, silence, movers);
    }
}
