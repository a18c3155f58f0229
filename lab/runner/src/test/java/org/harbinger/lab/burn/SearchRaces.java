package org.harbinger.lab.burn;

import java.lang.reflect.Field;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.core.search.ForecastTime;
import org.harbinger.core.search.Odds;
import org.harbinger.core.search.Scope;
import org.harbinger.core.search.ShardSearch;
import org.harbinger.core.table.SensorTable;
import org.harbinger.core.table.TileVersions;
import org.harbinger.lab.burn.BuggyBuild.Replaces;

/**
 * A simulated task runs whole, so no write ever falls inside a search. These builds put that in. Each listing and count is given the
 * forecasts of the first search for the same range, as if it had made them then and had been preempted ever since.
 */
public final class SearchRaces {
    private record Asked(ShardSearch search, Range range) {}

    private record Forecasts(long writes, float[] bySlot) {}

    private static final Map<Asked, Forecasts> FIRST = new HashMap<>();

    private SearchRaces() {}

    /** No bug: the product must keep its promises. */
    public static final class Preempted {
        @Replaces(call = "ShardSearch.forecast", in = "index.search")
        public static void forecast(ShardSearch search, Query query, ForecastTime time, Scope scope, int from, int to)
                throws ReflectiveOperationException {
            forecastEarly(search, query, time, scope, from, to);
        }

        private Preempted() {}
    }

    /** A bug that only preemption shows: a search does not notice that a sensor was written after its forecast was made. */
    public static final class WritesUnnoticed {
        @Replaces(call = "ShardSearch.forecast", in = "index.search")
        public static void forecast(ShardSearch search, Query query, ForecastTime time, Scope scope, int from, int to)
                throws ReflectiveOperationException {
            forecastEarly(search, query, time, scope, from, to);
        }

        @Replaces(call = "TileVersions.mayBeWrittenSince", in = "core.search")
        public static boolean isWritten(TileVersions versions, long writes, int slot) {
            return false;
        }

        private WritesUnnoticed() {}
    }

    /** A bug: rows come from a copy of the table, which is kept whatever has been written since. */
    public static final class StaleRows {
        private static final Map<SensorTable, SensorTable> COPIES = new HashMap<>();

        @Replaces(call = "SensorTable.lines", in = "core.search")
        public static long[] lines(SensorTable table) {
            SensorTable copy = COPIES.compute(
                    table, (_, kept) -> kept != null && kept.slots() == table.slots() ? kept : table.frozenCopy());
            return copy.lines();
        }

        private StaleRows() {}
    }

    private static void forecastEarly(ShardSearch search, Query query, ForecastTime time, Scope scope, int from, int to)
            throws ReflectiveOperationException {
        search.forecast(query, time, scope, from, to);
        Range range = query.range();
        if (from == to || !time.isNow()) {
            return;
        }
        SensorTable table = (SensorTable) field(search, "table").get(search);
        Forecasts early = FIRST.get(new Asked(search, range));
        if (early == null || early.bySlot.length != table.slots()) {
            Forecasts now = new Forecasts(table.tileVersions().writes(), new float[table.slots()]);
            ((Odds) field(search, "odds").get(search))
                    .probabilities(
                            IntStream.range(0, table.slots()).toArray(), 0, table.slots(), range, time, now.bySlot);
            FIRST.put(new Asked(search, range), now);
        } else {
            Field begun = field(scope, "begunAtWrite");
            begun.setLong(scope, Math.min(begun.getLong(scope), early.writes));
            for (int i = from; i < to; i++) {
                scope.probabilities()[i] = early.bySlot[scope.slots()[i]];
            }
        }
    }

    private static Field field(Object owner, String name) throws NoSuchFieldException {
        Field field = owner.getClass().getDeclaredField(name);
        field.setAccessible(true);
        return field;
    }
}
