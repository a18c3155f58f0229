package org.harbinger.lab.compare;

import java.util.List;
import org.harbinger.lab.score.ErrorSums;
import org.harbinger.lab.score.Limit;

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

    /** A run too short to judge can still be tuned; the gates of the report then say that it has not passed. */
    static Point of(double setting, double contacts, ErrorSums errors, List<Limit> limits) {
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
