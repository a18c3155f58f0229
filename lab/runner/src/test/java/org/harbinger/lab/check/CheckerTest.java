package org.harbinger.lab.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.harbinger.lab.evidence.Street.*;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.harbinger.api.Answer;
import org.harbinger.api.Area;
import org.harbinger.api.AskedSensor;
import org.harbinger.api.Counts;
import org.harbinger.api.Extras;
import org.harbinger.api.Kind;
import org.harbinger.api.Label;
import org.harbinger.api.LaterTime;
import org.harbinger.api.Mode;
import org.harbinger.api.OwnBounds;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.Reach;
import org.harbinger.api.Rows;
import org.harbinger.api.Sensor;
import org.harbinger.api.SensorGroup;
import org.harbinger.lab.evidence.FaultLog;
import org.harbinger.lab.evidence.Levels;
import org.harbinger.lab.evidence.LoggedContact;
import org.harbinger.lab.evidence.QueryRecord;
import org.harbinger.lab.evidence.ReadBack;
import org.harbinger.lab.evidence.ReceivedPage;
import org.harbinger.lab.evidence.RecentContacts;
import org.harbinger.lab.evidence.Roster;
import org.harbinger.lab.evidence.Street;
import org.harbinger.lab.evidence.Write;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Feeds each check evidence that keeps its promise, and evidence that breaks it. */
@Tag("fast")
class CheckerTest {
    private static final Query ONE = first(1, Mode.RELIABLE);
    private static final Query THREE = first(3, Mode.RELIABLE);

    private final Roster roster = new Roster(new Street());
    private final FaultLog faults = new FaultLog();
    private final Checker checker =
            new Checker(roster, new RecentContacts(11), faults, Kind.BUILT_IN, 0, SentUplinks.NONE);

    private void read(long timeMillis, long seq, double value) {
        checker.contact(new LoggedContact(timeMillis, 0, 0, seq, value, true));
    }

    private void assertKept() {
        assertThat(checker.promises().byName().values()).allMatch(verdict -> verdict.violations() == 0);
    }

    private static void assertBroken(Verdict verdict, String how) {
        assertThat(verdict.violations()).isEqualTo(1);
        assertThat(verdict.examples().getFirst()).contains(how);
    }

    @Nested
    class OfFreshness {
        @Test
        void acceptsAReadingJustInsideFiveSeconds() {
            read(1000, 1, 7);
            checker.exchange(exchange(ONE, 5980, verified(0, 1, 7, 6000)));
            assertKept();
            assertThat(checker.promises().freshness().checked()).isEqualTo(1);
        }

        @Test
        void catchesAnOldReading() {
            read(1000, 1, 7);
            checker.exchange(exchange(ONE, 6000, verified(0, 1, 7, 0)));
            assertBroken(checker.promises().freshness(), "5010 ms old when sent");
        }

        @Test
        void catchesAnEntryThatAClientWouldKeepTooLong() {
            read(1000, 1, 7);
            checker.exchange(exchange(ONE, 2000, verified(0, 1, 7, 6500)));
            assertBroken(checker.promises().freshness(), "5500 ms old");
        }

        @Test
        void catchesAReadingOutsideTheRange() {
            read(1000, 1, 4);
            checker.exchange(exchange(ONE, 2000, verified(0, 1, 4, 6000)));
            assertBroken(checker.promises().freshness(), "read 4.0");
        }

        @Test
        void holdsEachSensorToItsOwnBound() {
            Query own = Query.of("bike-dock", ONE.area(), Range.UNBOUNDED, Mode.RELIABLE)
                    .withOwnBounds(OwnBounds.atLeast(Levels.KEY));
            read(1000, 1, 1);
            checker.exchange(exchange(own, 2000, verified(0, 1, 1, 6000)));
            assertKept();
            read(3000, 2, 0);
            checker.exchange(exchange(own, 4000, verified(0, 2, 0, 8000)));
            assertBroken(checker.promises().freshness(), "read 0.0");
        }

