package org.harbinger.lab.evidence;

import org.harbinger.api.Answer;

/**
 * One response as the server sent it, before any client demoted or corrected a row.
 *
 * @param receivedNanos the moment of {@code receivedMillis}, on the clock of the rows' {@code verifiedUntilNanos}
 */
public record Page(Answer answer, long askedMillis, long receivedMillis, long receivedNanos) {
    /** When the answer was sent. A server's word counts only as far as the lab's own clock allows. */
    public long sentMillis() {
        return Math.clamp(answer.sentAtMillis(), askedMillis, Math.max(askedMillis, receivedMillis));
    }

    /** How long after its arrival a verified row stays so; zero or less if it came too late. */
    public long verifiedForMillis(int row) {
        return Math.floorDiv(answer.rows().verifiedUntilNanos(row) - receivedNanos, 1_000_000);
    }
}
