package org.harbinger.lab.load;

import org.harbinger.api.Answer;
import org.harbinger.api.Counts;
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
        return with(answer, answer.counts(), rows).withExtras(answer.extras());
    }

    /** Without rows, and so without counts: a client refuses an answer that counts more rows than it has. */
    public static Answer emptied(Answer answer) {
        Rows none = new Rows(0);
        return with(answer, none.counts(), none);
    }

    private static Answer with(Answer answer, Counts counts, Rows rows) {
        return new Answer(
                        counts,
                        answer.expectedMatches(),
                        rows,
                        answer.complete(),
                        answer.missing(),
                        answer.nextCursor(),
                        answer.sentAtMillis())
                .withForecastFor(answer.forecastForMillis());
    }
}
