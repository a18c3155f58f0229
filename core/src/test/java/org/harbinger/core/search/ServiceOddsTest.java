package org.harbinger.core.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.harbinger.api.Range;
import org.harbinger.api.Sensor;
import org.harbinger.core.table.SensorTable;
import org.junit.jupiter.api.Test;

/** A dock was read at 12, and its forecast is sure of 25. */
class ServiceOddsTest implements ShardSearch.Odds {
    private static final long READ_MILLIS = 1_800_000_000_000L;

    private final SensorTable table = new SensorTable(0);
    private final int slot = table.add(Sensor.of("d", "k", "g", 0, 0), 1);
    private final ShardSearch search = new ShardSearch(table, new ServiceOdds(table, this));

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

    @Test
    void aWordThatItIsOutOfServiceHasItsOwnAge() {
        ServiceOdds.noteOutOfService(table, slot, READ_MILLIS + 50_000);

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
    public void probabilities(int[] slots, int from, int to, Range range, long nowMillis, float[] out) {
        Arrays.fill(out, from, to, range.contains(25) ? 0.99f : 0.01f);
    }

    @Override
    public long lastReadMillis(int slot) {
        return READ_MILLIS;
    }

    @Override
    public boolean isStuck(int slot) {
        return false;
    }
}
