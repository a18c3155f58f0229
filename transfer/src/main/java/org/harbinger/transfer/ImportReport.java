package org.harbinger.transfer;

import de.siegmar.fastcsv.writer.CsvWriter;
import java.io.Writer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.harbinger.api.Refusal;
import org.harbinger.wire.BulkReport;

/** What became of a file's rows: totals, refusals grouped by cause for people, and each refusal as CSV. One thread. */
public final class ImportReport {
    private static final int MAX_CAUSES = 1000;
    private static final int CAUSES_SHOWN = 10;
    private static final int EXAMPLES_SHOWN = 3;

    private record Example(long line, String id, String found) {
        String describe() {
            return "line " + line + (id.isEmpty() ? "" : ", id " + CellText.printable(id, 64))
                    + (found.isEmpty() || found.equals(id) ? "" : ": " + CellText.printable(found, 60));
        }
    }

    private static final class Cause {
        long rows;
        final List<Example> earliest = new ArrayList<>();
    }

    private final CsvWriter fullList;
    private final Map<String, Cause> causes = new LinkedHashMap<>();
    private final List<String> notes = new ArrayList<>();
    private long created;
    private long updated;
    private long unchanged;
    private long refused;

    /** The caller closes {@code fullList}. */
    public ImportReport(Writer fullList) {
        this.fullList = CsvWriter.builder().bufferSize(0).build(fullList);
        this.fullList.writeRecord("line", "id", "cause", "found");
    }

    public long accepted() {
        return created + updated + unchanged;
    }

    public long refused() {
        return refused;
    }

    /** Takes in the cluster's verdict on a batch, whose rows came from {@code lines}. */
    void add(BulkReport batch, long[] lines) {
        created += batch.created();
        updated += batch.updated();
        unchanged += batch.unchanged();
        for (BulkReport.RefusedLine row : batch.refused()) {
            refuse(lines[row.line() - 1], Objects.requireNonNullElse(row.id(), ""), row.detail(), "");
        }
    }

    void note(String format, Object first, Object... rest) {
        notes.add(String.format(
                Locale.ROOT,
                format,
                Stream.concat(Stream.of(first), Stream.of(rest)).toArray()));
    }

    void refuse(Row row, Refusal why) {
        String found = row.cells().entrySet().stream()
                .filter(cell -> cell.getKey().key().equals(why.parameter()))
                .map(Map.Entry::getValue)
                .collect(Collectors.joining());
        refuse(row.line(), row.text(Column.ID), String.valueOf(why.getMessage()), found);
    }

    /** Rows are grouped by {@code cause}, so what is particular to one goes in {@code found}. */
    void refuse(long line, String id, String cause, String found) {
        refused++;
        fullList.writeRecord(Long.toString(line), CellText.guard(id), CellText.guard(cause), CellText.guard(found));
        String key = causes.size() < MAX_CAUSES || causes.containsKey(cause) ? cause : "other causes";
        Cause group = causes.computeIfAbsent(key, _ -> new Cause());
        group.rows++;
        group.earliest.add(new Example(line, id, found));
        group.earliest.sort(Comparator.comparingLong(Example::line));
        if (group.earliest.size() > EXAMPLES_SHOWN) {
            group.earliest.removeLast();
        }
    }

    /** About a screenful at most, however many rows were refused. */
    public String summary() {
        StringBuilder out = new StringBuilder();
        notes.forEach(note -> out.append(note).append('\n'));
        causes.entrySet().stream()
                .sorted(Comparator.comparingLong(cause -> -cause.getValue().rows))
                .limit(CAUSES_SHOWN)
                .forEach(cause -> {
                    out.append(String.format(
                            Locale.ROOT,
                            "%,d refused: %s\n",
                            cause.getValue().rows,
                            CellText.printable(cause.getKey(), 200)));
                    cause.getValue()
                            .earliest
                            .forEach(row ->
                                    out.append("    ").append(row.describe()).append('\n'));
                });
        if (causes.size() > CAUSES_SHOWN) {
            out.append("There are more causes in the full list.\n");
        }
        return out.toString();
    }

    /** The counts of a sensor import, as a sentence. */
    String totals() {
        return String.format(
                Locale.ROOT,
                "%,d created, %,d updated, %,d unchanged, %,d refused.",
                created,
                updated,
                unchanged,
                refused);
    }
}
