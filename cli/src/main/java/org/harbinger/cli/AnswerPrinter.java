package org.harbinger.cli;

import java.io.PrintStream;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.harbinger.api.Answer;
import org.harbinger.api.Counts;
import org.harbinger.api.Label;
import org.harbinger.api.Mode;
import org.harbinger.api.Probabilities;
import org.harbinger.api.Query;
import org.harbinger.api.Rows;
import org.harbinger.api.SensorGroup;
import org.harbinger.api.WireNames;

/** Prints a search's pages as one table and its totals. A long one takes seconds, so a match is judged as its line is written. */
record AnswerPrinter(Query query, LongSupplier nanoTime, PrintStream out) {
    void print(List<Answer> pages) {
        if (query.mode() == Mode.GROUPS) {
            printGroups(pages.getFirst());
            printTotals(
                    pages.getFirst(),
                    pages.getFirst().demoteExpired(query, nanoTime.getAsLong()).counts());
            return;
        }
        Rows rows = new Rows(0);
        pages.forEach(page -> rows.addAll(page.rows()));
        Table table = new Table(
                "id",
                query.area().measuresAlong() ? "along_m" : "distance_m",
                "label",
                "probability",
                "last value",
                "age_s");
        List<Integer> candidates = IntStream.range(0, rows.size())
                .filter(row -> rows.label(row) != Label.REJECTED)
                .boxed()
                .sorted(Comparator.comparingDouble(rows::distanceMeters))
                .toList();
        candidates.forEach(row -> table.add(
                rows.id(row),
                Double.isNaN(rows.distanceMeters(row)) ? "" : Math.round(rows.distanceMeters(row)),
                rows.label(row) == Label.VERIFIED_MATCH
                        ? new Table.Late(
                                WireNames.of(Label.PREDICTED_MATCH).length(),
                                () -> labelNow(rows, row, pages.getFirst().kindMaxAgeSeconds()))
                        : label(rows, row),
                chance(rows.probability(row)),
                rows.hasReading(row) ? rows.value(row) : "",
                rows.ageSeconds(row) == Rows.NO_AGE ? "" : rows.ageSeconds(row)));
        if (!candidates.isEmpty()) {
            table.print(out);
        }
        Answer first = pages.getFirst();
        Counts counts = query.mode() == Mode.COUNT
                ? first.demoteExpired(query, nanoTime.getAsLong()).counts()
                : rows.counts();
        printTotals(first, counts);
        Float enough = first.extras().probability();
        if (enough != null) {
            out.println("The chance of at least " + query.atLeast() + " is "
                    + (enough.isNaN() ? "unknown" : chance(enough)));
        }
    }

    private static String chance(float probability) {
        return Float.isNaN(probability)
                ? ""
                : String.format(Locale.ROOT, "%.4f", Probabilities.tenThousandths(probability) / 1e4);
    }

    private void printGroups(Answer answer) {
        Table table = new Table(
                "key",
                query.area().measuresAlong() ? "along_m" : "distance_m",
                "probability",
                "expected",
                "sensors",
                "best");
        for (SensorGroup group : answer.extras().groups()) {
            table.add(
                    Objects.requireNonNullElse(group.key(), "(none)"),
                    Double.isNaN(group.distanceMeters()) ? "" : Math.round(group.distanceMeters()),
                    chance(group.probability()),
                    String.format(Locale.ROOT, "%.1f", group.expectedMatches()),
                    group.counts().inScope(),
                    answer.rows().id(group.best()));
        }
        if (!answer.extras().groups().isEmpty()) {
            table.print(out);
        }
    }

    private void printTotals(Answer first, Counts counts) {
        out.printf(
                Locale.ROOT,
                "%d %s: %d verified, %d predicted, %d unchecked, %d rejected; about %.1f match%s%n",
                first.counts().inScope(),
                query.mode().isRanked() ? "listed" : "in scope",
                counts.verifiedMatch(),
                counts.predictedMatch(),
                counts.unchecked(),
                counts.rejected(),
                first.expectedMatches(),
                first.forecastForMillis().isPresent()
                        ? " at "
                                + Instant.ofEpochSecond(
                                        first.forecastForMillis().getAsLong() / 1000)
                        : "");
    }

    private String labelNow(Rows rows, int row, int kindMaxAgeSeconds) {
        rows.demoteIfExpired(row, query, kindMaxAgeSeconds, nanoTime.getAsLong());
        return label(rows, row);
    }

    private static String label(Rows rows, int row) {
        return WireNames.of(rows.label(row))
                + (rows.label(row) == Label.UNCHECKED ? " (" + WireNames.of(rows.reason(row)) + ")" : "");
    }
}
