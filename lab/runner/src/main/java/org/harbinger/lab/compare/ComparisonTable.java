package org.harbinger.lab.compare;

import com.google.errorprone.annotations.FormatMethod;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.harbinger.lab.score.Gates;

/** Policies' contacts and errors as a Markdown table that also lines up in a terminal. */
final class ComparisonTable {
    private static final int COLUMN_WIDTH = 13;
    private static final int FIRST_COLUMN_WIDTH = 27;

    private final List<String> kinds;
    private final StringBuilder text = new StringBuilder("Contacts a sensor-hour. * fails the quality gate.\n\n");

    private ComparisonTable(Standing any, String... lastColumns) {
        kinds = List.copyOf(any.curves().keySet());
        row("Policy", kind -> kind, lastColumns);
        String rule = "-".repeat(COLUMN_WIDTH - 1) + ":";
        row(
                "-".repeat(FIRST_COLUMN_WIDTH),
                _ -> rule,
                IntStream.range(0, lastColumns.length).mapToObj(_ -> rule).toArray(String[]::new));
    }

    /** {@code policies} starts with {@code poll} and ends with the product. */
    static String of(List<Standing> policies, Standing best, Gates gates, boolean promisesKept) {
        Standing product = policies.getLast();
        List<Standing> rows = new ArrayList<>(policies);
        rows.add(rows.size() - 1, best);
        ComparisonTable table = new ComparisonTable(product, "City", "Over ours");
        for (Standing policy : rows) {
            table.contacts(policy, format("%.2fx", Comparison.ratio(policy.contacts(), product.contacts())));
        }
        table.errors(policies.getFirst(), "", "");
        table.errors(product, "", "");
        table.text.append('\n');
        gates.describe()
                .lines()
                .forEach(line -> table.text.append("- ").append(line).append('\n'));
        if (!gates.allPass() || !promisesKept) {
            table.text.append("\nOur contacts do not count: a gate or a promise has not passed.\n");
        }
        return table.text.toString();
    }

    /** One baseline beside {@code poll}. */
    static String of(Standing poll, Standing baseline) {
        ComparisonTable table = new ComparisonTable(poll, "City");
        List<Standing> rows = poll.name().equals(baseline.name()) ? List.of(poll) : List.of(poll, baseline);
        rows.forEach(table::contacts);
        rows.forEach(policy -> table.errors(policy, ""));
        return table.text.toString();
    }

    private void contacts(Standing policy, String... more) {
        List<String> last = new ArrayList<>(List.of(marked(policy.contacts(), policy.passes())));
        last.addAll(List.of(more));
        row(
                policy.name(),
                kind -> marked(policy.on(kind).contacts(), policy.on(kind).passes()),
                last.toArray(String[]::new));
    }

    private void errors(Standing policy, String... blanks) {
        row(
                policy.name() + " missed/false %",
                kind -> format(
                        "%.2f / %.2f",
                        100 * policy.on(kind).missed(), 100 * policy.on(kind).falseClaims()),
                blanks);
    }

    private void row(String name, Function<String, String> byKind, String... lastCells) {
        String cells = Stream.concat(kinds.stream().map(byKind), Stream.of(lastCells))
                .map(cell -> " ".repeat(Math.max(0, COLUMN_WIDTH - cell.length())) + cell)
                .collect(Collectors.joining(" | "));
        text.append(format("| %-" + FIRST_COLUMN_WIDTH + "s | %s |\n", name, cells));
    }

    private static String marked(double contacts, boolean passes) {
        return format("%.2f%s", contacts, passes ? " " : "*");
    }

    @FormatMethod
    private static String format(String format, Object... values) {
        return String.format(Locale.ROOT, format, values);
    }
}
