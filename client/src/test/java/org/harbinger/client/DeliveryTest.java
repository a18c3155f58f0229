package org.harbinger.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.harbinger.api.Answer;
import org.harbinger.api.Area;
import org.harbinger.api.Counts;
import org.harbinger.api.Label;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.Reading;
import org.harbinger.api.Rows;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class DeliveryTest {
    private static final Query QUERY = Query.of("bike-dock", Area.EVERYWHERE, Range.atLeast(5), Mode.RELIABLE);

    private final Delivery delivery = new Delivery();

    @Test
    void demotesARowThatRanOutOnTheWay() {
        Answer inTime = delivery.deliver(delivery.begin(), QUERY, verified(7, 1), () -> 99);
        Answer late = delivery.deliver(delivery.begin(), QUERY, verified(7, 1), () -> 100);

        assertThat(inTime.counts()).isEqualTo(new Counts(1, 0, 0, 0));
        assertThat(late.counts())
                .isEqualTo(new Counts(0, 1, 0, 0))
                .isEqualTo(late.rows().counts());
    }

    @ParameterizedTest
    @CsvSource({"6, VERIFIED_MATCH", "4, PREDICTED_MATCH"})
    void anOvertakenAnswerShowsTheLaterReadingAndStaysVerifiedOnlyIfThatMatches(double later, Label label) {
        long slow = delivery.begin();
        delivery.deliver(delivery.begin(), QUERY, verified(later, 2), () -> 0);

        Answer overtaken = delivery.deliver(slow, QUERY, verified(7, 1), () -> 0);

        assertThat(overtaken.rows().reading(0)).isEqualTo(new Reading(later, 2, 0));
        assertThat(overtaken.rows().label(0)).isEqualTo(label);
        assertThat(overtaken.counts()).isEqualTo(overtaken.rows().counts());
    }

    @ParameterizedTest
    @EnumSource
    void noRowGoesBackWhateverItsLabelOrThatOfTheRowBefore(Label label) {
        long slow = delivery.begin();
        for (long[] ticketAndSeq : new long[][] {{delivery.begin(), 2}, {slow, 1}}) {
            Answer answer = verified(7, ticketAndSeq[1]);
            answer.rows().setLabel(0, label);

            assertThat(delivery.deliver(ticketAndSeq[0], QUERY, answer, () -> 0)
                            .rows()
                            .seq(0))
                    .isEqualTo(2);
        }
    }

    @Test
    void aLaterReadingThatMayBeAPushDoesNotVerify() {
        long slow = delivery.begin();
        Answer pushed = verified(19, 2);
        pushed.rows().setLabel(0, Label.PREDICTED_MATCH);
        delivery.deliver(delivery.begin(), QUERY, answerOf(pushed.rows()), () -> 0);

        Answer overtaken = delivery.deliver(slow, QUERY, verified(7, 1), () -> 0);

        assertThat(overtaken.rows().reading(0)).isEqualTo(new Reading(19, 2, 0));
        assertThat(overtaken.rows().label(0)).isEqualTo(Label.PREDICTED_MATCH);
    }

    @ParameterizedTest
    @CsvSource({"bike-dock, 0, 1", "air-monitor, 0, 0", "bike-dock, NaN, NaN"})
    void anOvertakenAnswerShowsNoReadingFromAnotherKindOrPlace(String laterKind, double earlierLat, double laterLat) {
        long slow = delivery.begin();
        Answer later = verified(19, 2);
        later.rows().setPlace(0, laterLat, 0, 0);
        delivery.deliver(
                delivery.begin(), Query.of(laterKind, QUERY.area(), QUERY.range(), QUERY.mode()), later, () -> 0);
        Answer earlier = verified(7, 1);
        earlier.rows().setPlace(0, earlierLat, 0, 0);

        Answer overtaken = delivery.deliver(slow, QUERY, earlier, () -> 0);

        assertThat(overtaken.rows().reading(0)).isNull();
        assertThat(overtaken.counts().verifiedMatch()).isZero();
    }

    @ParameterizedTest
    @CsvSource({
        "20, , PREDICTED_MATCH",
        "19, 20, PREDICTED_MATCH",
        "19, , UNCHECKED",
        "20, 19, UNCHECKED",
        "0, , UNCHECKED"
    })
    void aRowFallsBackOnItsForecastOnlyWithinTheMaximumAge(int kindSeconds, Integer querySeconds, Label label) {
        Query query = querySeconds == null ? QUERY : QUERY.withMaxAgeSeconds(querySeconds);
        Answer answer = verified(7, 1).withKindMaxAgeSeconds(kindSeconds);

        // Its reading is then 20 s old.
        delivery.deliver(delivery.begin(), query, answer, () -> 100 + 15_000_000_000L);

        assertThat(answer.rows().label(0)).isEqualTo(label);
    }

    /** A linearizable server, requests that overlap and fail at random, and a memory that may be far too small. */
    @Property(tries = 300, seed = "5")
    void sequenceNumbersNeverGoBack(@ForAll long seed, @ForAll @IntRange(max = 10) int memory) {
        SplittableRandom random = new SplittableRandom(seed);
        Delivery small = new Delivery(memory);
        long[] committed = {1, 1, 1, 1, 1, 1, 1, 1};
        long[] highestShown = new long[committed.length];
        List<Map.Entry<Long, Answer>> underWay = new ArrayList<>();
        for (int step = 0; step < 300; step++) {
            committed[random.nextInt(committed.length)]++;
            if (underWay.isEmpty() || random.nextBoolean()) {
                Rows rows = new Rows(0);
                random.ints(3, 0, committed.length)
                        .distinct()
                        .forEach(sensor -> add(rows, sensor, 7, committed[sensor]));
                underWay.add(Map.entry(small.begin(), answerOf(rows)));
                continue;
            }
            Map.Entry<Long, Answer> next = underWay.remove(random.nextInt(underWay.size()));
            if (random.nextInt(10) == 0) {
                small.abandon(next.getKey());
                continue;
            }
            Rows rows = small.deliver(next.getKey(), QUERY, next.getValue(), () -> 0)
                    .rows();
            for (int row = 0; row < rows.size(); row++) {
                int sensor = Integer.parseInt(rows.id(row));
                if (rows.hasReading(row)) {
                    assertThat(rows.seq(row)).isGreaterThanOrEqualTo(highestShown[sensor]);
                    highestShown[sensor] = rows.seq(row);
                } else {
                    assertThat(memory)
                            .as("a reading is withheld only for lack of memory")
                            .isLessThan(committed.length);
                    assertThat(rows.label(row)).isNotEqualTo(Label.VERIFIED_MATCH);
                }
            }
        }
    }

    private static Answer verified(double value, long seq) {
        Rows rows = new Rows(1);
        add(rows, 0, value, seq);
        return answerOf(rows);
    }

    private static void add(Rows rows, int sensor, double value, long seq) {
        int row = rows.add(Integer.toString(sensor).getBytes(StandardCharsets.UTF_8), Label.VERIFIED_MATCH, 0.95f);
        rows.setReading(row, value, seq, 0);
        rows.setVerifiedUntilNanos(row, 100);
    }

    private static Answer answerOf(Rows rows) {
        return new Answer(rows.counts(), 0, rows, true, List.of(), null, 0).withKindMaxAgeSeconds(3600);
    }
}
