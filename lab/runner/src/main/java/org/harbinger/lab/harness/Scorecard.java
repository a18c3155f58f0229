package org.harbinger.lab.harness;

import java.util.Comparator;
import java.util.Formatter;
import java.util.Locale;
import java.util.Map;
import org.harbinger.lab.score.Errors;
import org.harbinger.lab.score.Gates;
import org.harbinger.lab.score.Score;
import org.harbinger.lab.score.Slice;

/** A result as text: contacts by kind and purpose, errors in percent beside a poller's, and every gate. */
public final class Scorecard {
    private final Formatter out = new Formatter(new StringBuilder(), Locale.ROOT);
    private final Result ours;
    private final Score poll;

    private Scorecard(Result ours, Score poll) {
        this.ours = ours;
        this.poll = poll;
    }

    public static String of(Result ours, Score poll, boolean byHour) {
        Scorecard card = new Scorecard(ours, poll);
        ours.costs().forEach((kind, cost) -> {
            card.writeCost(kind, cost);
            card.writeQuality(kind, byHour);
        });
        card.out.format(
                "all: %.3f contacts a sensor-hour, unchecked %.2f, verified %.1f%n",
                ours.perSensorHour(),
                100 * ours.score().unchecked().fraction(),
                100 * ours.score().verified().fraction());
        Gates.of(ours.score(), poll)
                .failures()
                .forEach((gate, failures) -> card.out.format("%s: %s%n", gate, failures.isEmpty() ? "pass" : failures));
        return card.out.toString();
    }

    private void writeCost(String kind, Result.Cost cost) {
        out.format("%s: %.3f contacts a sensor-hour (", kind, cost.perSensorHour());
        cost.byPurpose().entrySet().stream()
                .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
                .forEach(entry -> out.format("%s %.3f, ", entry.getKey(), entry.getValue() / cost.sensorHours()));
        out.format(
                "most %d, read again within 5 s %d); %.1f%% of queries that may wait do, for %.0f ms%n",
                cost.contacts().mostInAnyHour(),
                cost.contacts().rereadWithin5s(),
                100.0 * (double) cost.waited() / (double) Math.max(1, cost.mayWait()),
                cost.meanWaitMillis());
    }

    private void writeQuality(String kind, boolean byHour) {
        Score.OfKind own = ours.score().kinds().get(kind);
        Score.OfKind reference = poll.kinds().get(kind);
        if (own == null || reference == null) {
            return;
        }
        writeErrors("whole run", own.errors(), reference.errors());
        out.format(
                " count %.2f/%.2f unchecked %.2f calibration %.3f storm calibration %.3f tails %.2f%n",
                100 * own.errors().listings().fraction(),
                100 * reference.errors().listings().fraction(),
                100 * own.unchecked().fraction(),
                own.calibrationError(Score.Period.WHOLE_RUN),
                own.calibrationError(Score.Period.STORM),
                own.tail().fraction());
        for (Slice slice : ours.score().slices()) {
            boolean hourly = slice.part() == Slice.Part.HOUR;
            if (slice.kind().equals(kind) && (byHour || !hourly)) {
                writeErrors(slice.part() + (hourly ? " " + slice.hour() : ""), slice.errors(), poll.errorsOn(slice));
                out.format("%n");
            }
        }
    }

    private void writeErrors(String name, Errors own, Errors reference) {
        out.format(
                "  %-13s missed %.2f/%.2f false %.2f/%.2f",
                name,
                100 * own.missedShare(),
                100 * reference.missedShare(),
                100 * own.falseShare(),
                100 * reference.falseShare());
    }
}
