package org.harbinger.index.watch;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.harbinger.api.KnownRows;
import org.harbinger.api.Label;
import org.harbinger.api.Rows;
import org.harbinger.core.geo.Cells;
import org.harbinger.index.search.wire.PastRow;
import org.harbinger.index.search.wire.SensorTrail;
import org.harbinger.index.search.wire.Trail;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A sensor has been split off, and its former shard still has its reading number 7. The watch knows it with no number. */
@Tag("fast")
class ReplayTest {
    private static final String ID = "dock";
    private static final double LAT = 51.5;
    private static final double LON = -0.1;

    @Test
    void aReadingFromSinceTheLastSearchIsSent() {
        assertThat(stepsBeside(true)).singleElement().matches(step -> step.seq(0) == 7);
    }

    /** The watch may have sent number 8, and forgotten that when the sensor was removed. Burn seed 22640038. */
    @Test
    void aReadingThatMayBeOlderIsNot() {
        assertThat(stepsBeside(false)).isEmpty();
    }

    private static List<Rows> stepsBeside(boolean formerTrailIsWhole) {
        long cell = Cells.of(LAT, LON);
        PastRow seventh = PastRow.newBuilder()
                .setLabel(Label.PREDICTED_MATCH.ordinal())
                .setProbability(1)
                .setInRange(true)
                .setIsShown(true)
                .setLat(LAT)
                .setLon(LON)
                .setSeq(7)
                .build();
        Trail former = Trail.newBuilder()
                .setIsWhole(formerTrailIsWhole)
                .setToCell(cell)
                .addSensors(SensorTrail.newBuilder()
                        .setId(ByteString.copyFromUtf8(ID))
                        .addRows(seventh))
                .build();
        Trail present = Trail.newBuilder()
                .setIsWhole(true)
                .setFromCell(cell)
                .setToCell(cell + 1)
                .build();
        Rows found = row(Label.PREDICTED_MATCH);
        found.setReading(0, 5, 9, 1_000);
        return new Replay(new KnownRows(row(Label.UNCHECKED)), found, true, List.of(former, present), false).steps();
    }

    private static Rows row(Label label) {
        Rows rows = new Rows(1);
        rows.setPlace(rows.add(ID.getBytes(StandardCharsets.UTF_8), label, 0), LAT, LON, 0);
        return rows;
    }
}
