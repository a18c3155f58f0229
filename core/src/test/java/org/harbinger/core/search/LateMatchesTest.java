package org.harbinger.core.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.harbinger.api.Area;
import org.harbinger.api.Label;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.Rows;
import org.harbinger.api.Sensor;
import org.harbinger.core.table.SensorTable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Six gauges in a line all match. An app asks for the nearest three, verified, and some replies have not come. */
@Tag("fast")
class LateMatchesTest {
    private static final LeaderTimestamp TIMESTAMP = new LeaderTimestamp(100_000, 50_000, 0);
    private static final Query QUERY = Query.of("k", new Area.Circle(0, 0, 2_000), Range.atLeast(1), Mode.TOP)
            .withThresholds(1, 0.1)
            .withLimit(3);

    @Test
    void oneLostReplyDoesNotHideAnAlmostSureMatch() {
        Rows rows = top(0.999f, Set.of(0, 4));

        assertThat(ids(rows)).containsExactly("s0", "s1", "s2");
        assertThat(rows.label(0)).isEqualTo(Label.UNCHECKED);
    }

    @Test
    void aDoubtfulMatchGivesWayToAVerifiedOne() {
        assertThat(ids(top(0.95f, Set.of(0)))).containsExactly("s1", "s2", "s3");
    }

    @Test
    void severalLateMatchesAllGiveWay() {
        Rows rows = top(0.999f, Set.of(0, 2));

        assertThat(ids(rows)).containsExactly("s1", "s3", "s4");
        assertThat(rows.counts().of(Label.VERIFIED_MATCH)).isEqualTo(3);
    }

    @Test
    void aLateMatchDoesNotGiveWayToOneThatIsNotVerifiedEither() {
        assertThat(ids(top(0.999f, Set.of(0, 1), Set.of(2, 3, 4, 5)))).containsExactly("s0", "s1", "s2");
    }

    @Test
    void withTooFewVerifiedTheNearestLateMatchesStayInTheirPlaces() {
        assertThat(ids(top(0.999f, Set.of(0, 1, 2, 3, 5)))).containsExactly("s0", "s1", "s4");
    }

    private static Rows top(float probability, Set<Integer> late) {
        return top(probability, late, Set.of());
    }

    private static Rows top(float probability, Set<Integer> late, Set<Integer> paused) {
        SensorTable table = new SensorTable(0);
        for (int n = 0; n < 6; n++) {
            int slot = table.add(Sensor.of("s" + n, "k", "g", 0, 0.0001 * (n + 1)), 1);
            table.setReading(slot, 2, 1, 0, late.contains(n) || paused.contains(n) ? 60_000 : 99_500);
            table.setFlag(slot, SensorTable.PAUSED, paused.contains(n));
            table.setMisses(slot, late.contains(n) ? 1 : 0);
        }
        table.publish();
        ShardSearch search = new ShardSearch(table, new Odds() {
            @Override
            public void probabilities(int[] slots, int from, int to, Range range, ForecastTime time, float[] out) {
                Arrays.fill(out, from, to, probability);
            }

            @Override
            public long lastReadMillis(int slot) {
                return 0;
            }

            @Override
            public boolean isStuck(int slot) {
                return false;
            }
        });
        Scope scope = new Scope();
        search.scope(QUERY, 0, TIMESTAMP, scope);
        return LateMatches.answer(QUERY, search.label(QUERY, scope, TIMESTAMP));
    }

    private static List<String> ids(Rows rows) {
        return IntStream.range(0, rows.size()).mapToObj(rows::id).toList();
    }
}
