package org.harbinger.lab.evidence;

import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.harbinger.api.Answer;
import org.harbinger.api.Rows;

/**
 * One response as the server sent it, before any client demoted or corrected a row.
 *
 * @param receivedNanos the moment of {@code receivedMillis}, on the clock of the rows' {@code verifiedUntilNanos}
 */
public record ReceivedPage(Answer answer, long askedMillis, long receivedMillis, long receivedNanos) {
    /** When the answer was sent. A server's timestamp counts only as far as the lab's own clock allows. */
    public long sentMillis() {
        return Math.clamp(answer.sentAtMillis(), askedMillis, Math.max(askedMillis, receivedMillis));
    }

    /** This page with only the rows that {@code keep} accepts, and its totals as they were. */
    public ReceivedPage withRows(IntPredicate keep) {
        Rows kept = new Rows(0);
        IntStream.range(0, answer.rows().size()).filter(keep).forEach(row -> kept.add(answer.rows(), row));
        return new ReceivedPage(
                new Answer(
                                answer.counts(),
                                answer.expectedMatches(),
                                kept,
                                answer.complete(),
                                answer.missing(),
                                answer.nextCursor(),
                                answer.sentAtMillis())
                        .withForecastFor(answer.forecastForMillis()),
                askedMillis,
                receivedMillis,
                receivedNanos);
    }

    /** How long after its arrival a verified row stays so; zero or less if it came too late. */
    public long verifiedForMillis(int row) {
        return Math.floorDiv(answer.rows().verifiedUntilNanos(row) - receivedNanos, 1_000_000);
    }
}
