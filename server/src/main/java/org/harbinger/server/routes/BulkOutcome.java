package org.harbinger.server.routes;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import org.harbinger.api.Refusal;
import org.harbinger.index.directory.Registry;
import org.harbinger.server.http.Content;
import org.harbinger.server.http.Reply;
import org.harbinger.wire.BulkReport;
import org.harbinger.wire.Json;
import org.jspecify.annotations.Nullable;

/**
 * What has become of a bulk write's rows. Its {@link BulkReport} can be far larger than the request, so each reason is
 * kept once, and the report is written a piece at a time.
 */
final class BulkOutcome {
    /** Room for every row of a full batch to have a reason of its own. */
    private static final long MOST_REASON_BYTES = 6 << 20;

    private static final int REASON_BYTES = 200;
    private static final byte[] END = "]}\n".getBytes(StandardCharsets.US_ASCII);
    private static final Why UNTOLD =
            new Why(null, "refused, among too many different reasons to give; send this line in a smaller body");

    /** Describes a refused row. */
    interface Lines {
        BulkReport.RefusedLine refused(int row, @Nullable String parameter, String detail);
    }

    private record Why(@Nullable String parameter, String detail) {}

    private final Lines lines;
    private final @Nullable Why[] byRow;
    private final Map<Why, Why> reasons = new HashMap<>();
    private long reasonBytes;
    private int created;
    private int updated;
    private int unchanged;

    BulkOutcome(int rows, Lines lines) {
        this.lines = lines;
        this.byRow = new Why[rows];
    }

    /** {@code rowOf} gives the row at an index of the batch. */
    void add(Registry.BulkResult batch, IntUnaryOperator rowOf) {
        created += batch.created();
        updated += batch.updated();
        unchanged += batch.unchanged();
        batch.refused().forEach(turnedDown -> refuse(rowOf.applyAsInt(turnedDown.index()), turnedDown.refusal()));
    }

    void refuse(int row, Refusal refusal) {
        Why why = new Why(refusal.parameter(), String.valueOf(refusal.getMessage()));
        if (reasonBytes < MOST_REASON_BYTES && reasons.putIfAbsent(why, why) == null) {
            reasonBytes += REASON_BYTES + why.detail.length();
        }
        byRow[row] = reasons.getOrDefault(why, UNTOLD);
    }

    /** {@code linesBytes} is the memory that the {@link Lines} hold. */
    Reply reply(long linesBytes) {
        BulkReport totals = new BulkReport(created, updated, unchanged, List.of());
        return reasons.isEmpty()
                ? Reply.json(HttpResponseStatus.OK, totals)
                : Reply.of(HttpResponseStatus.OK, "application/json", new Report(totals, linesBytes));
    }

    private final class Report implements Content {
        private final BulkReport totals;
        private final long linesBytes;
        private int row;
        private boolean anyWritten;

        Report(BulkReport totals, long linesBytes) {
            this.totals = totals;
            this.linesBytes = linesBytes;
        }

        @Override
        public ByteBuf nextPiece(ByteBufAllocator allocator) {
            ByteBuf piece = allocator.buffer();
            if (row == 0) {
                // Its empty list comes last.
                byte[] head = Json.lines(List.of(totals));
                piece.writeBytes(head, 0, head.length - END.length);
            }
            for (; row < byRow.length && piece.readableBytes() < PIECE_BYTES; row++) {
                Why why = byRow[row];
                if (why != null) {
                    byte[] line = Json.lines(List.of(lines.refused(row, why.parameter, why.detail)));
                    (anyWritten ? piece.writeByte(',') : piece).writeBytes(line, 0, line.length - 1);
                    anyWritten = true;
                }
            }
            return isDone() ? piece.writeBytes(END) : piece;
        }

        @Override
        public boolean isDone() {
            return row == byRow.length;
        }

        @Override
        public long heapBytes() {
            return linesBytes + reasonBytes + PIECE_BYTES;
        }
    }
}
