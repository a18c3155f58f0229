package org.harbinger.lab.stress;

import java.util.Formatter;
import java.util.List;
import java.util.Locale;
import org.harbinger.lab.score.Errors;
import org.harbinger.lab.score.Gates;
import org.harbinger.lab.score.Score;
import org.harbinger.lab.score.Slice;

/** The figures behind a {@link Stress} run's verdict, as text for people. */
final class Findings {
    private final Formatter out = new Formatter(new StringBuilder(), Locale.ROOT);

    void contacts(List<Integer> byMinute) {
        out.format("Contacts by minute: %s%n", byMinute);
    }

    void count(String title, Tap.Count count) {
        out.format(
                "%s: %,d contacts with %,d of %,d sensors; by minute %s%n",
                title, count.contacts(), count.contacted(), count.sensors(), count.byMinute());
    }

    void slices(Score ours, Score poll) {
        out.format(
                "%n%-30s %9s %8s %8s %8s %8s%n", "Slice, in percent", "queries", "missed", "poll's", "false", "poll's");
        for (Slice slice : ours.slices()) {
            Errors own = slice.errors();
            Errors polled = Gates.counterpart(slice, poll);
            out.format(
                    "%-30s %,9.0f %8.2f %8.2f %8.2f %8.2f%n",
                    slice.title(),
                    own.weight(),
                    100 * own.missedShare(),
                    100 * polled.missedShare(),
                    100 * own.falseShare(),
                    100 * polled.falseShare());
        }
    }

    void verdict(Gates gates, List<Target> targets, boolean passed) {
        out.format("%n");
        gates.failures()
                .forEach((gate, why) ->
                        out.format("Gate %s: %s%n", gate, why.isEmpty() ? "passed" : String.join("; ", why)));
        out.format("%n%-52s %11s %11s%n", "Target", "measured", "at most");
        for (Target target : targets) {
            out.format(
                    "%-52s %,11.3f %,11.3f  %s%n",
                    target.event() + ": " + target.name(),
                    target.value(),
                    target.most(),
                    target.met() ? "met" : "MISSED");
        }
        out.format(
                "%s%n", passed ? "Every promise, gate and target holds." : "NOT every promise, gate and target holds.");
    }

    @Override
    public String toString() {
        return out.toString();
    }
}
