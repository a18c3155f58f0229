package org.harbinger.lab.compare;

import java.util.List;
import org.harbinger.lab.score.Errors;
import org.harbinger.lab.score.Gates;
import org.harbinger.lab.score.Limit;
import org.harbinger.lab.score.Score;

/**
 * The cost and quality of one run of one policy on one kind.
 *
 * @param setting of the policy's knob
 * @param contacts for each sensor-hour
 * @param strain the largest of the errors as a multiple of what the {@code quality} gate allows
 */
public record Point(
        double setting,
        double contacts,
        double missed,
        double falseClaims,
        double countError,
        double strain,
        boolean passes) {

    static Point of(double setting, double contacts, String kind, Score score, Score poll) {
        // A run too short to judge can still be tuned; the gates of the report then say that it has not passed.
        List<Limit> limits = Gates.quality(kind, score, poll);
        Errors errors = score.errorsOf(kind);
        return new Point(
                setting,
                contacts,
                errors.missedShare(),
                errors.falseShare(),
                errors.totals().fraction(),
                limits.stream().mapToDouble(Limit::strain).max().orElse(0),
                limits.stream().noneMatch(Limit::isOver));
    }
}
