package org.harbinger.core.forecast;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import java.util.zip.CRC32;
import org.harbinger.api.Kind;
import org.harbinger.api.Range;
import org.harbinger.api.Sensor;
import org.harbinger.core.forecast.model.LearningRules;
import org.harbinger.core.forecast.model.ModelInternals;
import org.harbinger.core.forecast.neighbours.NeighbourInternals;
import org.harbinger.core.table.SensorTable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Neighbouring docks that hold up to 6 bikes for an hour, and then up to 16. */
@Tag("fast")
class FillingTest {
    private static final int DOCKS = 40;
    private static final long START_MILLIS = 1_800_000_000_000L;

    private interface Reading {
        void take(int slot, double value, long atMillis);
    }

    private final SensorTable table = new SensorTable(DOCKS);
    private final Forecaster forecaster = new Forecaster(Kind.BIKE_DOCK, table);

    @ParameterizedTest
    @ValueSource(ints = {0, 16, 30})
    void aDockThatHasJustBeenReadIsNotForecastFarPastItsReading(int capacity) {
        fill(capacity, (slot, value, atMillis) -> {
            forecaster.learn(slot, value, atMillis);
            assertThat(forecaster.probability(slot, Range.atLeast(value + 6), atMillis + 5_000))
                    .isLessThan(0.5f);
        });
    }

    /** The checksum is of what the second release made of these readings. */
    @Test
    void anEarlierReleasesReadingsLeadToTheStateThatItsReplicasHold() {
        forecaster.learnBy(LearningRules.CREDULOUS);
        fill(30, (slot, value, millis) -> forecaster.learn(slot, value, millis, LearningRules.RELEASED));

        CRC32 state = new CRC32();
        byte[] shared = forecaster.exportShared();
        // That release wrote version 4, to which version 5 appends what these readings must have left as new.
        Forecaster untaught = new Forecaster(Kind.BIKE_DOCK, table.frozenCopy());
        untaught.learnBy(LearningRules.CREDULOUS);
        byte[] appended = appendedTo(untaught.exportShared());
        assertThat(appendedTo(shared)).isEqualTo(appended);
        shared[1] = 4;
        state.update(shared, 0, shared.length - appended.length - Integer.BYTES);
        for (int slot = 0; slot < DOCKS; slot++) {
            state.update(forecaster.exportModel(slot));
        }
        assertThat(state.getValue()).isEqualTo(205_604_343L);
    }

    /** The end of a shared state with one district. */
    private static byte[] appendedTo(byte[] shared) {
        int end = shared.length - Integer.BYTES;
        return Arrays.copyOfRange(
                shared, end - ModelInternals.ONSET_BYTES - NeighbourInternals.calmEvidenceBytes(), end);
    }

    private void fill(int capacity, Reading reading) {
        Random random = new Random(1);
        for (int n = 0; n < DOCKS; n++) {
            double lat = 51.5 + random.nextDouble(0.01);
            forecaster.add(table.add(
                    new Sensor("d" + n, "bike-dock", "g", lat, random.nextDouble(0.01), "", capacity, 30, false), 1));
        }
        table.publish();
        for (int second = 0; second < 7_200; second += 4) {
            int slot = second / 4 % DOCKS;
            int passing = new Random(slot * 1_000_003L + second / 600 * 7_919L).nextInt(3);
            reading.take(slot, slot % 5 + passing + (second < 3_600 ? 0 : 10), START_MILLIS + second * 1000L);
        }
    }
}
