package org.harbinger.core.forecast;

import static org.assertj.core.api.Assertions.assertThat;
import static org.harbinger.core.forecast.Town.MINUTE;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.harbinger.api.Kind;
import org.harbinger.api.Range;
import org.harbinger.knownbugs.KnownBug;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/** A feed gives wrong values for many sensors, and then corrects them. */
@Tag("fast")
class RetractionTest {
    private static final int SIZE = 1200;

    /** A wrong value, and the range whose sensors it misleads. */
    record Glitch(Kind kind, double value, Range range) {}

    static final List<Glitch> GLITCHES = List.of(
            new Glitch(Kind.BIKE_DOCK, 0, Range.atLeast(5)),
            new Glitch(Kind.RIVER_GAUGE, 0, Range.atLeast(4)),
            new Glitch(Kind.PARKING_BAY, 0, Range.atLeast(1)));

    /** Three quarters of the western half. The districts in the east only hear of it. */
    private static boolean isHit(int slot) {
        return slot < SIZE / 2 && slot % 4 != 0;
    }

    @ParameterizedTest
    @FieldSource("GLITCHES")
    void theNeighboursAreForecastAsBefore(Glitch glitch) {
        for (int spreadMillis : new int[] {0, 200}) {
            Town town = calmTown(glitch.kind);
            Town control = calmTown(glitch.kind);
            List<Runnable> corrections = show(town, glitch.value, spreadMillis);
            control.now = town.now;
            double calm = meanChance(control, glitch.range, slot -> !isHit(slot));
            assertThat(meanChance(town, glitch.range, slot -> !isHit(slot))).isLessThan(0.8 * calm);

            corrections.forEach(Runnable::run);

            assertThat(meanChance(town, glitch.range, slot -> !isHit(slot))).isGreaterThan(calm - 0.03);
        }
    }

    @ParameterizedTest
    @FieldSource("GLITCHES")
    void aMoveOutlastsTheCorrectionOfAFewOfItsReadings(Glitch glitch) {
        Town town = calmTown(glitch.kind);
        List<Runnable> corrections = show(town, glitch.value, 0);
        byte[] moved = town.forecaster.exportShared();

        corrections.subList(0, corrections.size() / 10).forEach(Runnable::run);

        assertThat(town.forecaster.exportShared()).isEqualTo(moved);
    }

    @Test
    void aGlitchOnTopOfATrueFloodLeavesTheFloodLikelyAndItselfUnlikely() {
        Town town = calmTown(Kind.RIVER_GAUGE);
        town.weather = (_, calm) -> calm + 30;
        IntStream.range(0, SIZE).filter(RetractionTest::isHit).forEach(town::read);
        town.now += 10 * MINUTE;

        show(town, 200, 0).forEach(Runnable::run);

        IntPredicate unread = slot -> slot < SIZE / 3 && !isHit(slot);
        assertThat(meanChance(town, Range.atLeast(30), unread)).isGreaterThan(0.5);
        assertThat(meanChance(town, Range.atLeast(100), unread)).isLessThan(0.25);
    }

    @Test
    @KnownBug(
            value =
                    "one slope can stand for both moves, and the keenest followers of the flood pass for those of the glitch",
            failsWith = "^.after the glitch. Expecting actual: 0.7")
    void aTrueFloodOutlastsAGlitchOnTopOfIt() {
        Town town = calmTown(Kind.RIVER_GAUGE);
        town.weather = (_, calm) -> calm + 30;
        IntStream.range(0, SIZE).filter(RetractionTest::isHit).forEach(town::read);
        town.now += 10 * MINUTE;
        IntPredicate unread = slot -> slot < SIZE / 3 && !isHit(slot);
        double flooded = meanChance(town, Range.atLeast(30), unread);

        show(town, 200, 0).forEach(Runnable::run);

        assertThat(flooded).isGreaterThan(0.75);
        assertThat(meanChance(town, Range.atLeast(30), unread))
                .as("after the glitch")
                .isGreaterThan(flooded - 0.03);
        assertThat(meanChance(town, Range.atLeast(100), unread)).isLessThan(0.05);
    }

    @Test
    void aReplicaThatAddedItsSensorsInAnotherOrderAgrees() {
        Town town = calmTown(Kind.BIKE_DOCK);
        show(town, 0, 200);
        Forecaster other = town.restored();
        for (int slot = SIZE - 1; slot >= 0; slot--) {
            other.remove(slot);
            other.add(slot);
            other.importModel(slot, town.forecaster.exportModel(slot));
        }

        for (int slot = 0; slot < SIZE; slot++) {
            if (isHit(slot) && slot % 5 != 0) {
                for (Forecaster replica : List.of(town.forecaster, other)) {
                    replica.importCorrected(slot, replica.exportModel(slot), town.truth(slot));
                }
            }
        }

        assertThat(other.exportShared()).isEqualTo(town.forecaster.exportShared());
    }

    private static Town calmTown(Kind kind) {
        Town town = new Town(kind, SIZE);
        for (int round = 0; round < 18; round++) {
            IntStream.range(0, SIZE).forEach(town::read);
            town.now += 10 * MINUTE;
        }
        return town;
    }

    /** Gives the corrections, in no order. */
    private static List<Runnable> show(Town town, double wrong, int spreadMillis) {
        List<Runnable> corrections = new ArrayList<>();
        Forecaster forecaster = town.forecaster;
        IntStream.range(0, SIZE).filter(RetractionTest::isHit).forEach(slot -> {
            double right = town.truth(slot);
            forecaster.learn(slot, wrong, town.now);
            corrections.add(() -> forecaster.importCorrected(slot, forecaster.exportModel(slot), right));
            town.now += spreadMillis;
        });
        Collections.shuffle(corrections, new Random(1));
        town.now += MINUTE;
        return corrections;
    }

    private static double meanChance(Town town, Range range, IntPredicate chosen) {
        float[] stated = town.probabilities(range);
        return IntStream.range(0, SIZE)
                .filter(chosen)
                .mapToDouble(slot -> stated[slot])
                .average()
                .orElseThrow();
    }
}
