package org.harbinger.core.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.harbinger.api.Area;
import org.harbinger.api.Counts;
import org.harbinger.api.Label;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.Reason;
import org.harbinger.api.Rows;
import org.harbinger.api.Sensor;
import org.harbinger.core.table.SensorTable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("fast")
class ShardSearchTest {
    private static final Query LISTING = Query.of("k", Area.EVERYWHERE, Range.atLeast(5), Mode.RELIABLE);
    private static final LeaderTimestamp TIMESTAMP = new LeaderTimestamp(100_000, 50_000, 0);

    private final SensorTable table = new SensorTable(0);
    private final List<Float> odds = new ArrayList<>();
    private final Map<Integer, Long> readMillis = new HashMap<>();
    private final Set<Integer> stuck = new HashSet<>();
    private final ShardSearch search = new ShardSearch(table, new Odds() {
        @Override
        public void probabilities(int[] slots, int from, int to, Range range, ForecastTime time, float[] out) {
            for (int i = from; i < to; i++) {
                out[i] = odds.get(slots[i]);
            }
        }

        @Override
        public long lastReadMillis(int slot) {
            return readMillis.getOrDefault(slot, 0L);
        }

        @Override
        public boolean isStuck(int slot) {
            return stuck.contains(slot);
        }
    });

    @ParameterizedTest
    @ValueSource(floats = {0.001f, 0.999f})
    void oldSilentAndStuckSensorsAreUncheckedInEveryMode(float probability) {
        search.evidence().setMaxAgeSeconds(900);
        readMillis.put(add(0, 0, probability), -901_000L);
        table.setMisses(add(0, 0, probability), 2);
        stuck.add(add(0, 0, probability));
        table.setReading(2, 5, 1, 0, 99_000);
        readMillis.put(add(0, 0, probability), 3_600_000L);
        readMillis.put(add(0, 0, probability), -899_000L);
        Label usual = LISTING.labelFor(probability);
        Label unchecked = Label.UNCHECKED;

        assertThat(labels(LISTING, TIMESTAMP)).containsExactly(unchecked, unchecked, unchecked, unchecked, usual);
        Rows rows = rows(LISTING, TIMESTAMP);
        assertThat(List.of(rows.reason(0), rows.reason(1))).containsExactly(Reason.NOT_WAITED, Reason.NO_REPLY);
        assertThat(rows.probability(0)).isEqualTo(probability);
        assertThat(List.of(rows.ageSeconds(0), rows.ageSeconds(3))).containsExactly(901, Rows.NO_AGE);
        assertThat(labels(Query.of("k", new Area.Circle(0, 0, 10), LISTING.range(), Mode.TOP), TIMESTAMP))
                .startsWith(unchecked, unchecked, unchecked, unchecked);
        assertThat(labels(LISTING.withMaxAgeSeconds(60), TIMESTAMP)).containsOnly(unchecked);
        assertThat(labels(LISTING.withMaxAgeSeconds(1_000), TIMESTAMP)).startsWith(usual, unchecked);
    }

    @Test
    void aWallClockThatWasSetBackDoesNotMakeAReadingYoung() {
        search.evidence().setMaxAgeSeconds(30);
        table.setReading(add(0, 0, 0.01f), 1, 1, 0, 60_000);
        assertThat(labels(LISTING, TIMESTAMP)).containsExactly(Label.UNCHECKED);
    }

    @Test
    void withConfidenceOneOnlyAFreshReadingRejects() {
        add(0, 0, 0.001f);
        table.setReading(add(0, 0, 0.001f), 1, 1, 0, 99_000);
        assertThat(labels(LISTING.withThresholds(1, 0.1), TIMESTAMP)).containsExactly(Label.UNCHECKED, Label.REJECTED);
    }

    @Test
    void labelsByProbability() {
        List.of(0.95f, 0.5f, 0.01f, Float.NaN).forEach(p -> add(0, 0, p));
        assertThat(labels(LISTING, TIMESTAMP))
                .containsExactly(Label.PREDICTED_MATCH, Label.UNCHECKED, Label.REJECTED, Label.UNCHECKED);
        assertThat(labels(LISTING.withThresholds(0.9, 0), TIMESTAMP))
                .containsExactly(Label.PREDICTED_MATCH, Label.UNCHECKED, Label.UNCHECKED, Label.UNCHECKED);
        assertThat(labels(LISTING.withThresholds(1, 0.1), TIMESTAMP)).doesNotContain(Label.PREDICTED_MATCH);
    }

    @Test
    void verifiesOnlyAFreshReadingInRangeThatThisLeaderSent() {
        table.setReading(add(0, 0, 0.95f), 5, 1, 0, 96_000);
        table.setReading(add(0, 0, 0.95f), 5, 1, 0, 95_000);
        table.setReading(add(0, 0, 0.95f), 4, 1, 0, 99_000);
        table.setReading(add(0, 0, 0.95f), 5, 1, 0, 99_000);
        table.setFlag(3, SensorTable.FROZEN, true);

        Rows rows = rows(LISTING, TIMESTAMP);

        assertThat(rows.counts()).isEqualTo(new Counts(1, 2, 1, 0));
        assertThat(rows.verifiedUntilNanos(0)).isBetween(900_000_000L, 1_000_000_000L);
        assertThat(rows.hasReading(3)).isFalse();
        assertThat(labels(LISTING, new LeaderTimestamp(100_000, 97_000, 0))).doesNotContain(Label.VERIFIED_MATCH);
    }

