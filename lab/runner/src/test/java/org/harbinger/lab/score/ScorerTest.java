package org.harbinger.lab.score;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.harbinger.lab.evidence.Street.*;

import java.util.Arrays;
import java.util.List;
import org.harbinger.api.Answer;
import org.harbinger.api.Area;
import org.harbinger.api.Counts;
import org.harbinger.api.Extras;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.Rows;
import org.harbinger.api.SensorGroup;
import org.harbinger.field.world.Jump;
import org.harbinger.lab.evidence.FaultLog;
import org.harbinger.lab.evidence.LoggedContact;
import org.harbinger.lab.evidence.PlannedQuery;
import org.harbinger.lab.evidence.QueryRecord;
import org.harbinger.lab.evidence.RecentContacts;
import org.harbinger.lab.evidence.Roster;
import org.harbinger.lab.evidence.Street;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("fast")
class ScorerTest implements GroundTruth {
    private final double[] values = new double[11];
    private final RecentContacts contacts = new RecentContacts(11);
    private final FaultLog faults = new FaultLog();
    private final Scorer scorer = new Scorer(new Roster(new Street()), this, contacts, faults, 0);
    private boolean justBack;
    private boolean stormy;

    ScorerTest() {
        Arrays.fill(values, 9);
    }

    @Override
    public double value(int sensor, long timeMillis) {
        return values[sensor];
    }

    @Override
    public boolean isJustBack(int sensor, long timeMillis) {
        return justBack;
    }

    @Override
    public long stormAgeMillis(int sensor, long timeMillis) {
        return stormy && sensor < 4 ? timeMillis : -1;
    }

    @Override
    public boolean isStormLeaving(int sensor, long timeMillis) {
        return timeMillis >= 600_000;
    }

    private Score.OfKind docks() {
        return scorer.score().kinds().get("bike-dock");
    }

    @Test
    void spreadsEachQuerysWeightOverItsSensors() {
        values[3] = 0;
        scorer.add(exchange(first(1, Mode.RELIABLE), 0, rejected(0)));
        scorer.add(
                exchange(first(4, Mode.RELIABLE), 0, predicted(0), unchecked(1, 0.6), unchecked(2, 0.5), predicted(3)));
        assertThat(docks().errors().missedShare()).isCloseTo((1 + 0.25) / (1 + 0.75), within(1e-9));
        assertThat(docks().errors().falseShare()).isCloseTo(1 / 3.0, within(1e-9));
        assertThat(docks().unchecked().fraction()).isEqualTo(0.25);
    }

    @Test
    void judgesTheLabelsOfStormSensorsOnceTheFrontHasPassed() {
        stormy = true;
        Query listing = first(5, Mode.RELIABLE);
        scorer.add(exchange(listing, 30_000, rejected(0), rejected(1), rejected(2), rejected(3), rejected(4)));
        assertThat(docks().storm()).isEqualTo(Score.InStorm.NONE);

        scorer.add(exchange(
                listing, 130_000, rejected(0), unchecked(1, 0.3), unchecked(2, 0.6), predicted(3), rejected(4)));
        assertThat(docks().storm().rejected().fraction()).isEqualTo(0.25);
        assertThat(docks().storm().unchecked().fraction()).isEqualTo(0.5);
    }

    @Test
    void wantsTheNearestMatchesOfATopQuery() {
        values[1] = 0;
        scorer.add(exchange(first(9, Mode.TOP).withLimit(2), 0, predicted(0), predicted(5), predicted(2)));
        assertThat(docks().errors().missedShare()).isEqualTo(0.5);
        assertThat(docks().errors().falseShare()).isZero();
    }

    @Test
    void takesAnyMatchForAnyButCountsAShortAnswerAndTheDistance() {
        values[1] = 0;
        Query any = first(9, Mode.ANY).withLimit(2);
        scorer.add(exchange(any, 0, predicted(0), predicted(4)));
        assertThat(docks().errors().missedShare()).isZero();
        assertThat(scorer.score()
                        .kinds()
                        .get("bike-dock any")
                        .form()
                        .fartherMeters()
                        .fraction())
                .isCloseTo(111.2, within(0.1));
        scorer.add(exchange(any, 0, predicted(1)));
        assertThat(docks().errors().missedShare()).isEqualTo(0.25);
        assertThat(docks().errors().falseShare()).isCloseTo(1 / 3.0, within(1e-9));
    }

