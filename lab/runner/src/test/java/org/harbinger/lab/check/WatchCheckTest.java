package org.harbinger.lab.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.harbinger.lab.evidence.Street.answer;
import static org.harbinger.lab.evidence.Street.exchange;
import static org.harbinger.lab.evidence.Street.rejected;
import static org.harbinger.lab.evidence.Street.showing;

import java.util.List;
import org.harbinger.api.Answer;
import org.harbinger.api.Kind;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.WatchEvent;
import org.harbinger.lab.evidence.FaultLog;
import org.harbinger.lab.evidence.LoggedContact;
import org.harbinger.lab.evidence.QueryRecord;
import org.harbinger.lab.evidence.ReceivedPage;
import org.harbinger.lab.evidence.RecentContacts;
import org.harbinger.lab.evidence.Roster;
import org.harbinger.lab.evidence.Street;
import org.harbinger.lab.evidence.WatchRecord;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A rejected row shows no reading, so only its time can tell whether a watch has passed on a reading. */
@Tag("fast")
class WatchCheckTest {
    private static final Query WATCHED = Street.first(1, Mode.RELIABLE);
    private static final Query ANY_VALUE = Query.of(WATCHED.kind(), WATCHED.area(), Range.atLeast(0), Mode.RELIABLE);
    private static final long SEQ = 2;
    private static final double TOO_FEW = 1;

    private final Answer rejection = answer(true, rejected(0));
    private final Checker checker = new Checker(
            new Roster(new Street()), new RecentContacts(11), new FaultLog(), Kind.BUILT_IN, 0, SentUplinks.NONE);

    @BeforeEach
    void startWatching() {
        watchSends(11_000, new WatchEvent.Snapshot(rejection));
    }

    @Test
    void acceptsARowThatIsSentAfterTheReading() {
        readingArrives(12_000);
        watchSendsTheRow(12_300);

        assertThat(findingsOnceTheReadingIsDue()).isEmpty();
    }

    @Test
    void catchesAWatchThatIgnoresAReading() {
        watchSendsTheRow(11_999);
        readingArrives(12_000);

        assertThat(findingsOnceTheReadingIsDue()).singleElement().asString().contains("d0 is still at #0");
    }

    /** The search looked as soon as it was asked. Only one that was asked after the watch's row shows that the row lacked the reading. */
    @ParameterizedTest
    @CsvSource({"9000, 0", "12400, 1"})
    void takesNoBoundFromTheEndOfASlowSearch(long askedMillis, int findings) {
        readingArrives(12_000);
        watchSendsTheRow(12_300);
        Answer old = answer(true, showing(0, SEQ - 1, TOO_FEW));
        Answer slow = new Answer(old.counts(), 0, old.rows(), true, List.of(), null, 14_000);
        checker.exchange(QueryRecord.of(Street.request(0, ANY_VALUE), askedMillis, slow, 14_000));

        assertThat(findingsOnceTheReadingIsDue())
                .filteredOn(each -> each.contains("d0 is still at #0"))
                .hasSize(findings);
    }

    @ParameterizedTest
    @CsvSource({"-1, 0", "0, 1", "1, 1"})
    void ordersAWatchAndASearchOfOneMillisecondExactly(long openedAfterNanos, int findings) {
        readingArrives(12_000);
        var search = exchange(ANY_VALUE, 15_000, showing(0, SEQ, TOO_FEW));
        checker.exchange(search);
        ReceivedPage page = search.pages().getFirst();
        long millis = page.receivedMillis();
        Answer outdated = answer(true, showing(0, SEQ - 1, TOO_FEW));

        for (WatchEvent event : List.of(
                new WatchEvent.Snapshot(outdated), new WatchEvent.Status(outdated.counts(), List.of(), millis))) {
            checker.watched(
                    new WatchRecord(1, WATCHED, millis, page.receivedNanos() + openedAfterNanos, event, millis + 5));
        }

        assertThat(checker.promises().completeness().examples())
                .filteredOn(each -> each.contains("d0 is still at #1"))
                .hasSize(findings);
    }

    private void readingArrives(long timeMillis) {
        checker.contact(new LoggedContact(timeMillis, 0, 0, SEQ, TOO_FEW, true));
    }

    private void watchSendsTheRow(long timeMillis) {
        watchSends(timeMillis, new WatchEvent.Change(rejection.rows(), List.of()));
    }

    private void watchSends(long timeMillis, WatchEvent event) {
        checker.watched(new WatchRecord(0, WATCHED, 10_900, 0, event, timeMillis));
    }

    private List<String> findingsOnceTheReadingIsDue() {
        checker.exchange(exchange(ANY_VALUE, 15_000, showing(0, SEQ, TOO_FEW)));
        watchSends(17_500, new WatchEvent.Status(rejection.counts(), List.of(), 17_500));
        return checker.promises().completeness().examples();
    }
}
