package org.harbinger.core.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.harbinger.api.Area;
import org.harbinger.api.Label;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.Rows;
import org.harbinger.api.Sensor;
import org.harbinger.core.table.SensorTable;
import org.harbinger.core.table.TimeInterval;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A dock was read at 12, and its forecast is sure of 25. */
class ServiceOddsTest implements Odds {
    private static final long READ_MILLIS = 1_800_000_000_000L;

    private final SensorTable table = new SensorTable(0);
    private final int slot = table.add(Sensor.of("d", "k", "g", 0, 0), 1);
    private final ShardSearch search = new ShardSearch(table, new ServiceOdds(table, this, _ -> 12));
    private long lastReadMillis = READ_MILLIS;

    ServiceOddsTest() {
        table.setReading(slot, 12, 1, READ_MILLIS, 0);
    }

    @Test
    void aFreshReadingStaysTheLikelierSide() {
        assertThat(search.probability(slot, Range.atLeast(20), READ_MILLIS + 5_000))
                .isLessThan(0.5f);
        assertThat(search.probability(slot, Range.atMost(19), READ_MILLIS + 5_000))
                .isGreaterThan(0.5f);
    }

    @Test
    void noForecastIsSureAgainstAReadingOfAMomentAgo() {
        assertThat(search.probability(slot, Range.atLeast(20), READ_MILLIS + 20_000))
                .isLessThan(0.9f);
        assertThat(search.probability(slot, Range.atMost(19), READ_MILLIS + 20_000))
                .isGreaterThan(0.1f);
        assertThat(search.probability(slot, Range.atLeast(20), READ_MILLIS + 60_000))
                .isEqualTo(0.99f);
    }

    /** A server whose wall clock has just leapt, or is behind the one that dated the reading, still has the leader's tick. */
    @ParameterizedTest
    @CsvSource({"86400000, 3, 0.49", "-86400000, 3, 0.49", "-86400000, 15, 0.89"})
    void aWrongWallClockMakesNoForecastSureAgainstAReading(long errorMillis, int ageSeconds, float most) {
        table.setReading(slot, 12, 1, READ_MILLIS, 100);
        table.publish();
        Query query = Query.of("bike-dock", Area.EVERYWHERE, Range.atLeast(20), Mode.RELIABLE);
        LeaderTimestamp timestamp = new LeaderTimestamp(100 + 1000L * ageSeconds, 1, 0);
        Scope scope = new Scope();
        search.scope(query, READ_MILLIS + errorMillis, timestamp, scope);

        Rows rows = search.label(query, scope, timestamp);

        assertThat(rows.label(0)).isEqualTo(Label.UNCHECKED);
        assertThat(rows.probability(0)).isEqualTo(most);
        assertThat(rows.ageSeconds(0)).isEqualTo(ageSeconds);
    }

    @Test
    void norDoesItWhileAPushWaitsBehindTheReading() {
        table.setFlag(slot, SensorTable.PUSH_WAITING, true);
        lastReadMillis = READ_MILLIS + 1_000;

        aWrongWallClockMakesNoForecastSureAgainstAReading(86_400_000, 3, 0.49f);
    }

    @Test
    void aPushThatHasYetToBeShownHoldsTheForecastInThePlaceOfTheReading() {
        table.setReading(slot, 25, 1, READ_MILLIS - 1_000, 0);
        table.setFlag(slot, SensorTable.PUSH_WAITING, true);

        assertThat(search.probability(slot, Range.atLeast(20), READ_MILLIS + 1_000))
                .isEqualTo(0.49f);
    }

    @Test
    void aWordThatItIsOutOfServiceHasItsOwnAge() {
        table.setAnsweredOut(slot, TimeInterval.at(READ_MILLIS + 50_000));

        assertThat(search.probability(slot, Range.atLeast(0), READ_MILLIS + 60_000))
                .isZero();
        assertThat(search.evidence().ageMillis(slot, READ_MILLIS + 60_000)).isEqualTo(10_000);
    }

    @Test
    void suchAWordWithNoDateIsAsOldAsTheReadingBeforeIt() {
        table.setFlag(slot, SensorTable.ANSWERED_OUT, true);

        assertThat(search.evidence().ageMillis(slot, READ_MILLIS + 60_000)).isEqualTo(60_000);
    }

    @Override
    public void probabilities(int[] slots, int from, int to, Range range, ForecastTime time, float[] out) {
        Arrays.fill(out, from, to, range.contains(25) ? 0.99f : 0.01f);
    }

    @Override
    public long lastReadMillis(int slot) {
        return lastReadMillis;
    }

    @Override
    public boolean isStuck(int slot) {
        return false;
    }
}