    @Test
    void judgesAGroupByWhetherAnyOfItsSensorsMatches() {
        SensorGroup group = new SensorGroup(null, 0.75f, 1, new Counts(0, 1, 0, 1), 0, 0, 0, 0);
        Answer answer = answer(true, predicted(0)).withExtras(Extras.NONE.withGroups(List.of(group)));
        for (int taken = 0; taken < 2; taken++) {
            values[taken] = 0;
            scorer.add(QueryRecord.of(request(0, first(2, Mode.GROUPS)), 0, answer, 10));
        }
        Score.OfKind groups = scorer.score().kinds().get("bike-dock groups");
        assertThat(groups.errors().falseShare()).isEqualTo(0.5);
        assertThat(groups.form().blockBrier().fraction()).isEqualTo((0.25 * 0.25 + 0.75 * 0.75) / 2);
    }

    @Test
    void creditsNothingToAFailedOrLateAnswer() {
        PlannedQuery request = request(0, first(1, Mode.RELIABLE));
        scorer.add(new QueryRecord(request, 0, 10, List.of(), true));
        scorer.add(QueryRecord.of(request, 0, answer(true, predicted(0)), 2001));
        assertThat(docks().errors().missedShare()).isEqualTo(1);
        assertThat(scorer.score().answered()).isEqualTo(new Share(0, 2));
    }

    @Test
    void leavesOutASensorWithNoValueAndASilentOneJustBackFromAGap() {
        values[0] = Double.NaN;
        contacts.add(new LoggedContact(0, 0, 1, 1, Double.NaN, false));
        justBack = true;
        scorer.add(exchange(first(3, Mode.RELIABLE), 100, predicted(0), rejected(1), predicted(2)));
        assertThat(docks().errors()).isEqualTo(new ErrorSums(1, 1, 0, 1, 0));
        justBack = false;
        scorer.add(exchange(first(3, Mode.RELIABLE), 100, predicted(0), rejected(1), predicted(2)));
        assertThat(docks().errors().missedMatches()).isEqualTo(0.5);
    }

    @Test
    void judgesACountByTheProbabilitiesOfScoredSensors() {
        Arrays.fill(values, 2, 11, Double.NaN);
        Query listing = Query.of("bike-dock", Area.EVERYWHERE, AT_LEAST_5, Mode.RELIABLE);
        scorer.add(exchange(listing, 0, unchecked(0, 0.75), unchecked(1, 0.25), unchecked(2, 0.5)));
        assertThat(docks().errors().listings().fraction()).isEqualTo(0.5);
    }

    @Test
    void judgesTheTotalOfACountAllowingAnyTruthForSensorsLeftOut() {
        Arrays.fill(values, 0, 4, 0);
        Arrays.fill(values, 8, 10, Double.NaN);
        PlannedQuery request = request(0, Query.of("bike-dock", Area.EVERYWHERE, AT_LEAST_5, Mode.COUNT));
        for (double total : new double[] {4, 6, 7, 1}) {
            scorer.add(QueryRecord.of(
                    request, 0, new Answer(new Counts(0, 5, 0, 5), total, new Rows(0), true, List.of(), null, 0), 10));
        }
        assertThat(docks().errors().totals()).isEqualTo(new Share((1 + 3) / 8.0, 4));
    }

    @Test
    void countsConfidentForecastsThatWereWrongButNoVerifiedEntry() {
        values[1] = 0;
        scorer.add(exchange(
                first(4, Mode.RELIABLE),
                0,
                unchecked(0, 0.002),
                unchecked(1, 0.004),
                unchecked(2, 0.02),
                verified(3, 1, 9, 0)));
        assertThat(docks().tail().part()).isEqualTo(1);
        assertThat(docks().tail().whole()).isCloseTo(0.006, within(1e-6));
    }

