package org.harbinger.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** What a watch remembers while a part of its scope is missing. */
class KnownRowsTest {
    private static final List<Area.Box> EAST = List.of(new Area.Box(0, 50, 10, 60));

    private static Rows confirmedAt(double lon) {
        Rows rows = new Rows(1);
        rows.setPlace(rows.add("d1".getBytes(UTF_8), Label.PREDICTED_MATCH, 1), 51, lon, Double.NaN);
        return rows;
    }

    private static Rows unconfirmedAt(double lon) {
        Rows rows = confirmedAt(lon);
        rows.setLabel(0, Label.UNCHECKED);
        rows.setReason(0, Reason.SHARD_UNAVAILABLE);
        return rows;
    }

    @Test
    void aSensorInAMissingAreaStaysAsItWasKnown() {
        KnownRows known = new KnownRows(confirmedAt(1));

        assertThat(known.replace(unconfirmedAt(2), EAST)).isEmpty();
        assertThat(known.replace(new Rows(0), EAST)).isEmpty();
        assertThat(known.counts().predictedMatch()).isOne();
    }

    @Test
    void aSensorThatHasMovedIntoAMissingAreaLeavesItsOldPlace() {
        KnownRows known = new KnownRows(confirmedAt(-1));

        assertThat(known.replace(unconfirmedAt(1), EAST))
                .extracting(KnownRows.Difference::before)
                .containsExactly(new KnownRows.Known("d1", Label.PREDICTED_MATCH, 51, -1));
        assertThat(known.counts().inScope()).isZero();
        assertThat(known.replace(unconfirmedAt(1), EAST)).isEmpty();
        assertThat(known.replace(confirmedAt(1), List.of())).hasSize(1);
    }
}
