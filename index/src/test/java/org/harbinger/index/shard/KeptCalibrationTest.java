package org.harbinger.index.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.harbinger.api.Range;
import org.harbinger.core.search.ForecastTime;
import org.harbinger.knownbugs.KnownBug;
import org.junit.jupiter.api.Test;

/** A replica's searches have taught it a calibration, which no log entry holds. */
class KeptCalibrationTest {
    private static final Range ASKED = Range.atLeast(5);

    private final OneDock dock = new OneDock();

    @Test
    void itsSnapshotAndTheNewShardOfItsSplitGiveTheSameProbability() {
        readOften(dock, true);
        float stated = probabilityIn(dock.state);
        ShardImage snapshot = ShardImage.capture(dock.state).get();
        ShardImage child =
                ShardImage.childOf(dock.state, dock.state.contents.fromCell()).get();

        assertThat(probabilityIn(snapshot)).isEqualTo(stated);
        assertThat(probabilityIn(child)).isEqualTo(stated);
        assertThat(probabilityIn(snapshot.with(snapshot.header().toBuilder().clearCalibration())))
                .isNotEqualTo(stated);
    }

    @Test
    @KnownBug(
            value = "a log has the readings, but not the searches that they tested",
            failsWith = "^expected: 0.[0-9]+f but was: 0.[0-9]+f")
    void soDoesAReplicaThatHasOnlyTheLog() {
        OneDock restarted = new OneDock();
        readOften(dock, true);
        readOften(restarted, false);

        assertThat(probabilityIn(restarted.state)).isEqualTo(probabilityIn(dock.state));
    }

    private static void readOften(OneDock dock, boolean searched) {
        SplittableRandom random = new SplittableRandom(1);
        for (int read = 0; read < 100; read++) {
            dock.run(300_000);
            if (searched) {
                dock.state
                        .contents
                        .forecaster()
                        .probabilities(new int[] {0}, 0, 1, ASKED, ForecastTime.now(dock.nowMillis), new float[1]);
            }
            dock.answer(dock.charge(false), random.nextInt(10));
        }
    }

    private float probabilityIn(ShardImage image) {
        return probabilityIn(ShardImage.of(image.toBytes()).toState(new SplittableRandom(1), 0));
    }

    private float probabilityIn(ShardState state) {
        return state.contents.forecaster().probability(0, ASKED, dock.nowMillis + 300_000);
    }
}
