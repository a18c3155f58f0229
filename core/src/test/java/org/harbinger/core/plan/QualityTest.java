package org.harbinger.core.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.harbinger.api.Mode;
import org.harbinger.api.Quality;
import org.harbinger.api.Query;
import org.harbinger.core.plan.Tally.Figure;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** The estimate of errors against the town's truth. About half of the bays are free, so missed and false are alike. */
class QualityTest {
    private static final int HOUR = 3600;

    private final Town town = new Town(400);
    private final List<Query> streets = IntStream.range(0, 10)
            .mapToObj(street -> Town.near(20 + 40 * street, Mode.RELIABLE))
            .toList();

    @Test
    void theEstimateIsNearTheTruthAndThePollersIsNearItsOwn() {
        town.poll(8 * HOUR);
        double wrong = ask(2 * HOUR);

        Quality.Window day = quality(town.leader).day();
        assertThat((day.missed() + day.wrong()) / 2).isCloseTo(wrong, withinPercentage(20));
        // A bay changes once in 1,800 s, and the poller's value is 60 s old.
        assertThat((day.pollerMissed() + day.pollerWrong()) / 2).isCloseTo(60.0 / 1800, withinPercentage(20));
        assertThat(day.surprise()).isBetween(0.8, 1.2);
    }

    @Test
    void theEstimatesAreNearTheTruthWithNoHistoryToo() {
        double wrong = ask(4 * HOUR);

        Quality.Window day = quality(town.leader).day();
        assertThat((day.missed() + day.wrong()) / 2).isCloseTo(wrong, withinPercentage(25));
        assertThat((day.pollerMissed() + day.pollerWrong()) / 2).isCloseTo(60.0 / 1800, withinPercentage(25));
        assertThat(day.surprise()).isBetween(0.8, 1.2);
    }

    @Test
    void forecastsThatTurnWrongAreNoticedWithinTenMinutesAndReadsCorrectTheEstimate() {
        town.changeSeconds = 6 * HOUR;
        ask(3 * HOUR);
        assertThat(quality(town.leader).warning()).isNull();

        town.flipEvery(3);
        double before = quality(town.leader).recent().missed();
        for (int minute = 0; minute < 10 && quality(town.leader).warning() == null; minute++) {
            ask(60);
        }

        Quality ruined = quality(town.leader);
        assertThat(ruined.warning()).as("%s", ruined).contains("contradicted");
        assertThat(ruined.recent().missed()).isGreaterThan(2 * before);
    }

    @Test
    void habitsThatNoLongerHoldAreNoticedWithinTenMinutesAndReadsCorrectTheEstimate() {
        town.changeSeconds = 6 * HOUR;
        ask(3 * HOUR);
        assertThat(quality(town.leader).warning()).isNull();

        town.changeSeconds = 900;
        double wrong = ask(600);

        Quality ruined = quality(town.leader);
        assertThat(ruined.warning()).as("%s", ruined).contains("contradicted");
        assertThat((ruined.recent().missed() + ruined.recent().wrong()) / 2).isBetween(wrong / 3, wrong * 1.5);
    }

    @Test
    void anHourOverItsAllowanceIsReportedForADayThoughTheDayIsWithinItsOwn() {
        QualityLog log = new QualityLog();
        IntFunction<@Nullable String> warningAfter = missed -> {
            Tally hour = new Tally();
            hour.add(Figure.QUERIES, 10_000);
            hour.add(Figure.MATCHES, 10_000);
            hour.add(Figure.MISSED, missed);
            hour.add(Figure.POLLER_MISSED, 200);
            log.add(hour, HOUR);
            return QualityReport.of("parking-bay", List.of(log.summary("parking-bay", 400, 121)))
                    .warning();
        };
        assertThat(IntStream.range(0, 30).mapToObj(_ -> warningAfter.apply(210)))
                .containsOnlyNulls();

        assertThat(warningAfter.apply(300)).as("the hour is not over").isNull();

        assertThat(IntStream.range(0, 24).mapToObj(_ -> warningAfter.apply(210)))
                .allMatch(
                        warning -> warning.endsWith("about 3.00% of matches were missed, where the aim allows 2.80%."));
        assertThat(warningAfter.apply(210)).isNull();
    }

    @Test
    void aFollowerAndASnapshotHaveTheLeadersDay() {
        ask(HOUR + 600);
        Planner restored = town.newPlanner();
        restored.importState(town.leader.exportState());

        double missed = quality(town.leader).day().missed();
        assertThat(quality(town.follower).day().missed()).isCloseTo(missed, withinPercentage(0.1));
        assertThat(quality(restored).day().missed()).isCloseTo(missed, withinPercentage(0.1));
    }

    @Test
    void aShardThatNobodyAsksClaimsNothing() {
        town.pass(600);

        Quality quality = quality(town.leader);
        assertThat(quality.day().missed()).isNull();
        assertThat(quality.ages()).isNull();
        assertThat(quality.warning()).isNull();
    }

    /** Returns the share of answers that were wrong. */
    private double ask(int seconds) {
        double wrong = 0;
        for (int second = 0; second < seconds; second++) {
            town.pass(1, streets.get(second % streets.size()));
            wrong += town.wrongShare();
        }
        return wrong / seconds;
    }

    private static Quality quality(Planner planner) {
        return QualityReport.of("parking-bay", List.of(planner.quality()));
    }
}
