package org.harbinger.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.harbinger.api.Refusal;
import org.harbinger.client.Operator;
import org.harbinger.wire.SensorState;
import org.junit.jupiter.api.Test;

class PagesTest {
    @Test
    void aServerWithNoRoomForAWholePageIsAskedForSmallerOnes() {
        Pages.Fetch fetch = Pages.Fetch.patient((_, cursor, rows) -> {
            if (rows == Operator.BATCH_ROWS) {
                throw Refusal.overloaded();
            }
            return new SensorState.Page(List.of(), cursor == null ? "next" : null, true);
        });
        List<Integer> pages = new ArrayList<>();

        new Pages<>(fetch, List::size).forEachRemaining(pages::add);

        assertThat(pages).hasSize(2 * Pages.PARTS);
    }
}
