package org.harbinger.core.search;

import static org.assertj.core.api.Assertions.assertThat;

import org.harbinger.api.Area;
import org.harbinger.api.Label;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.Rows;
import org.harbinger.api.Sensor;
import org.harbinger.core.table.SensorTable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A dock was read two seconds ago, inside the range. Its chance falls by a thousandth each minute. */
@Tag("fast")
class ForecastTimeTest implements Odds {
    private static final long READ_MILLIS = 1_800_000_000_000L;
    private static final long NOW_MILLIS = READ_MILLIS + 2_000;
    private static final LeaderTimestamp TIMESTAMP = new LeaderTimestamp(2_100, 1, 0);

    private final SensorTable table = new SensorTable(0);
    private final ShardSearch search = new ShardSearch(table, new ServiceOdds(table, this, _ -> 12));

    ForecastTimeTest() {
        table.setReading(table.add(Sensor.of("d", "k", "g", 0, 0), 1), 12, 1, READ_MILLIS, 100);
        table.publish();
    }

    @ParameterizedTest
    @EnumSource(names = {"RELIABLE", "TOP"})
    void aFreshReadingVerifiesThePresent(Mode mode) {
        assertThat(rows(mode, ForecastTime.now(NOW_MILLIS)).label(0)).isEqualTo(Label.VERIFIED_MATCH);
    }

    @ParameterizedTest
    @EnumSource(names = {"RELIABLE", "TOP"})
    void aLaterTimeIsPredictedFromEvidenceThatIsYoungNow(Mode mode) {
        Rows rows = rows(mode, new ForecastTime(NOW_MILLIS, NOW_MILLIS + 3_000_000));

        assertThat(rows.label(0)).isEqualTo(Label.PREDICTED_MATCH);
        assertThat(rows.probability(0)).isEqualTo(0.95f);
        assertThat(rows.ageSeconds(0)).isEqualTo(2);
    }

    private Rows rows(Mode mode, ForecastTime time) {
        Query query =
                Query.of("k", new Area.Circle(0, 0, 10), Range.atLeast(5), mode).withMaxAgeSeconds(60);
        Scope scope = new Scope();
        search.scope(query, time, TIMESTAMP, scope);
        return search.label(query, scope, TIMESTAMP);
    }

    @Override
    public void probabilities(int[] slots, int from, int to, Range range, ForecastTime time, float[] out) {
        long minutes = (time.atMillis() - READ_MILLIS) / 60_000;
        out[from] = (float) (1 - minutes / 1000.0);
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
