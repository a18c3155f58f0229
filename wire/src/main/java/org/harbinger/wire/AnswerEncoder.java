package org.harbinger.wire;

import java.util.OptionalLong;
import java.util.function.LongSupplier;
import org.harbinger.api.Answer;
import org.harbinger.api.Label;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.Rows;

/**
 * Encodes one answer, in pieces, so that the age of its verified rows is checked as late as possible. Not thread-safe.
 *
 * <p>The <em>body</em> holds what cannot go stale, and may be sent at a slow reader's pace. The <em>tail</em> holds the
 * verified rows, and the counts, which change if one of those rows runs out. A {@code top} answer keeps its rank order,
 * so its tail starts at its first verified row.
 */
public final class AnswerEncoder {
    /** A verified row with less than this left is demoted, since it could run out on its way to the socket. */
    static final long MARGIN_NANOS = 20_000_000;

    private final AnswerSyntax syntax;
    private final Query query;
    private final Rows rows;
    private final long arrivedNanos;
    private Answer answer;

    /** Counts through the rows twice: once for the rejected, once for the candidates. */
    private int step = -1;

    private boolean listEmpty = true;
    private int firstTailRow;
    private boolean[] inTail = new boolean[0];
    private OptionalLong expiresNanos = OptionalLong.empty();

    /** {@code arrivedNanos} is when the request reached this process; {@code verified_for_ms} counts from then */
    public AnswerEncoder(Format format, Query query, Answer answer, long arrivedNanos) {
        this.syntax = switch (format) {
            case JSON, GEOJSON -> new JsonSyntax(format, query);
            case BINARY -> new BinarySyntax();
            case PACKED -> new PackedSyntax(query.projection(), answer);
        };
        this.query = query;
        this.answer = answer;
        this.rows = answer.rows();
        this.arrivedNanos = arrivedNanos;
        this.firstTailRow = rows.size();
    }

    /**
     * Replaces the contents of {@code out} with the next piece of the body, of about {@code pieceBytes}.
     *
     * @return true if that is a full piece to be sent; false if the body is done and {@link #appendTail} comes next
     */
    public boolean nextPiece(Bytes out, int pieceBytes) {
        out.resize(0);
        int size = rows.size();
        if (step < 0) {
            boolean listsRejected = query.projection().listsRejected();
            syntax.open(out, listsRejected ? size : size - rows.counts().rejected());
            step = listsRejected ? 0 : size;
        }
        for (; step < size && out.size() < pieceBytes; step++) {
            if (rows.label(step) == Label.REJECTED) {
                syntax.rejected(out, rows, step, listEmpty);
                listEmpty = false;
            }
        }
        if (step == size) {
            syntax.openCandidates(out);
            listEmpty = true;
            step++;
        }
        for (; step > size && step <= 2 * size && out.size() < pieceBytes; step++) {
            writeOrDefer(out, step - size - 1);
        }
        if (out.size() < pieceBytes) {
            return false;
        }
        syntax.sent(out);
        return true;
    }

    private void writeOrDefer(Bytes out, int row) {
        Label label = rows.label(row);
        if (label == Label.REJECTED) {
            return;
        }
        if (label == Label.VERIFIED_MATCH || (row > firstTailRow && query.mode() == Mode.TOP)) {
            if (row < firstTailRow) {
                firstTailRow = row;
                inTail = new boolean[rows.size()];
            }
            inTail[row] = true;
        } else {
            syntax.candidate(out, rows, row, 0, listEmpty);
            listEmpty = false;
        }
    }

    /**
     * Ends the answer. Every row that it calls verified was still so when this method last read the clock, which it does
     * after encoding: a pause in between makes it start again.
     */
    public void appendTail(Bytes out, LongSupplier monotonicNanos, LongSupplier unixMillis) {
        appendTail(out, monotonicNanos, unixMillis, () -> {});
    }

    /** As above. {@code pack} does the rest of the work on {@code out}, such as compression, before each last look. */
    public void appendTail(Bytes out, LongSupplier monotonicNanos, LongSupplier unixMillis, Runnable pack) {
        int bodyBytes = out.size();
        do {
            out.resize(bodyBytes);
            answer = answer.sentAt(unixMillis.getAsLong());
            if (firstTailRow < rows.size()) {
                answer = answer.demoteExpired(query, monotonicNanos.getAsLong() + MARGIN_NANOS);
                writeTailRows(out);
            }
            syntax.close(out, answer);
            pack.run();
        } while (expiresNanos.isPresent() && expiresNanos.getAsLong() - monotonicNanos.getAsLong() <= 0);
    }

    private void writeTailRows(Bytes out) {
        long shortestNanos = Long.MAX_VALUE;
        boolean first = listEmpty;
        for (int row = firstTailRow; row < rows.size(); row++) {
            if (inTail[row]) {
                long verifiedForNanos = rows.verifiedUntilNanos(row) - arrivedNanos;
                if (rows.label(row) == Label.VERIFIED_MATCH) {
                    shortestNanos = Math.min(shortestNanos, verifiedForNanos);
                }
                syntax.candidate(out, rows, row, verifiedForNanos / 1_000_000, first);
                first = false;
            }
        }
        expiresNanos =
                shortestNanos == Long.MAX_VALUE ? OptionalLong.empty() : OptionalLong.of(arrivedNanos + shortestNanos);
    }

    /** When the first of the tail's verified rows runs out, if it has any. The tail must not be sent after that. */
    public OptionalLong expiresNanos() {
        return expiresNanos;
    }
}
