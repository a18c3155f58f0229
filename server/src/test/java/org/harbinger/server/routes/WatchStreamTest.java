package org.harbinger.server.routes;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import org.harbinger.api.Answer;
import org.harbinger.api.Area;
import org.harbinger.api.Label;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.Rows;
import org.harbinger.api.WatchEvent;
import org.harbinger.runtime.ByteBudget;
import org.harbinger.runtime.Uplink;
import org.junit.jupiter.api.Test;

class WatchStreamTest {
    private static final Query QUERY = Query.of("bike-dock", Area.EVERYWHERE, Range.atLeast(5), Mode.RELIABLE);

    private final ByteBudget budget = new ByteBudget(1 << 20);
    private int cutOff;
    private final WatchRoute.Totals totals =
            new WatchRoute.Totals(new LongAdder(), new LongAdder(), _ -> {}, () -> cutOff++);
    private int releases;
    private final WatchRoute.Permit permit = new WatchRoute.Permit() {
        @Override
        public void requireValid() {}

        @Override
        public void release() {
            releases++;
        }
    };
    private final WatchStream stream =
            new WatchStream(QUERY, permit, budget.open("app", ByteBudget.Share.SMALL), Uplink.ENDLESS, totals);

    private static Rows rows(int count) {
        Rows rows = new Rows(count);
        for (int row = 0; row < count; row++) {
            rows.add(("d" + row).getBytes(StandardCharsets.UTF_8), Label.REJECTED, 0);
        }
        return rows;
    }

    private static WatchEvent snapshot(int count) {
        return new WatchEvent.Snapshot(new Answer(rows(count).counts(), 0, rows(count), true, List.of(), null, 0));
    }

    private String nextPiece() {
        ByteBuf piece = stream.nextPiece(ByteBufAllocator.DEFAULT);
        String text = piece.toString(StandardCharsets.UTF_8);
        piece.release();
        return text;
    }

    @Test
    void aReaderThatFallsBehindIsToldToStartAgainAndGetsNoLaterChange() {
        stream.add(snapshot(100));
        assertThat(nextPiece()).startsWith("event: snapshot\ndata: {").endsWith("}\n\n");

        for (int change = 0; change < 100; change++) {
            stream.add(new WatchEvent.Change(rows(1), List.of()));
        }

        assertThat(nextPiece())
                .startsWith("event: end\n")
                .contains("\"status\":503")
                .doesNotContain("event: change");
        assertThat(stream.isDone()).isTrue();
        assertThat(cutOff).isOne();
    }

    @Test
    void memoryIsCountedUntilTheSocketHasTakenIt() {
        stream.add(snapshot(100));
        nextPiece();
        assertThat(budget.heldBytes()).isPositive();

        assertThat(stream.hasPiece()).isFalse();

        assertThat(budget.heldBytes()).isZero();
    }

    @Test
    void aSnapshotThatFindsNoRoomIsRefusedAndLeavesNothingBehind() {
        stream.add(snapshot(10_000));
        stream.close();

        assertThat(stream.begun()).isCompletedExceptionally();
        assertThat(releases).isOne();
        assertThat(totals.open().sum()).isZero();
    }
}
