package org.harbinger.lab.score;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.harbinger.lab.evidence.Street.*;

import java.util.Arrays;
import java.util.List;
import org.harbinger.api.Area;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.lab.evidence.Contact;
import org.harbinger.lab.evidence.Exchange;
import org.harbinger.lab.evidence.FaultLog;
import org.harbinger.lab.evidence.RecentContacts;
import org.harbinger.lab.evidence.Roster;
import org.harbinger.lab.evidence.Street;
import org.harbinger.lab.traffic.Request;
import org.junit.jupiter.api.Test;

class ScorerTest implements GroundTruth {
    private final double[] values = new double[11];
    private final RecentContacts contacts = new RecentContacts(11);
    private final FaultLog faults = new FaultLog();
    private final Scorer scorer = new Scorer(new Roster(new Street()), this, contacts, faults, 0);
    private boolean justBack;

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
        return -1;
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
    void wantsTheNearestMatchesOfATopQuery() {
        values[1] = 0;
        scorer.add(exchange(first(9, Mode.TOP).withLimit(2), 0, predicted(0), predicted(5), predicted(2)));
        assertThat(docks().errors().missedShare()).isEqualTo(0.5);
        assertThat(docks().errors().falseShare()).isZero();
    }

    @Test
    void creditsNothingToAFailedOrLateAnswer() {
        Request request = request(0, first(1, Mode.RELIABLE));
        scorer.add(new Exchange(request, 0, 10, List.of(), true));
        scorer.add(Exchange.of(request, 0, answer(true, predicted(0)), 2001));
        assertThat(docks().errors().missedShare()).isEqualTo(1);
        assertThat(scorer.score().answered()).isEqualTo(new Share(0, 2));
    }

    @Test
    void leavesOutASensorWithNoValueAndASilentOneJustBackFromAGap() {
        values[0] = Double.NaN;
        contacts.add(new Contact(0, 0, 1, 1, Double.NaN, false));
        justBack = true;
        scorer.add(exchange(first(3, Mode.RELIABLE), 100, predicted(0), rejected(1), predicted(2)));
        assertThat(docks().errors()).isEqualTo(new Errors(1, 1, 0, 1, 0, 0, 0));
        justBack = false;
        scorer.add(exchange(first(3, Mode.RELIABLE), 100, predicted(0), rejected(1), predicted(2)));
        assertThat(docks().errors().missedMatches()).isEqualTo(0.5);
    }

    @Test
    void judgesACountByTheProbabilitiesOfScoredSensors() {
        Arrays.fill(values, 2, 11, Double.NaN);
        Query listing = Query.of("bike-dock", Area.EVERYWHERE, AT_LEAST_5, Mode.RELIABLE);
        scorer.add(exchange(listing, 0, unchecked(0, 0.75), unchecked(1, 0.25), unchecked(2, 0.5)));
        assertThat(docks().countError()).isEqualTo(0.5);
    }

    @Test
    void takesOneCalibrationCaseAMinuteAndNeedsAThousand() {
        for (int i = 0; i < 1998; i++) {
            scorer.add(exchange(first(1, Mode.RELIABLE), i * 30_000L, unchecked(0, 0.75)));
        }
        assertThat(docks().calibrationError()).isZero();
        scorer.add(exchange(first(1, Mode.RELIABLE), 1998 * 30_000L, unchecked(0, 0.75)));
        assertThat(docks().calibrationError()).isEqualTo(0.25);
    }

    @Test
    void poolsTheAbsoluteErrorsOfSmallBins() {
        Calibration calibration = new Calibration();
        for (int i = 0; i < 500; i++) {
            calibration.add(0.25, false);
            calibration.add(0.75, true);
        }
        assertThat(calibration.error()).isEqualTo(0.25);
    }

    @Test
    void expectsVerificationOnlyOfRestedTrueMatchesOutsideFaults() {
        values[2] = 0;
        for (int i = 0; i < 10; i++) {
            contacts.add(new Contact(i, 0, 3, i + 1, 9, true));
        }
        faults.add(new FaultLog.Entry("kill", "a", 5000, 6000));
        Request request = new Request(0, 0, first(9, Mode.TOP), Request.Origin.VERIFICATION, true, false);
        for (long at : new long[] {1000, 5500}) {
            var answer = answer(true, verified(0, 1, 9, 0), unchecked(1, 0.9), unchecked(2, 0.9), unchecked(3, 0.9));
            scorer.add(Exchange.of(request, at, answer, at + 10));
        }
        assertThat(scorer.score().verified()).isEqualTo(new Share(1, 2));
    }
}