    @Test
    void timesAJumpInTopTooAndTakesUncheckedAsWrong() {
        Scorer timing = new Scorer(new Roster(new Street()), this, contacts, faults, 0);
        Query top = first(9, Mode.TOP).withLimit(1);
        timing.add(exchange(first(3, Mode.RELIABLE), 100_000, predicted(0), rejected(1), unchecked(2, 0.9)));
        timing.add(exchange(top, 150_000, predicted(0)));
        timing.add(exchange(first(3, Mode.RELIABLE), 200_000, predicted(0), predicted(1), predicted(2)));
        timing.add(exchange(top, 300_000, predicted(2)));
        timing.add(exchange(first(3, Mode.RELIABLE), 400_000, predicted(0), predicted(1), predicted(2)));
        timing.add(exchange(top, 500_000, predicted(2)));
        timing.add(exchange(top.withThresholds(1, 0.1), 550_000, unchecked(2, 0.9)));
        assertThat(timing.score().jumps())
                .extracting(JumpBook.Verdict::longestWrongS)
                .containsExactly(250.0, 90.01);
    }

    @Test
    void judgesAnUncheckedJumperByItsProbabilityOnlyOnceItHasBeenRead() {
        Scorer timing = new Scorer(new Roster(new Street()), this, contacts, faults, 0);
        Query query = first(3, Mode.RELIABLE);
        for (long at = 100_000; at <= 500_000; at += 100_000) {
            Answer answer = answer(true, predicted(0), unchecked(1, 0.8), unchecked(2, 0.4));
            answer.rows().setReading(1, 9, 1, at < 300_000 ? 9_999 : 250_000);
            answer.rows().setReading(2, 9, 1, 50_000);
            timing.add(QueryRecord.of(request(0, query), at, answer, at + 10));
        }
        assertThat(timing.score().jumps())
                .extracting(JumpBook.Verdict::longestWrongS)
                .containsExactly(190.01, 490.01);
        assertThat(timing.score().jumps())
                .extracting(JumpBook.Verdict::longestUnsureS)
                .containsExactly(490.01, 490.01);
    }

    @Override
    public List<Jump> jumps() {
        return List.of(new Jump(1, 10_000, 900_000, 0, 9, 0), new Jump(2, 10_000, 900_000, 0, 9, 0));
    }

    @Test
    void takesOneCalibrationCaseAMinuteAndNeedsAThousand() {
        for (int i = 0; i < 1998; i++) {
            scorer.add(exchange(first(1, Mode.RELIABLE), i * 30_000L, unchecked(0, 0.75)));
        }
        assertThat(docks().calibrationError(Score.Period.WHOLE_RUN)).isNaN();
        scorer.add(exchange(first(1, Mode.RELIABLE), 1998 * 30_000L, unchecked(0, 0.75)));
        assertThat(docks().calibrationError(Score.Period.WHOLE_RUN)).isEqualTo(0.25);
    }

    @Test
    void poolsTheAbsoluteErrorsOfSmallBins() {
        Calibration.Builder calibration = new Calibration.Builder();
        for (int i = 0; i < 500; i++) {
            calibration.add(0.25, false);
            calibration.add(0.75, true);
        }
        assertThat(calibration.build().error()).isEqualTo(0.25);
    }

    @Test
    void expectsVerificationOnlyOfRestedTrueMatchesOutsideFaults() {
        values[2] = 0;
        for (int i = 0; i < 10; i++) {
            contacts.add(new LoggedContact(i, 0, 3, i + 1, 9, true));
        }
        faults.add(new FaultLog.Entry("kill", "a", 5000, 6000));
        PlannedQuery request =
                new PlannedQuery(0, 0, first(9, Mode.TOP), PlannedQuery.Origin.VERIFICATION, true, false);
        for (long at : new long[] {1000, 5500}) {
            var answer = answer(true, verified(0, 1, 9, 0), unchecked(1, 0.9), unchecked(2, 0.9), unchecked(3, 0.9));
            scorer.add(QueryRecord.of(request, at, answer, at + 10));
        }
        assertThat(scorer.score().verified()).isEqualTo(new Share(1, 2));
    }
}