        @Test
        void catchesAReadingThatWasNeverTaken() {
            checker.contact(new LoggedContact(1000, 0, 0, 1, Double.NaN, false));
            checker.exchange(exchange(ONE, 2000, verified(0, 1, 7, 6000)));
            assertBroken(checker.promises().freshness(), "not in the contact log");
        }

        @Test
        void reportsALateArrivalApart() {
            read(1000, 1, 7);
            ReceivedPage page =
                    new ReceivedPage(answer(true, verified(0, 1, 7, 6000)).sentAt(2000), 1990, 9000, 9_000_000_000L);
            checker.exchange(new QueryRecord(request(0, ONE), 1990, 9000, List.of(page), false));
            assertKept();
            assertThat(checker.promises().lateArrivals()).isEqualTo(1);
        }
    }

    @Nested
    class OfCompleteness {
        @Test
        void acceptsEachSensorOnce() {
            checker.exchange(exchange(THREE, 0, predicted(2), rejected(0), unchecked(1, 0.4)));
            assertKept();
            assertThat(checker.promises().completeness().checked()).isEqualTo(1);
        }

        @Test
        void catchesADroppedSensor() {
            checker.exchange(exchange(THREE, 0, predicted(0), predicted(2)));
            assertBroken(checker.promises().completeness(), "d1 is missing");
        }

        @Test
        void catchesASensorThatASearchByIdDropsOrCallsUnknown() {
            Query byId = Query.of("bike-dock", Area.EVERYWHERE, ONE.range(), Mode.RELIABLE)
                    .withSensors(Stream.of("d2", "d7", "d10")
                            .map(id -> AskedSensor.of(id, ONE.range()))
                            .toList());
            checker.exchange(exchange(byId, 0, predicted(2), predicted(7)));
            assertKept();
            checker.exchange(exchange(byId, 0, predicted(2)));
            assertBroken(checker.promises().completeness(), "d7 is missing");

            Answer unsure = answer(true, predicted(2))
                    .lacking(List.of(around(7)))
                    .withExtras(Extras.NONE.withUnknown(List.of("d7")));
            checker.exchange(QueryRecord.of(request(0, byId), 0, unsure, 10));
            assertThat(checker.promises().completeness().examples().getLast()).contains("d7 is registered");
        }

        @Test
        void catchesAGroupThatHasLostASensor() {
            for (int inGroup : new int[] {3, 2}) {
                assertKept();
                SensorGroup group = new SensorGroup(null, 0.9f, 1, new Counts(0, inGroup, 0, 0), 0, 0, 0, 0);
                Answer answer = new Answer(
                        new Counts(0, 3, 0, 0), 1, answer(true, predicted(0)).rows(), true, List.of(), null, 0);
                checker.exchange(QueryRecord.of(
                        request(0, first(3, Mode.GROUPS).withLimit(1)),
                        0,
                        answer.withExtras(Extras.NONE.withGroups(List.of(group))),
                        10));
            }
            assertBroken(checker.promises().completeness(), "counts 2 sensors");
        }

        @Test
        void acceptsAShortAnswerThatSaysSo() {
            checker.exchange(onlyTheFirst(List.of(new Area.Box(-180, -90, 180, 90))));
            assertKept();
            assertThat(checker.promises().completeness().checked()).isZero();
        }

        @Test
        void catchesASensorDroppedOutsideTheMissingAreas() {
            checker.exchange(onlyTheFirst(List.of(new Area.Box(100, 60, 101, 61))));
            assertBroken(checker.promises().completeness(), "d1 is missing");
        }

        @Test
        void letsARemovedSensorLingerOnlyInsideTheMissingAreas() {
            roster.record(new Write(Write.Action.REMOVE, 1, 0.001, 0, 0, -20, -10));
            checker.exchange(incomplete(List.of(around(1)), predicted(0), predicted(1), predicted(2)));
            assertKept();
            checker.exchange(incomplete(List.of(around(2)), predicted(0), predicted(1), predicted(2)));
            assertBroken(checker.promises().completeness(), "d1 is listed out of scope");
        }

