package org.harbinger.lab.compare;

import org.harbinger.lab.score.Gates;
import org.harbinger.lab.score.Score;

/**
 * The cost and quality of one run of one policy on one kind.
 *
 * @param setting of the policy's knob
 * @param contacts for each sensor-hour
 * @param strain the largest of the three errors as a multiple of what the {@code quality} gate allows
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
        Score.OfKind own = score.kinds().get(kind);
        Score.OfKind reference = poll.kinds().get(kind);
        if (own == null || reference == null) {
            // Nobody asked about this kind, so no answer can be wrong.
            return new Point(setting, contacts, 0, 0, 0, 0, reference == null);
        }
        double missed = own.errors().missedShare();
        double falseClaims = own.errors().falseShare();
        double labelStrain = Math.max(
                missed / Gates.qualityAllowance(reference.errors().missedShare()),
                falseClaims / Gates.qualityAllowance(reference.errors().falseShare()));
        double strain = Math.max(labelStrain, own.countError() / Gates.qualityAllowance(reference.countError()));
        boolean passes = Gates.quality(kind, score, poll).isEmpty();
        return new Point(setting, contacts, missed, falseClaims, own.countError(), strain, passes);
    }
}
