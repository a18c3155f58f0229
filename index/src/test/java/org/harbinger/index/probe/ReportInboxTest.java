package org.harbinger.index.probe;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Collections;
import java.util.stream.IntStream;
import org.harbinger.protocol.wire.Outcome;
import org.harbinger.protocol.wire.Report;
import org.harbinger.protocol.wire.WakeUp;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("fast")
class ReportInboxTest {
    private static final Report FLOOD = Report.newBuilder()
            .setGateway("south")
            .addAllOutcomes(Collections.nCopies(100_000, Outcome.getDefaultInstance()))
            .addAllWakeUps(Collections.nCopies(400_000, WakeUp.getDefaultInstance()))
            .setOffered(7)
            .build();

    @Test
    void aReportKeepsItsStatusAndOnlyItsFirstOutcomes() throws IOException {
        Report read = Reports.parse(FLOOD.toByteArray());

        assertThat(read.getOutcomesCount()).isEqualTo(4_096);
        assertThat(read.getWakeUpsCount()).isEqualTo(4_096);
        assertThat(read.getOffered()).isEqualTo(7);
    }

    @Test
    void oneGatewayFillsOnlyItsOwnRoomAndOneThatWasNeverAskedHasNone() throws IOException {
        ReportInbox inbox = new ReportInbox();
        inbox.expect("south");
        inbox.expect("north");
        Report large = Reports.parse(FLOOD.toByteArray());

        assertThat(IntStream.range(0, 1_000).filter(_ -> inbox.offer(large, 0))).hasSizeBetween(1, 10);
        assertThat(inbox.offer(Report.newBuilder().setGateway("north").build(), 0))
                .isTrue();
        assertThat(inbox.offer(Report.newBuilder().setGateway("west").build(), 0))
                .isFalse();
        inbox.drain(_ -> {});
        assertThat(inbox.offer(large, 0)).isTrue();
    }
}
