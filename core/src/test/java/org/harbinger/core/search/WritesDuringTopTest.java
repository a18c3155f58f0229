package org.harbinger.core.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.harbinger.api.Area;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.Rows;
import org.harbinger.api.Sensor;
import org.harbinger.core.table.SensorTable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A {@code top} finds little more than it needs and then labels that, while the group's loop goes on writing. */
@Tag("fast")
class WritesDuringTopTest {
    private static final long NOW_MILLIS = 1_800_000_000_000L;
    private static final long TICK_MILLIS = 100_000_000;

    private static final double AT_THE_EDGE = 5;

    private final SensorTable table = new SensorTable(0);
    private final Scope scope = new Scope();

    /** Each sensor is very likely to stay as it was last read, and the nearer ones more so. */
    private final ShardSearch search = new ShardSearch(table, new Odds() {
        @Override
        public void probabilities(int[] slots, int from, int to, Range range, ForecastTime time, float[] out) {
            for (int i = from; i < to; i++) {
                out[i] = range.contains(table.value(slots[i])) ? 0.999f - (float) table.lat(slots[i]) : 0.01f;
                out[i] = table.value(slots[i]) == AT_THE_EDGE ? 0.55f : out[i];
            }
        }

        @Override
        public long lastReadMillis(int slot) {
            return table.takenAtMillis(slot);
        }

        @Override
        public boolean isStuck(int slot) {
            return false;
        }
    });

    WritesDuringTopTest() {
        IntStream.range(0, 60).forEach(this::add);
        table.publish();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void goesFartherIfReadingsRuleOutWhatItHadFound(boolean circle) {
        List<String> listed = top(circle, () -> {
            for (int slot = 0; slot < 5; slot++) {
                table.setReading(slot, 0, 2, NOW_MILLIS - 100, TICK_MILLIS - 100);
            }
        });

        assertThat(listed).containsExactly("d5", "d6", "d7", "d8", "d9", "d10");
    }

    @Test
    void aMatchThatBecomesLessLikelyLosesItsRank() {
        List<String> listed = top(false, () -> {
            for (int slot = 0; slot < 5; slot++) {
                table.tileVersions().beginWrite(slot);
                table.setReading(slot, AT_THE_EDGE, 2, NOW_MILLIS - 30_000, TICK_MILLIS - 30_000);
                table.tileVersions().endWrite(slot);
            }
        });

        assertThat(listed).containsExactly("d5", "d6", "d7", "d8", "d9", "d10");
    }

    /** As a change of attributes does. It is a match before and after, and whether or not that is published yet. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void keepsASensorThatIsGivenANewSlot(boolean circle) {
        List<String> listed = top(circle, () -> {
            table.remove(0, table.change() + 1);
            add(0);
        });

        assertThat(listed).containsExactly("d0", "d1", "d2", "d3", "d4", "d5");
    }

    private void add(int n) {
        int slot = table.add(Sensor.of("d" + n, "bike-dock", "g", n * 1e-4, 0), 1);
        table.setReading(slot, 7, 1, NOW_MILLIS - 60_000, TICK_MILLIS - 60_000);
    }

    private List<String> top(boolean circle, Runnable meanwhile) {
        Area area = circle ? new Area.Circle(0, 0, 5_000) : Area.EVERYWHERE;
        Query query = Query.of("bike-dock", area, Range.atLeast(5), Mode.TOP)
                .withLimit(6)
                .withWaitMillis(0);
        LeaderTimestamp timestamp = new LeaderTimestamp(TICK_MILLIS, 1, 0);
        search.scope(query, NOW_MILLIS, timestamp, scope);
        meanwhile.run();
        Rows rows = search.label(query, scope, timestamp);
        return IntStream.range(0, rows.size()).mapToObj(rows::id).toList();
    }
}