    @Test
    void aSearchThatTakesOnlyReadingsRejectsOnNoneThatRanOutUnderALease() {
        table.setReading(add(0, 0, 0.01f), 4, 1, 0, 95_200);
        Query onlyReadings = LISTING.withThresholds(1, 0.1).withWaitMillis(1000);

        assertThat(labels(onlyReadings, TIMESTAMP.heldUntil(100_000_000))).containsExactly(Label.REJECTED);
        assertThat(labels(onlyReadings, TIMESTAMP.heldUntil(250_000_000))).containsExactly(Label.UNCHECKED);
    }

    @Test
    void anUnconfirmedReplicaShowsEstimatesButNoReading() {
        table.setReading(add(0, 0, 0.01f), 5, 1, 0, 99_000);

        Rows rows = rows(LISTING, null);

        assertThat(rows.label(0)).isEqualTo(Label.UNCHECKED);
        assertThat(rows.reason(0)).isEqualTo(Reason.SHARD_UNAVAILABLE);
        assertThat(rows.probability(0)).isEqualTo(0.01f);
        assertThat(rows.hasReading(0)).isFalse();
    }

    @Property(seed = "5", tries = 60)
    void topIsTheStartOfTheWholeRanking(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        for (int i = random.nextInt(100); i > 0; i--) {
            add(random.nextDouble(0.02), random.nextDouble(0.02), (float) Math.pow(random.nextDouble(), 3));
        }
        Area area = random.nextBoolean() ? new Area.Circle(0.01, 0.01, random.nextDouble(1500)) : Area.EVERYWHERE;
        int limit = random.nextInt(1, 20);
        Rows all = rows(LISTING.withArea(area), TIMESTAMP);

        Rows top = rows(Query.of("k", area, LISTING.range(), Mode.TOP).withLimit(limit), TIMESTAMP);

        assertThat(IntStream.range(0, top.size()).mapToObj(top::id))
                .isEqualTo(IntStream.range(0, all.size())
                        .filter(row -> all.probability(row) > 0.5)
                        .boxed()
                        .sorted(Comparator.<Integer>comparingDouble(row ->
                                        area instanceof Area.Circle ? all.distanceMeters(row) : -all.probability(row))
                                .thenComparing(all::id))
                        .limit(limit)
                        .map(all::id)
                        .toList());
    }

    @Test
    void toAnAppThatTakesOnlyVerifiedMatchesALateReplyGivesWayButASpentBudgetDoesNot() {
        table.setFlag(add(0, 0.0001, 0.98f), SensorTable.CHARGED, true);
        table.setFullAtMillis(add(0, 0.0002, 0.99f), 1_000_000);
        table.setReading(add(0, 0.0003, 0.99f), 5, 1, 0, 99_000);
        add(0, 0.0004, 0.01f);
        Query top = Query.of("k", new Area.Circle(0, 0, 100), LISTING.range(), Mode.TOP)
                .withThresholds(1, 0.1);

        Rows two = LateMatches.answer(top.withLimit(2), rows(top.withLimit(2), TIMESTAMP));
        Rows three = LateMatches.answer(top.withLimit(3), rows(top.withLimit(3), TIMESTAMP));

        assertThat(List.of(two.id(0), two.id(1))).containsExactly("s1", "s2");
        assertThat(List.of(three.id(0), three.id(1), three.id(2))).containsExactly("s0", "s1", "s2");
    }

    @Test
    void topHoldsBothThresholdsToTheProbabilityThatIsShown() {
        add(0, 0, 0.940175f);
        add(0, 0, 0.30007f);
        Query top = Query.of("k", Area.EVERYWHERE, LISTING.range(), Mode.TOP);

        assertThat(labels(top.withThresholds(0.9401, 0.9401), TIMESTAMP)).containsExactly(Label.PREDICTED_MATCH);
        assertThat(labels(top.withThresholds(0.940126, 0.940126), TIMESTAMP)).isEmpty();
        assertThat(labels(top.withThresholds(0.3, 0), TIMESTAMP))
                .containsExactly(Label.PREDICTED_MATCH, Label.PREDICTED_MATCH);
        assertThat(labels(top.withThresholds(0.30005, 0), TIMESTAMP)).containsExactly(Label.PREDICTED_MATCH);
    }

    private int add(double lat, double lon, float probability) {
        int slot = table.add(Sensor.of("s" + odds.size(), "k", "g", lat, lon), 1);
        odds.add(probability);
        table.publish();
        return slot;
    }

    private Rows rows(Query query, LeaderTimestamp timestamp) {
        Scope scope = new Scope();
        search.scope(query, 0, scope);
        return search.label(query, scope, timestamp);
    }

    private List<Label> labels(Query query, LeaderTimestamp timestamp) {
        Rows rows = rows(query, timestamp);
        return IntStream.range(0, rows.size()).mapToObj(rows::label).toList();
    }
}
