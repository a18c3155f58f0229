package org.harbinger.micro;

import org.harbinger.core.search.Odds;
import static org.openjdk.jcstress.annotations.Expect.ACCEPTABLE;
import static org.openjdk.jcstress.annotations.Expect.FORBIDDEN;

import org.harbinger.api.Area;
import org.harbinger.api.Label;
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
import org.openjdk.jcstress.infra.results.JJJJ_Result;
import org.openjdk.jcstress.infra.results.JJ_Result;

/** What searches may see while the table's writer is at work. */
public final class SearchRaces {
    private static final Query ALL = Query.of("k", Area.EVERYWHERE, Range.atLeast(0), Mode.RELIABLE);
    private static final ThreadLocal<Scope> SCOPE = ThreadLocal.withInitial(Scope::new);

    private static final long OLD_MILLIS = 60_000;
    private static final long FRESH_MILLIS = 1_000;

    private SearchRaces() {}

    /**
     * A shard of one sensor, whose first reading has the number and the value 1. If its readings are old it is a usual sensor, which goes
     * straight from its line to its row. If they are fresh it is verified, and so judged alone.
     */
    private static final class Shard implements Odds {
        private final SensorTable table = new SensorTable(1);
        private final ShardSearch search = new ShardSearch(table, this);
        private final long ageMillis;

        Shard() {
            this(OLD_MILLIS);
        }

        Shard(long ageMillis) {
            this.ageMillis = ageMillis;
            table.add(Sensor.of("s", "k", "g", 1, 1), 1);
            table.setEvidence(0, Town.NOW_MILLIS - ageMillis, false);
            write(1);
            table.publish();
        }

        private void write(int n) {
            table.setReading(0, n, n, Town.NOW_MILLIS - ageMillis + n, Town.TIMESTAMP.tickMillis() - ageMillis + n);
        }

        void writeSecondReading() {
            write(2);
        }

        /** Which reading each part of a row is from. */
        void searchParts(JJJJ_Result seen) {
            Rows rows = search();
            seen.r1 = (long) rows.value(0);
            seen.r2 = rows.seq(0);
            seen.r3 = rows.takenAtMillis(0) - (Town.NOW_MILLIS - ageMillis);
            seen.r4 = rows.label(0) == Label.VERIFIED_MATCH
                    ? (rows.verifiedUntilNanos(0) - Town.TIMESTAMP.untilNanos(Town.TIMESTAMP.tickMillis() - ageMillis))
                            / 1_000_000
                    : 0;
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
            out[0] = 1 - 1f / 32 / table.seq(0);
        }

        @Override
        public long lastReadMillis(int slot) {
            return table.evidenceMillis(slot);
        }

        @Override
        public boolean isStuck(int slot) {
            return table.has(slot, SensorTable.STUCK);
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
            seen.r2 = Math.round(1f / 32 / (1 - rows.probability(0)));
        }
    }

    @JCStressTest
    @Outcome(
            id = {"1, 1, 1, 0", "2, 2, 2, 0"},
            expect = ACCEPTABLE,
            desc = "One reading or the other")
    @Outcome(expect = FORBIDDEN, desc = "Parts of two readings")
    @State
    public static class AUsualReadingIsNeverTorn {
        private final Shard shard = new Shard(OLD_MILLIS);

        @Actor
        public void write() {
            shard.writeSecondReading();
        }

        @Actor
        public void search(JJJJ_Result seen) {
            shard.searchParts(seen);
        }
    }

    @JCStressTest
    @Outcome(
            id = {"1, 1, 1, 1", "2, 2, 2, 2"},
            expect = ACCEPTABLE,
            desc = "One reading or the other, with its own life")
    @Outcome(expect = FORBIDDEN, desc = "Parts of two readings")
    @State
    public static class AVerifiedReadingIsNeverTorn {
        private final Shard shard = new Shard(FRESH_MILLIS);

        @Actor
        public void write() {
            shard.writeSecondReading();
        }

        @Actor
        public void search(JJJJ_Result seen) {
            shard.searchParts(seen);
        }
    }

    @JCStressTest
    @Outcome(
            id = {"1, 60", "2, 30"},
            expect = ACCEPTABLE,
            desc = "Predicted by the old evidence, or unchecked by the new")
    @Outcome(expect = FORBIDDEN, desc = "The date of one with the other's being stuck")
    @State
    public static class EvidenceIsNeverTorn {
        private final Shard shard = new Shard(OLD_MILLIS);

        @Actor
        public void write() {
            shard.table.setEvidence(0, Town.NOW_MILLIS - OLD_MILLIS / 2, true);
        }

        @Actor
        public void search(JJ_Result seen) {
            Rows rows = shard.search();
            seen.r1 = rows.labelOrdinal(0);
            seen.r2 = rows.ageSeconds(0);
        }
    }
}