        @Test
        void catchesASensorThatWasNeverInScopeInsideAMissingArea() {
            checker.exchange(incomplete(List.of(around(3)), predicted(0), predicted(1), predicted(2), predicted(3)));
            assertBroken(checker.promises().completeness(), "d3 is listed out of scope");
        }

        @Test
        void catchesAnIncompleteAnswerThatNamesNoArea() {
            checker.exchange(incomplete(List.of(), predicted(0), predicted(1), predicted(2)));
            assertBroken(checker.promises().completeness(), "names no missing area");
        }

        @Test
        void letsAnIncompleteCountLackOnlyWhatIsInsideTheMissingAreas() {
            for (int inScope : new int[] {2, 3, 1}) {
                assertKept();
                Answer answer =
                        new Answer(new Counts(0, inScope, 0, 0), 1, new Rows(0), false, List.of(around(1)), null, 0);
                checker.exchange(QueryRecord.of(request(0, first(3, Mode.COUNT)), 0, answer, 10));
            }
            assertBroken(checker.promises().completeness(), "in_scope is 1, not 2 to 3");
        }

        private static Area.Box around(int dock) {
            return new Area.Box(-1, 0.001 * dock - 0.0005, 1, 0.001 * dock + 0.0005);
        }

        private static QueryRecord onlyTheFirst(List<Area.Box> missing) {
            return incomplete(missing, predicted(0));
        }

        private static QueryRecord incomplete(List<Area.Box> missing, Row... listed) {
            Rows rows = answer(false, listed).rows();
            return QueryRecord.of(
                    request(0, THREE), 0, new Answer(rows.counts(), 1, rows, false, missing, null, 0), 10);
        }

        @Test
        void catchesASensorListedOnTwoPages() {
            List<ReceivedPage> pages = List.of(
                    new ReceivedPage(answer(true, predicted(0), predicted(1)), 0, 10, 0),
                    new ReceivedPage(answer(true, predicted(1), predicted(2)), 10, 20, 0));
            checker.exchange(new QueryRecord(request(0, THREE), 0, 20, pages, false));
            assertBroken(checker.promises().completeness(), "d1 is listed twice");
        }

        @Test
        void catchesANearestMatchFromOutsideTheArea() {
            checker.exchange(exchange(first(3, Mode.TOP), 0, predicted(3)));
            assertBroken(checker.promises().completeness(), "d3 is listed out of scope");
        }

        @Test
        void catchesAWrongTotal() {
            Answer answer = new Answer(new Counts(0, 1, 0, 1), 1, new Rows(0), true, List.of(), null, 0);
            checker.exchange(QueryRecord.of(request(0, first(3, Mode.COUNT)), 0, answer, 10));
            assertBroken(checker.promises().completeness(), "in_scope is 2");
        }

        @Test
        void letsAConcurrentWriteGoEitherWayButNotAnAcknowledgedOne() {
            Write put = new Write(Write.Action.PUT, 10, 0.0001, 0, 0, 100, Write.NEVER);
            roster.record(put);
            checker.exchange(exchange(ONE, 95, predicted(0)));
            checker.exchange(exchange(ONE, 95, predicted(0), predicted(10)));
            roster.record(put.acknowledgedAt(200));
            checker.exchange(exchange(ONE, 195, predicted(0)));
            assertKept();
            checker.exchange(exchange(ONE, 201, predicted(0)));
            assertBroken(checker.promises().completeness(), "d10 is missing");
        }

        @Test
        void requiresASensorThatMovesWithinTheArea() {
            roster.record(new Write(Write.Action.PUT, 0, 0.0002, 0, 1, 100, Write.NEVER));
            checker.exchange(exchange(ONE, 150));
            assertBroken(checker.promises().completeness(), "d0 is missing");
        }

        @Test
        void catchesARemovedSensor() {
            roster.record(new Write(Write.Action.REMOVE, 0, 0, 0, 0, 100, 110));
            checker.exchange(exchange(ONE, 150, predicted(0)));
            assertBroken(checker.promises().completeness(), "d0 is listed out of scope");
        }

