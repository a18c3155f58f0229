package org.harbinger.server.routes;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.harbinger.api.Refusal;
import org.harbinger.index.directory.Registry;
import org.harbinger.server.http.Request;
import org.harbinger.wire.BulkReport;
import org.harbinger.wire.Fields;
import org.jspecify.annotations.Nullable;

/** The rows of a JSON Lines body that could be read, and the lines that could not. Blank lines are skipped. */
record JsonLines<T>(List<Row<T>> rows, List<BulkReport.RefusedLine> refused) {
    static final int MAX_BYTES = 64 << 20;
    static final int MAX_ROWS = 500_000;

    record Row<T>(int line, String id, T value) {}

    static <T> JsonLines<T> parse(byte[] body, Function<Fields, T> reader) {
        JsonLines<T> parsed = new JsonLines<>(new ArrayList<>(), new ArrayList<>());
        int start = 0;
        for (int line = 1; start < body.length; line++) {
            int end = start;
            boolean blank = true;
            for (; end < body.length && body[end] != '\n'; end++) {
                blank &= body[end] == ' ' || body[end] == '\t' || body[end] == '\r';
            }
            if (!blank) {
                parsed.read(line, body, start, end, reader);
            }
            start = end + 1;
        }
        return parsed;
    }

    private void read(int line, byte[] body, int start, int end, Function<Fields, T> reader) {
        if (rows.size() + refused.size() == MAX_ROWS) {
            throw new Refusal(Refusal.Code.TOO_LARGE, "body", "body must hold at most " + MAX_ROWS + " rows");
        }
        String id = null;
        try {
            Fields fields = Fields.parse(body, start, end);
            id = fields.id("id");
            rows.add(new Row<>(line, id, reader.apply(fields)));
        } catch (Refusal refusal) {
            refuse(line, id, refusal);
        }
    }

    private void refuse(int line, @Nullable String id, Refusal why) {
        refused.add(new BulkReport.RefusedLine(line, id, why.parameter(), String.valueOf(why.getMessage())));
    }

    /** Hands the rows to {@code write} in batches, one after another, and reports on every line. Call it once. */
    BulkReport writeTo(Request request, Function<List<T>, CompletableFuture<Registry.BulkResult>> write) {
        // Rows with one id stay together and in order, so that the registry sees when they contradict each other.
        if (rows.size() > Registry.MAX_BATCH) {
            rows.sort(Comparator.comparing(Row::id));
        }
        int created = 0;
        int updated = 0;
        int unchanged = 0;
        for (int from = 0; from < rows.size(); ) {
            List<Row<T>> batch = rows.subList(from, endOfBatch(from));
            Registry.BulkResult result = request.write(
                    () -> write.apply(batch.stream().map(Row::value).toList()));
            created += result.created();
            updated += result.updated();
            unchanged += result.unchanged();
            for (Registry.RefusedRow turnedDown : result.refused()) {
                Row<T> row = batch.get(turnedDown.index());
                refuse(row.line(), row.id(), turnedDown.refusal());
            }
            from += batch.size();
        }
        refused.sort(Comparator.comparingInt(BulkReport.RefusedLine::line));
        return new BulkReport(created, updated, unchanged, refused);
    }

    private int endOfBatch(int from) {
        int full = Math.min(from + Registry.MAX_BATCH, rows.size());
        int end = full;
        while (end > from
                && end < rows.size()
                && rows.get(end).id().equals(rows.get(end - 1).id())) {
            end--;
        }
        return end > from ? end : full;
    }
}
