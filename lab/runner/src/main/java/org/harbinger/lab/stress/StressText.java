package org.harbinger.lab.stress;

import java.util.Formatter;
import java.util.List;
import java.util.Locale;
import org.harbinger.lab.score.ErrorSums;
import org.harbinger.lab.score.Limit;
import org.harbinger.lab.score.Score;

/** The figures behind a {@link Stress} run's verdict, as text for people. */
final class StressText {
    private final Formatter out = new Formatter(new StringBuilder(), Locale.ROOT);

    void contacts(String title, List<Integer> byMinute) {
        out.format("%s by minute: %s%n", title, byMinute);
    }

    void count(String title, Tap.Count count) {
        out.format(
                "%s: %,d contacts with %,d of %,d sensors; by minute %s%n",
                title, count.contacts(), count.contacted(), count.sensors(), count.byMinute());
    }

    void slices(Score ours, Score poll) {
        out.format(
                "%n%-30s %9s %8s %8s %8s %8s %8s %8s%n",
                "Slice, in percent", "queries", "missed", "poll's", "false", "poll's", "listing", "poll's");
        ours.slices().forEach(slice -> errors(slice.title(), slice.errors(), poll.errorsOn(slice)));
        ours.kinds().forEach((kind, score) -> errors(kind + " in all", score.errors(), poll.errorsOf(kind)));
    }

    private void errors(String title, ErrorSums own, ErrorSums polled) {
        out.format(
                "%-30s %,9.0f %8.2f %8.2f %8.2f %8.2f",
                title,
                own.weight(),
                100 * own.missedShare(),
                100 * polled.missedShare(),
                100 * own.falseShare(),
                100 * polled.falseShare());
        if (own.listings().whole() > 0) {
            out.format(
                    " %8.2f %8.2f",
                    100 * own.listings().fraction(), 100 * polled.listings().fraction());
        }
        out.format("%n");
    }

    void verdict(List<Limit> targets, boolean passed) {
        out.format("%n%-72s %11s %11s%n", "Target", "measured", "at most");
        for (Limit target : targets) {
            out.format(
                    "%-72s %,11.3f %,11.3f  %s%n",
                    target.subject() + ": " + target.figure(),
                    target.value(),
                    target.allowed(),
                    target.met() ? "met" : target.judged() ? "MISSED" : "TOO FEW CASES");
        }
        out.format(
                "%s%n", passed ? "Every promise, gate and target holds." : "NOT every promise, gate and target holds.");
    }

    @Override
    public String toString() {
        return out.toString();
    }
}