        @Test
        void letsARestoreBringBackOnlyWhatWasRemovedBeforeItEnded() {
            roster.record(new Write(Write.Action.REMOVE, 0, 0, 0, 0, 100, 110));
            checker.restoreBegins();
            checker.restoreEnds(140);
            checker.exchange(exchange(ONE, 150, predicted(0)));
            assertKept();

            roster.record(new Write(Write.Action.PUT, 0, 0, 0, 0, 200, 210));
            roster.record(new Write(Write.Action.REMOVE, 0, 0, 0, 0, 220, 230));
            checker.exchange(exchange(ONE, 250, predicted(0)));
            assertBroken(checker.promises().completeness(), "d0 is listed out of scope");
        }
    }

    /** The dock read 7 after two hours, and the range is five or more. */
    @Nested
    class OfLabels {
        private static final long READ = 7_200_000;
        private static final Row SEVEN = showing(0, 1, 7);

        OfLabels() {
            read(READ, 1, 7);
        }

        private void answerAfter(int seconds, Query query, Row row) {
            checker.exchange(exchange(query, READ + 1000L * seconds, row));
        }

        private void assertLie(String how) {
            assertBroken(checker.promises().labels(), how);
        }

        @Test
        void acceptsSureLabelsUpToTheAgeLimit() {
            answerAfter(100, ONE.withMaxAgeSeconds(100), SEVEN.aged(100));
            answerAfter(3_600, ONE, SEVEN.aged(3_600));
            answerAfter(3_600, ONE, rejected(0));
            answerAfter(9_000, ONE, SEVEN.aged(9_000).as(Label.UNCHECKED, 0.99));
            assertKept();
            assertThat(checker.promises().labels().checked()).isEqualTo(4);
        }

        @Test
        void catchesAPredictedMatchUnderTheConfidence() {
            answerAfter(100, ONE, SEVEN.aged(100).as(Label.PREDICTED_MATCH, 0.89));
            assertLie("its probability does not allow");
        }

        /** Asks about ten minutes ahead, and gets an answer that is for so many seconds ahead. */
        private void answerFor(int seconds, Row row) {
            long askedMillis = READ + 1_000;
            checker.exchange(QueryRecord.of(
                    Street.request(0, ONE.withLater(LaterTime.in(Duration.ofMinutes(10)))),
                    askedMillis,
                    Street.answer(true, row).withForecastFor(OptionalLong.of(askedMillis + 1000L * seconds)),
                    askedMillis + 10));
        }

        @Test
        void letsAForecastForALaterTimeGoAgainstAFreshReading() {
            answerFor(600, SEVEN.aged(1).as(Label.UNCHECKED, 0.2));
            assertKept();
        }

        @Test
        void catchesAnAnswerForAnotherTime() {
            answerFor(0, SEVEN.aged(1));
            assertLie("is for");
        }

        @Test
        void catchesAVerifiedMatchForALaterTime() {
            answerFor(600, verified(0, 1, 7, READ + 5_000));
            assertLie("no reading can verify a later time");
        }

        @Test
        void catchesARejectionThatIsNotUnlikely() {
            answerAfter(100, ONE, rejected(0).as(Label.REJECTED, 0.11));
            assertLie("its probability does not allow");
        }

        @Test
        void catchesAPredictedMatchThatOwnsToBeingTooOld() {
            answerAfter(101, ONE.withMaxAgeSeconds(100), SEVEN.aged(101));
            assertLie("no evidence within max_age_s");
        }

        @Test
        void catchesARejectionPastTheKindsLimitThoughLaterProbesWereLost() {
            checker.contact(new LoggedContact(READ + 3_000_000, 0, 0, 2, Double.NaN, false));
            answerAfter(3_610, ONE, rejected(0));
            assertLie("past max_age_s");
        }

        @Test
        void catchesAnAgeThatIsTooYoung() {
            answerAfter(100, ONE, SEVEN.aged(90));
            assertLie("its last observation is 100000 ms old");
        }

