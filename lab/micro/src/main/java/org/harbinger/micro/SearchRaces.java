package org.harbinger.micro;

import static org.openjdk.jcstress.annotations.Expect.ACCEPTABLE;
import static org.openjdk.jcstress.annotations.Expect.FORBIDDEN;

import org.harbinger.api.Area;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.Rows;
import org.harbinger.api.Sensor;
import org.harbinger.core.search.ForecastTime;
import org.harbinger.core.search.Scope;
import org.harbinger.core.search.ShardSearch;
import org.harbinger.core.table.SensorTable;
import org.openjdk.jcstress.annotations.Actor;
import org.openjdk.jcstress.annotations.Arbiter;
import org.openjdk.jcstress.annotations.JCStressTest;
import org.openjdk.jcstress.annotations.Outcome;
import org.openjdk.jcstress.annotations.State;
import org.openjdk.jcstress.infra.results.JJ_Result;

/** What searches may see while the table's writer is at work. */
public final class SearchRaces {
    private static final Query ALL = Query.of("k", Area.EVERYWHERE, Range.atLeast(0), Mode.RELIABLE);
    private static final ThreadLocal<Scope> SCOPE = ThreadLocal.withInitial(Scope::new);

    private SearchRaces() {}

    /** A shard of one sensor, whose reading has the number 1. */
    private static final class Shard implements ShardSearch.Odds {
        private final SensorTable table = new SensorTable(1);
        private final ShardSearch search = new ShardSearch(table, this);

        Shard() {
            table.setReading(table.add(Sensor.of("s", "k", "g", 1, 1), 1), 1, 1, 1, 1);
            table.publish();
        }

        void writeSecondReading() {
            table.setReading(0, 2, 2, 2, 2);
        }

        Rows search() {
            search.scope(ALL, Town.NOW_MILLIS, SCOPE.get());
            return search.label(ALL, SCOPE.get(), Town.TIMESTAMP);
        }

        long searchSeq() {
            return search().seq(0);
        }

        /** A "chance" that tells which reading it rests on. */
        @Override
        public void probabilities(int[] slots, int from, int to, Range range, ForecastTime time, float[] out) {
            out[0] = table.seq(0);
        }

        @Override
        public long lastReadMillis(int slot) {
            return 1;
        }

        @Override
        public boolean isStuck(int slot) {
            return false;
        }
    }

    @JCStressTest
    @Outcome(
            id = {"1, 2", "2, 2"},
            expect = ACCEPTABLE,
            desc = "Once the write is over, searches see it")
    @Outcome(expect = FORBIDDEN, desc = "A search that ran during the write hides it")
    @State
    public static class NoSearchHidesAWrite {
        private final Shard shard = new Shard();

        @Actor
        public void write() {
            shard.writeSecondReading();
        }

        @Actor
        public void search(JJ_Result seen) {
            seen.r1 = shard.searchSeq();
        }

        @Arbiter
        public void searchAfterwards(JJ_Result seen) {
            seen.r2 = shard.searchSeq();
        }
    }

    @JCStressTest
    @Outcome(
            id = {"1, 1", "1, 2", "2, 2"},
            expect = ACCEPTABLE,
            desc = "The number stays or rises")
    @Outcome(expect = FORBIDDEN, desc = "An older reading followed a newer one")
    @State
    public static class ANumberNeverGoesBack {
        private final Shard shard = new Shard();

        @Actor
        public void write() {
            shard.writeSecondReading();
        }

        @Actor
        public void search() {
            shard.searchSeq();
        }

        @Actor
        public void searchTwice(JJ_Result seen) {
            seen.r1 = shard.searchSeq();
            seen.r2 = shard.searchSeq();
        }
    }

    @JCStressTest
    @Outcome(
            id = {"1, 1", "2, 2"},
            expect = ACCEPTABLE,
            desc = "The forecast rests on the reading that is shown")
    @Outcome(expect = FORBIDDEN, desc = "One reading beside the forecast from another")
    @State
    public static class AForecastAgreesWithItsRow {
        private final Shard shard = new Shard();

        @Actor
        public void write() {
            shard.writeSecondReading();
        }

        @Actor
        public void search(JJ_Result seen) {
            Rows rows = shard.search();
            seen.r1 = rows.seq(0);
            seen.r2 = (long) rows.probability(0);
        }
    }
}
