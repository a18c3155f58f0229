package org.harbinger.server.routes;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.harbinger.api.Refusal;
import org.harbinger.index.directory.Registry;
import org.harbinger.server.http.Reply;
import org.harbinger.server.http.Request;
import org.harbinger.wire.BrokenLines;
import org.harbinger.wire.BulkReport;
import org.harbinger.wire.Fields;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a JSON Lines body. Blank lines are skipped.
 *
 * <p>A row takes several times its text once it is parsed, so only where each lies is kept, and a batch is parsed when
 * its turn comes.
 */
final class JsonLines<T> {
    static final int MAX_BYTES = 64 << 20;
    static final int MAX_ROWS = 500_000;
    static final int MAX_LINE_BYTES = 256 << 10;
    private static final int MAX_BATCH_BYTES = 4 << 20;

    // One turn's work. A line that is not JSON takes about 10 microseconds.
    private static final int ROWS_A_TURN = 512;
    private static final int BYTES_A_TURN = 256 << 10;

    // So little is not worth a turn.
    private static final int FEW_ROWS = 128;
    private static final int FEW_BYTES = 32 << 10;

    private final byte[] body;
    private final Function<Fields, T> reader;
    private final @Nullable BiFunction<Fields, Refusal, T> brokenReader;
    // By row.
    private final IntArrayList starts = new IntArrayList();
    private final IntArrayList ends = new IntArrayList();
    private final IntArrayList lines = new IntArrayList();

    private JsonLines(byte[] body, Function<Fields, T> reader, @Nullable BiFunction<Fields, Refusal, T> brokenReader) {
        this.brokenReader = brokenReader;
        this.body = body;
        this.reader = reader;
    }

    static <T> JsonLines<T> parse(byte[] body, Function<Fields, T> reader) {
        return parse(body, reader, null);
    }

    /** @param brokenReader takes the {@linkplain BrokenLines id and times} of a line that is not JSON, and what is wrong with it */
    static <T> JsonLines<T> parse(
            byte[] body, Function<Fields, T> reader, @Nullable BiFunction<Fields, Refusal, T> brokenReader) {
        JsonLines<T> parsed = new JsonLines<>(body, reader, brokenReader);
        if (JsonArrayRows.isArray(body)) {
            JsonArrayRows.scan(body, parsed::note);
            return parsed;
        }
        int start = 0;
        for (int line = 1; start < body.length; line++) {
            int end = start;
            boolean blank = true;
            for (; end < body.length && body[end] != '\n'; end++) {
                blank &= body[end] == ' ' || body[end] == '\t' || body[end] == '\r';
            }
            if (!blank) {
                parsed.note(line, start, end);
            }
            start = end + 1;
        }
        return parsed;
    }

    private static void requireAtMost(long mostRows, int rows) {
        if (rows > mostRows) {
            throw new Refusal(Refusal.Code.TOO_LARGE, "body", "body must hold at most " + mostRows + " rows");
        }
    }

    private void note(int line, int start, int end) {
        requireAtMost(MAX_ROWS, starts.size() + 1);
        starts.add(start);
        ends.add(end);
        lines.add(line);
    }

    /** The first line that cannot be read, if there is one. */
    List<BulkReport.RefusedLine> refused() {
        for (int row = 0; row < starts.size(); row++) {
            try {
                read(row);
            } catch (Refusal why) {
                return List.of(refusedLine(row, why.parameter(), String.valueOf(why.getMessage())));
            }
        }
        return List.of();
    }

    /** All of them at once, for a small body. Refuses it if any cannot be read. */
    List<T> all(long mostRows) {
        requireAtMost(mostRows, starts.size());
        List<BulkReport.RefusedLine> refused = refused();
        if (!refused.isEmpty()) {
            BulkReport.RefusedLine bad = refused.getFirst();
            throw new Refusal(Refusal.Code.INVALID, bad.parameter(), "line " + bad.line() + ": " + bad.detail());
        }
        return IntStream.range(0, starts.size()).mapToObj(this::read).toList();
    }