        @Test
        void excusesAnAgeOnlyWhileClocksAreWrongOrIfTheyDatedItsReading() {
            checker.clocksWrong(READ + 90_000, READ + 110_000);
            read(READ + 100_000, 2, 8);
            answerAfter(100, ONE, SEVEN.aged(0));
            answerAfter(200, ONE, showing(0, 2, 8).aged(0));
            assertKept();
            answerAfter(200, ONE, SEVEN.aged(150));
            assertLie("its last observation is 200000 ms old");
        }

        @Test
        void catchesAnOldReadingUnderTheAgeOfALaterOne() {
            read(READ + 50_000, 2, 8);
            answerAfter(100, ONE, SEVEN.aged(50));
            assertLie("its last observation is 100000 ms old");
        }

        @Test
        void catchesAnAgeThatIsTooGreatUnlessAFaultExplainsIt() {
            faults.add(new FaultLog.Entry("suspend", "any", READ + 90_000, READ + 110_000));
            answerAfter(100, ONE, SEVEN.aged(300));
            assertKept();
            answerAfter(200, ONE, SEVEN.aged(300));
            assertLie("is only 200010 ms old");
        }

        @Test
        void catchesAForecastThatLeansAgainstAFreshReading() {
            answerAfter(4, ONE, SEVEN.aged(4).as(Label.UNCHECKED, 0.51));
            answerAfter(5, ONE, SEVEN.aged(5).as(Label.UNCHECKED, 0.4));
            assertKept();
            answerAfter(4, ONE, SEVEN.aged(4).as(Label.UNCHECKED, 0.4));
            assertLie("against its own reading");
        }

        @Test
        void catchesARejectionAgainstAReadingThatWasShownAMomentAgo() {
            answerAfter(1, ONE, SEVEN.aged(1));
            answerAfter(30, ONE, rejected(0));
            assertKept();
            answerAfter(10, ONE, rejected(0));
            assertLie("against a reading of 7.0");
        }

        @Test
        void takesTheOperatorsWordThatASensorIsOutOfService() {
            roster.record(new Write(Write.Action.PUT_OUT_OF_SERVICE, 0, 0, 0, 0, READ + 10, READ + 20));
            answerAfter(9_000, ONE, rejected(0).as(Label.REJECTED, 0));
            assertKept();
            answerAfter(100, ONE, SEVEN.aged(100));
            assertLie("out of service");
        }
    }

    @Nested
    class OfBudget {
        @Test
        void acceptsThirtyInEveryHour() {
            for (int i = 0; i < 100; i++) {
                read(i * 120_000L, i + 1, 7);
            }
            assertKept();
            assertThat(checker.promises().mostInAnyHour()).isEqualTo(30);
            assertThat(checker.promises().pressedSensors()).isEqualTo(1);
        }

        @Test
        void catchesAThirtyFirstOneMillisecondEarlyThoughNoneWasAnswered() {
            for (int i = 0; i <= 30; i++) {
                checker.contact(new LoggedContact(Math.min(i * 120_000L, 3_599_999), 0, 0, i + 1, Double.NaN, false));
            }
            assertBroken(checker.promises().budget(), "d0 had 31 contacts");
        }

        @Test
        void holdsASensorToItsDailyLimitInAnyDay() {
            Checker frugal = new Checker(
                    new Roster(new Street(2)), new RecentContacts(11), faults, Kind.BUILT_IN, 0, SentUplinks.NONE);
            long day = Duration.ofDays(1).toMillis();
            for (long millis : new long[] {0, day / 2, day, day + day / 2 - 1}) {
                frugal.contact(new LoggedContact(millis, 0, 0, millis + 1, Double.NaN, false));
            }
            assertBroken(frugal.promises().budget(), "d0 had 3 contacts in the day to " + (day + day / 2 - 1));
        }
    }

    @Nested
    class OfDurability {
        private static final Sensor SAVED = Sensor.of("d0", "bike-dock", "g0", 1, 2);

        @Test
        void acceptsWhatWasSaved() {
            checker.readBack(new ReadBack("d0", SAVED, SAVED, 1, 1));
            checker.readBack(new ReadBack("d1", null, null, 0, 0));
            assertKept();
            assertThat(checker.promises().durability().checked()).isEqualTo(3);
        }

