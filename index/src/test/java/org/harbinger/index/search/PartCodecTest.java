package org.harbinger.index.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.harbinger.api.Area;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("fast")
class PartCodecTest {
    @Test
    void aQueryKeepsItsSlackOnTheWayToAnotherServer() {
        Query query = Query.of("parking-bay", new Area.Circle(1, 1, 500), Range.atLeast(1), Mode.TOP)
                .withSlackMeters(20);

        assertThat(PartCodec.decode(PartCodec.encode(query), query.projection()))
                .isEqualTo(query);
    }

    @Test
    void aRequestKeepsItsAppOnTheWayToAnotherServer() {
        Query query = Query.of("parking-bay", Area.EVERYWHERE, Range.atLeast(1), Mode.RELIABLE);
        PartRequest request = new PartRequest(
                query, 3, 0, 9, 10, PartRequest.NOW, null, 50, 1, "cycle-app", 9, 7, List.of(), PartRequest.NO_WATCH);

        PartRequest sent = request.withoutWait().forRange(4, 0, 5);

        assertThat(PartCodec.decode(PartCodec.encode(sent)).app()).isEqualTo("cycle-app");
    }
}
