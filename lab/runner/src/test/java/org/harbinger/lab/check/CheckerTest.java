package org.harbinger.lab.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.harbinger.lab.evidence.Street.*;

import java.util.List;
import org.harbinger.api.Answer;
import org.harbinger.api.Area;
import org.harbinger.api.Counts;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.Rows;
import org.harbinger.api.Sensor;
import org.harbinger.lab.evidence.LoggedContact;
import org.harbinger.lab.evidence.QueryRecord;
import org.harbinger.lab.evidence.ReadBack;
import org.harbinger.lab.evidence.ReceivedPage;
import org.harbinger.lab.evidence.RecentContacts;
import org.harbinger.lab.evidence.Roster;
import org.harbinger.lab.evidence.Street;
import org.harbinger.lab.evidence.Write;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;

/** Feeds each check evidence that keeps its promise, and evidence that breaks it. */
class CheckerTest {
    private static final Query ONE = first(1, Mode.RELIABLE);
    private static final Query THREE = first(3, Mode.RELIABLE);

    private final Roster roster = new Roster(new Street());
    private final Checker checker = new Checker(roster, new RecentContacts(11), 0);

    private void read(long timeMillis, long seq, double value) {
        checker.contact(new LoggedContact(timeMillis, 0, 0, seq, value, true));
    }

    private void contact(long timeMillis, long seq, LoggedContact.Sort sort) {
        checker.contact(new LoggedContact(timeMillis, 0, 0, seq, 7, sort != LoggedContact.Sort.UNHEARD_PROBE, sort));
    }

    @Nested
    class OfReports {
        @Test
        void acceptsRepeatsAndAnArmThatOutlivesALostProbe() {
            contact(1000, 1, LoggedContact.Sort.PROBE);
            contact(2000, 2, LoggedContact.Sort.REPORT);
            contact(3000, 2, LoggedContact.Sort.REPORT);
            contact(4000, 65, LoggedContact.Sort.UNHEARD_PROBE);
            contact(5000, 3, LoggedContact.Sort.REPORT);
            checker.exchange(exchange(ONE, 6000, Street.showing(0, 3, 7)));
            assertKept();
        }

        @Test
        void catchesAProbeNumberedAmongReports() {
            contact(1000, 1, LoggedContact.Sort.PROBE);
            contact(2000, 2, LoggedContact.Sort.REPORT);
            contact(3000, 2, LoggedContact.Sort.PROBE);
            assertBroken(checker.promises().monotonic(), "got probe #2");
        }

        @Test
        void catchesAnEntryVerifiedByAReport() {
            contact(1000, 2, LoggedContact.Sort.REPORT);
            checker.exchange(exchange(ONE, 2000, verified(0, 2, 7, 0)));
            assertBroken(checker.promises().freshness(), "rests on a report");
        }

        @Test
        void countsRepeatsTowardTheBudget() {
            for (int i = 0; i < 31; i++) {
                contact(i, 2, LoggedContact.Sort.REPORT);
            }
            assertBroken(checker.promises().budget(), "31 contacts");
        }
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

        private static QueryRecord onlyTheFirst(List<Area.Box> missing) {
            Rows rows = answer(false, predicted(0)).rows();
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
        void catchesANumberUsedAgainForALaterContact() {
            read(400, 2, 6);
            assertBroken(checker.promises().monotonic(), "got probe #2");
        }
    }
}