        @Test
        void catchesAnyFieldThatDiffers() {
            List<Sensor> others = List.of(
                    new Sensor("d0", "bike-dock", "g0", 1, 2, "named", 0, 30, false),
                    new Sensor("d0", "bike-dock", "g0", 1, 2, "", 9, 30, false),
                    new Sensor("d0", "bike-dock", "g0", 1, 2, "", 0, 29, false),
                    new Sensor("d0", "bike-dock", "g0", 1, 2, "", 0, 30, true),
                    new Sensor("d0", "bike-dock", "g0", 1, 2, "", 0, 30, false, true, false, Map.of()),
                    SAVED.withReports(true),
                    SAVED.withHeartbeatSeconds(60),
                    SAVED.withReach(Reach.ON_WAKE),
                    SAVED.withReadsPerDay(5),
                    SAVED.withAttributes(Map.of("covered", "yes")));
            others.forEach(other -> checker.readBack(new ReadBack("d0", SAVED, other, 0, 0)));
            assertThat(checker.promises().durability().violations()).isEqualTo(others.size());
        }

        @Test
        void catchesALostRegistrationMoveRemovalAndModel() {
            checker.readBack(new ReadBack("d0", SAVED, null, 0, 0));
            checker.readBack(new ReadBack("d0", SAVED, Sensor.of("d0", "bike-dock", "g0", 1, 3), 0, 0));
            checker.readBack(new ReadBack("d0", null, SAVED, 0, 0));
            checker.readBack(new ReadBack("d0", SAVED, SAVED, 2, 1));
            assertThat(checker.promises().durability().violations()).isEqualTo(4);
        }
    }

    @Nested
    class OfMonotonic {
        OfMonotonic() {
            read(100, 1, 7);
            read(200, 2, 8);
            read(300, 3, 9);
        }

        @Test
        void catchesANumberThatGoesBack() {
            checker.exchange(exchange(ONE, 1000, showing(0, 2, 8)));
            checker.exchange(exchange(ONE, 2000, showing(0, 1, 7)));
            assertBroken(checker.promises().monotonic(), "from #2 back to #1");
        }

        @Test
        void holdsAnOverlappingRequestOnlyToWhatHadArrivedWhenItLeft() {
            checker.exchange(exchange(ONE, 1000, showing(0, 2, 8)));
            checker.exchange(exchange(ONE, 2000, showing(0, 3, 9)));
            checker.exchange(exchange(ONE, 2005, showing(0, 2, 8)));
            assertKept();
            checker.exchange(exchange(ONE, 2006, showing(0, 1, 7)));
            assertBroken(checker.promises().monotonic(), "from #2 back to #1");
        }

        @Test
        void keepsClientsApart() {
            checker.exchange(exchange(ONE, 1000, showing(0, 2, 8)));
            checker.exchange(QueryRecord.of(request(1, ONE), 2000, answer(true, showing(0, 1, 7)), 2010));
            assertKept();
        }

        @Test
        void catchesAValueUnderAnotherReadingsNumber() {
            checker.exchange(exchange(ONE, 1000, showing(0, 3, 7)));
            assertBroken(checker.promises().monotonic(), "the log has");
        }

        @Test
        void letsOnlyARestoreGiveATrueReadingANewNumber() {
            checker.exchange(exchange(ONE, 1000, showing(0, 1L << 30, 8)));
            assertBroken(checker.promises().monotonic(), "the log has null");
            checker.restoreBegins();
            checker.exchange(exchange(ONE, 2000, showing(0, 1L << 30, 8)));
            assertThat(checker.promises().monotonic().violations()).isEqualTo(1);
            checker.exchange(exchange(ONE, 3000, showing(0, 1L << 31, 6)));
            assertThat(checker.promises().monotonic().violations()).isEqualTo(2);
        }

        @Test
        void catchesANumberUsedAgainForALaterContact() {
            read(400, 2, 6);
            assertBroken(checker.promises().monotonic(), "got probe #2");
        }
    }
}