    private T read(int row) {
        Fields fields;
        try {
            fields = fieldsOf(row);
        } catch (Refusal flaw) {
            Fields left = leftOf(row, flaw);
            return Objects.requireNonNull(brokenReader).apply(left, flaw);
        }
        var _ = fields.id("id");
        return reader.apply(fields);
    }

    /** Throws the flaw unless something is left of the row, and there is a reader for that. */
    private Fields leftOf(int row, Refusal flaw) {
        if (brokenReader == null || ends.getInt(row) - starts.getInt(row) > MAX_LINE_BYTES) {
            throw flaw;
        }
        try {
            return BrokenLines.idAndTimes(body, starts.getInt(row), ends.getInt(row));
        } catch (Refusal _) {
            throw flaw;
        }
    }

    private Fields fieldsOf(int row) {
        int start = starts.getInt(row);
        int end = ends.getInt(row);
        Refusal.require(end - start <= MAX_LINE_BYTES, "body", "must hold one object a line, of at most 256 KiB");
        return Fields.parse(body, start, end);
    }

    private @Nullable String idOf(int row) {
        try {
            try {
                return fieldsOf(row).id("id");
            } catch (Refusal flaw) {
                return leftOf(row, flaw).id("id");
            }
        } catch (Refusal _) {
            return null;
        }
    }

    private BulkReport.RefusedLine refusedLine(int row, @Nullable String parameter, String detail) {
        return new BulkReport.RefusedLine(lines.getInt(row), idOf(row), parameter, detail);
    }

    /** Hands the rows to {@code write} in batches, one after another, and reports on every line. */
    Reply writeTo(Request request, Function<List<T>, CompletableFuture<Registry.BulkResult>> write) {
        BulkOutcome outcome = new BulkOutcome(starts.size(), this::refusedLine);
        long[] order = order(request);
        for (int from = 0; from < order.length; ) {
            int to = endOfBatch(order, from);
            IntArrayList rows = new IntArrayList();
            List<T> batch = new ArrayList<>();
            inTurns(request, order, from, to, row -> {
                try {
                    batch.add(read(row));
                    rows.add(row);
                } catch (Refusal why) {
                    outcome.refuse(row, why);
                }
            });
            from = to;
            if (!batch.isEmpty()) {
                outcome.add(request.write(() -> write.apply(batch)), rows::getInt);
            }
        }
        return outcome.reply(body.length + 4L * Integer.BYTES * starts.size());
    }

    /**
     * Each row's number, under the hash of its id if there are several batches. So rows with one id stay together and in
     * order, and the registry sees when they contradict each other.
     */
    private long[] order(Request request) {
        boolean several = starts.size() > Registry.MAX_BATCH || body.length > MAX_BATCH_BYTES;
        long[] order = new long[starts.size()];
        Arrays.setAll(order, row -> row);
        if (several) {
            inTurns(request, order, 0, order.length, row -> order[row] |= (long) Objects.hashCode(idOf(row)) << 32);
            Arrays.sort(order);
        }
        return order;
    }

    /** Has {@code parse} take some of the rows, a few in each of the caller's turns. */
    private void inTurns(Request request, long[] order, int from, int to, IntConsumer parse) {
        boolean few = starts.size() <= FEW_ROWS && body.length <= FEW_BYTES;
        for (int start = from; start < to; ) {
            int end = Math.min(to, endOfRun(order, start, ROWS_A_TURN, BYTES_A_TURN));
            LongStream run = Arrays.stream(order, start, end);
            Runnable work = () -> run.forEach(entry -> parse.accept((int) entry));
            if (few) {
                work.run();
            } else {
                request.inTurn(work);
            }
            start = end;
        }
    }

    private int endOfRun(long[] order, int from, int mostRows, int enoughBytes) {
        int end = from;
        for (long bytes = 0; end < order.length && end - from < mostRows && bytes < enoughBytes; end++) {
            bytes += ends.getInt((int) order[end]) - starts.getInt((int) order[end]);
        }
        return end;
    }

    private int endOfBatch(long[] order, int from) {
        int full = endOfRun(order, from, Registry.MAX_BATCH, MAX_BATCH_BYTES);
        int end = full;
        while (end > from && end < order.length && order[end] >> 32 == order[end - 1] >> 32) {
            end--;
        }
        return end > from ? end : full;
    }
}
