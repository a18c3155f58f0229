package org.harbinger.lab.evidence;

import java.util.List;
import java.util.function.UnaryOperator;
import org.harbinger.api.Answer;

/**
 * A request and all that came back for it.
 *
 * @param plannedMillis when the request was due to leave
 * @param endedMillis when its last page arrived, or when it failed
 * @param failed whether some page never came; the earlier ones are kept
 */
public record QueryRecord(
        PlannedQuery request, long plannedMillis, long endedMillis, List<ReceivedPage> pages, boolean failed) {
    /** A first page that takes this much longer than its {@code wait_ms} is late, and claims nothing. */
    public static final long LATE_MILLIS = 1000;

    /** A one-page exchange for a harness with a single clock, whose nanoseconds are its milliseconds times 10^6. */
    public static QueryRecord of(PlannedQuery request, long askedMillis, Answer answer, long answeredMillis) {
        ReceivedPage page = new ReceivedPage(
                answer.sentAt(answeredMillis), askedMillis, answeredMillis, answeredMillis * 1_000_000);
        return new QueryRecord(request, askedMillis, answeredMillis, List.of(page), false);
    }

    public QueryRecord withPages(UnaryOperator<ReceivedPage> change) {
        return new QueryRecord(
                request, plannedMillis, endedMillis, pages.stream().map(change).toList(), failed);
    }

    /** When the request really left; for one that got no answer, when it was due to. */
    public long askedMillis() {
        return pages.isEmpty() ? plannedMillis : pages.getFirst().askedMillis();
    }

    /** Whether every page came, the first in time. */
    public boolean isAnswered() {
        return !failed
                && pages.getFirst().receivedMillis() - plannedMillis
                        <= request.query().waitMillis() + LATE_MILLIS;
    }

    /** Whether every page came and called itself complete. */
    public boolean isWhole() {
        return !failed && pages.stream().allMatch(page -> page.answer().complete());
    }
}
