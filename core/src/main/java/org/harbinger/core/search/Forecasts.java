package org.harbinger.core.search;

import java.lang.invoke.VarHandle;
import org.harbinger.api.Range;
import org.harbinger.core.table.RowReader;
import org.harbinger.core.table.SensorTable;

/**
 * The stage of a search that gives each sensor of a scope its chance of a match, at the time that the scope asks about. It first
 * notes which evidence each forecast will rest on, so that labelling can tell if a reading has come in between. Any thread.
 */
record Forecasts(SensorTable table, ShardSearch.Odds odds) {
    private record Scratch(long[] readMillis, boolean[] stuck) {
        static final ThreadLocal<Scratch> OWN =
                ThreadLocal.withInitial(() -> new Scratch(new long[RowReader.TILE], new boolean[RowReader.TILE]));
    }

    /** Forecasts some entries of a scope. */
    void make(Range range, Scope scope, int from, int to) {
        if (from == to) {
            return;
        }
        table.reader().readVersions(scope.slots, from, to, scope.versions);
        Scratch tile = Scratch.OWN.get();
        for (int first = from; first < to; first += RowReader.TILE) {
            int end = Math.min(to, first + RowReader.TILE);
            odds.lastReads(scope.slots, first, end, tile.readMillis, tile.stuck);
            System.arraycopy(tile.readMillis, 0, scope.readMillis, first, end - first);
        }
        VarHandle.loadLoadFence();
        odds.probabilities(scope.slots, from, to, range, scope.time.atMillis(), scope.probabilities);
    }
}
