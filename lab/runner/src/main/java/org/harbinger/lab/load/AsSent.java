package org.harbinger.lab.load;

import org.harbinger.api.Answer;
import org.harbinger.api.Rows;

/** Keeps an answer as its server sent it, which is what the checker judges. */
public final class AsSent {
    private AsSent() {}

    /** The client changes an answer's rows as it delivers them. */
    public static Answer copy(Answer answer) {
        Rows rows = new Rows(answer.rows().size());
        for (int row = 0; row < answer.rows().size(); row++) {
            rows.add(answer.rows(), row);
        }
        return withRows(answer, rows);
    }

    public static Answer withRows(Answer answer, Rows rows) {
        return new Answer(
                answer.counts(),
                answer.expectedMatches(),
                rows,
                answer.complete(),
                answer.missing(),
                answer.nextCursor(),
                answer.sentAtMillis());
    }
}
