package org.harbinger.core.forecast;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;
import static org.harbinger.core.forecast.Forecaster.LEAST_DOUBT;
import static org.harbinger.core.forecast.Town.DAY;
import static org.harbinger.core.forecast.Town.HOUR;
import static org.harbinger.core.forecast.Town.MINUTE;
import static org.harbinger.core.forecast.Town.START;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.harbinger.api.Family;
import org.harbinger.api.Kind;
import org.harbinger.api.Range;
import org.harbinger.api.Refusal;
import org.harbinger.api.Sensor;
import org.harbinger.core.forecast.model.Envelope;
import org.harbinger.core.forecast.model.Fitter;
import org.harbinger.core.forecast.model.History;
import org.harbinger.core.forecast.model.ModelInternals;
import org.harbinger.core.forecast.model.Packing;
import org.harbinger.core.forecast.model.SensorModel;
import org.harbinger.core.forecast.model.Track;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

public class ForecasterTest {
    public static final List<Kind> FAMILIES = List.of(Kind.PARKING_BAY, Kind.BIKE_DOCK, Kind.AIR_MONITOR);
    private static final float SURE = 1 - LEAST_DOUBT;

    @ParameterizedTest
    @FieldSource("FAMILIES")
    void aSensorThatWasNeverReadHasNoProbabilityForAnyRange(Kind kind) {
        Town town = new Town(kind, 1);
        for (Range range : List.of(Range.atLeast(1), Range.atMost(0), Range.atLeast(-1e9), new Range(1e8, 1e9))) {
            assertThat(town.probabilities(range)[0]).isNaN();
            assertThat(town.forecaster.probability(0, range, START)).isNaN();
        }
        town.read(0);
        assertThat(town.probabilities(Range.atLeast(-1e9))).containsExactly(SURE);
    }

    @Test
    void aFreshReadingIsAllButCertainRightUpToAStrictBound() {
        Town town = new Town(Kind.AIR_MONITOR, 1);
        town.forecaster.learn(0, 12.1, START);
        assertThat(town.probabilities(Range.atMost(12.1))).containsExactly(SURE);
        assertThat(town.probabilities(Range.atMost(Math.nextDown(12.1)))).containsExactly(LEAST_DOUBT);
        assertThat(town.probabilities(Range.atLeast(12.1))).containsExactly(SURE);
        assertThat(town.probabilities(Range.atLeast(Math.nextUp(12.1)))).containsExactly(LEAST_DOUBT);
    }

    @ParameterizedTest
    @FieldSource("FAMILIES")
    void rangesThatTileTheLineAddUpToOneAndTheCacheAgreesWithTheCurve(Kind kind) {
        Town town = new Town(kind, 50);
        town.run(3 * HOUR, 4);
        for (long step = 700; step < 3 * DAY; step += step / 2) {
            town.now += step;
            float[] sums = new float[town.size];
            // More edges than the cache holds.
            for (int edge = 0; edge <= 12; edge++) {
                double max = edge == 12 ? Double.POSITIVE_INFINITY : Math.nextDown(2.0 * edge + 1);
                Range range = new Range(edge == 0 ? Double.NEGATIVE_INFINITY : 2 * edge - 1, max);
                float[] stated = town.probabilities(range);
                for (int slot = 0; slot < town.size; slot++) {
                    assertThat(stated[slot])
                            .isBetween(LEAST_DOUBT, SURE)
                            .isCloseTo(town.forecaster.probability(slot, range, town.now), within(0.01f));
                    sums[slot] += stated[slot];
                }
            }
            for (float sum : sums) {
                assertThat(sum).isCloseTo(1, within(0.01f));
            }
        }
    }

    @Test
    void valuesOfAnySizeAtAnySpacingGiveAProbabilityAndAValidModel() {
        Town town = new Town(new Kind("vast", "x", Family.CONTINUOUS, -Double.MAX_VALUE, Double.MAX_VALUE), 40);
        SplittableRandom random = new SplittableRandom(5);
        for (int reading = 0; reading < 20_000; reading++) {
            int slot = random.nextInt(town.size);
            double size = Math.pow(10, random.nextInt(-330, 309));
            long step = Math.round(Math.pow(10, random.nextDouble(reading % 1000 == 0 ? 9 : 4)));
            town.now += reading % 7 == 0 ? -step : step;
            // Long runs of one sign raise storms.
            town.forecaster.learn(slot, reading / 200 % 2 == 0 ? size : -size, town.now);
            assertThat(town.forecaster.probability(slot, Range.atLeast(1), town.now + MINUTE))
                    .isBetween(LEAST_DOUBT, SURE);
            Forecaster.validateModel(town.kind, town.forecaster.exportModel(slot));
        }
    }

    @Test
    void aHistoryThatLiesOnAnEdgeIsOnItsClosedSide() {
        Town town = new Town(Kind.AIR_MONITOR, 1);
        History history = new History(new long[] {START - 7 * DAY}, new double[] {35.4}, MINUTE, START - 5 * MINUTE);
        Fitter fitter = Fitter.train(town.kind, List.of(), Fitter.Effort.QUICK, 1);
        SensorModel narrowed = SensorModel.decode(town.kind, fitter.fitSensor(history));
        narrowed.track.value = (float) 35.4;
        byte[] released = ModelInternals.encode(narrowed);
        // Version 2 lacks the last two bytes of the track.
        int end = 3 + Packing.TEXTURED.bytes(town.kind.family());
        released = Envelope.seal(ByteBuffer.allocate(released.length)
                .put(released, 0, end - 2)
                .put(released, end, released.length - end - Integer.BYTES)
                .put(1, (byte) 2));
        for (byte[] model : List.of(fitter.fitSensor(history), released)) {
            town.forecaster.importModel(0, model);
            assertThat(town.probabilities(Range.atMost(35.4))[0]).isGreaterThan(0.9f);
            assertThat(town.probabilities(Range.atLeast(Math.nextUp(35.4)))[0]).isLessThan(0.1f);
            assertThat(town.forecaster.lastReadMillis(0)).isEqualTo(START - 5 * MINUTE);
            assertThat(town.forecaster.isStuck(0)).isFalse();
        }
    }

    @ParameterizedTest
    @FieldSource("FAMILIES")
    void aSensorIsStuckFromLongAfterItStopsUntilItMoves(Kind kind) {
        Town town = new Town(kind, 20);
        town.liveliness = 4;
        town.loadHistory(2);
        town.weather = (slot, calm) -> slot == 0 ? 1 : calm;
        town.run(3 * HOUR, 2);
        assertThat(IntStream.range(0, town.size).filter(town.forecaster::isStuck))
                .isEmpty();
        town.run(5 * DAY, 2);
        assertThat(IntStream.range(0, town.size).filter(town.restored()::isStuck))
                .containsExactly(0);
        assertThat(town.forecaster.heldMillis(0)).isGreaterThan(4 * DAY);
        town.forecaster.learn(0, 0, town.now + MINUTE);
        assertThat(town.forecaster.isStuck(0)).isFalse();
    }

    @ParameterizedTest
    @FieldSource("FAMILIES")
    void aSensorThatStuckDuringItsHistoryIsStuckFromTheUpload(Kind kind) {
        Town town = new Town(kind, 10);
        town.liveliness = 4;
        town.weather = (slot, calm) -> slot == 0 && town.now > START + 2 * DAY ? 1 : calm;
        town.loadHistory(7);
        assertThat(IntStream.range(0, town.size).filter(town.forecaster::isStuck))
                .containsExactly(0);
    }

    @Test
    void aCountNeverExceedsItsCapacity() {
        Town town = new Town(Kind.BIKE_DOCK, 1);
        town.table.update(0, new Sensor("s0", "bike-dock", "g", 45, 7, "", 10, 30, false), 2);
        town.forecaster.learn(0, 10, START - HOUR);
        assertThat(town.probabilities(Range.atLeast(11))).containsExactly(LEAST_DOUBT);
        assertThat(town.probabilities(Range.atLeast(10))[0]).isBetween(0.2f, 0.9f);
    }

    @Test
    void aReadingFromTheFutureIsOldRatherThanCertainAndTheNextReplacesIt() {
        Town town = new Town(Kind.PARKING_BAY, 1);
        town.forecaster.learn(0, 1, START + 2 * HOUR);
        assertThat(town.probabilities(Range.atLeast(1))[0]).isLessThan(0.9f);
        town.forecaster.learn(0, 0, START);
        assertThat(town.probabilities(Range.atLeast(1))).containsExactly(LEAST_DOUBT);
    }

    @ParameterizedTest
    @FieldSource("FAMILIES")
    void aRestoredReplicaGoesOnExactlyAsTheOriginalWhateverEitherIsAsked(Kind kind) {
        Town town = new Town(kind, 100);
        town.run(HOUR, 7);
        Forecaster restored = town.restored();
        town.probabilities(town.usualRange());
        town.forecaster.probability(3, town.usualRange(), town.now + HOUR);
        town.run(HOUR, 7, restored);
        assertThat(restored.exportShared()).isEqualTo(town.forecaster.exportShared());
        for (int slot = 0; slot < town.size; slot++) {
            assertThat(restored.exportModel(slot)).isEqualTo(town.forecaster.exportModel(slot));
        }
    }

    @ParameterizedTest
    @FieldSource("FAMILIES")
    void aDistrictThatIsNewOrRestoredAndNotYetReadIsWorthLittle(Kind kind) {
        Town town = new Town(kind, 1200);
        town.loadHistory(1);
        town.now += MINUTE;
        town.read(0);
        for (Forecaster forecaster : List.of(town.forecaster, town.restored())) {
            for (int slot = 0; slot < town.size; slot += 50) {
                assertThat(forecaster.sharedWorth(slot, town.now + 2 * MINUTE)).isBetween(0f, 20f);
                assertThat(forecaster.disturbance(slot)).isBetween(0f, 0.1f);
            }
        }
    }

    @Test
    void aCaptureKeepsTheModelsAsTheyWere() {
        Town town = new Town(Kind.BIKE_DOCK, 300);
        town.run(HOUR, 3);
        byte[] before = town.forecaster.exportModel(299);
        IntFunction<byte[]> capture = town.forecaster.captureModels();
        town.read(299);
        assertThat(capture.apply(299)).isEqualTo(before).isNotEqualTo(town.forecaster.exportModel(299));
    }

    @Test
    void anUploadGivesItsHabitsButNeverHidesANewerReading() {
        Town town = new Town(Kind.PARKING_BAY, 1);
        Fitter fitter = Fitter.train(town.kind, List.of(), Fitter.Effort.QUICK, 1);
        byte[] neverChanges =
                fitter.fitSensor(new History(new long[] {START - 7 * DAY}, new double[] {1}, MINUTE, START - HOUR));
        town.forecaster.learn(0, 1, START);
        assertThat(town.forecaster.probability(0, Range.atLeast(1), START + HOUR))
                .isLessThan(0.7f);
        town.forecaster.uploadModel(0, neverChanges);
        assertThat(town.forecaster.probability(0, Range.atLeast(1), START + HOUR))
                .isGreaterThan(0.95f);

        town.forecaster.learn(0, 0, START + MINUTE);
        town.forecaster.uploadModel(0, neverChanges);
        assertThat(town.forecaster.probability(0, Range.atLeast(1), START + MINUTE))
                .isEqualTo(LEAST_DOUBT);
    }

    @ParameterizedTest
    @FieldSource("FAMILIES")
    void aSensorsFirstReadingsFollowOnFromHistoryThatIsUploadedAfterThem(Kind kind) {
        Town town = new Town(kind, 60);
        town.loadHistory(1);
        Forecaster late = town.newForecaster();
        List<byte[]> models = IntStream.range(0, town.size)
                .mapToObj(town.forecaster::exportModel)
                .toList();
        town.now += HOUR;
        for (int reading = 0; reading < 3; reading++) {
            town.now += 2 * MINUTE;
            for (int slot = reading * 20; slot < town.size; slot++) {
                town.read(slot);
                late.learn(slot, town.truth(slot), town.now);
            }
        }
        for (int slot = 0; slot < town.size; slot++) {
            late.uploadModel(slot, models.get(slot));
            Track track = SensorModel.decode(kind, late.exportModel(slot)).track;
            Track inOrder = SensorModel.decode(kind, town.forecaster.exportModel(slot)).track;
            assertThat(track.lastMillis).isEqualTo(inOrder.lastMillis);
            assertThat(track.value).isEqualTo(inOrder.value);
            assertThat(ModelInternals.gapSeconds(track)).containsExactly(ModelInternals.gapSeconds(inOrder));
            assertThat(ModelInternals.aboveMean(track))
                    .containsExactly(ModelInternals.aboveMean(inOrder), within(0.01f));
            assertThat(ModelInternals.moved(track))
                    .containsExactly(ModelInternals.moved(inOrder), within(0.01f * ModelInternals.moved(inOrder)[1]));
        }
    }

    @Test
    void modelsThatAreDamagedOrMeantForSomethingElseAreRefusedWithTheCause() {
        Town town = new Town(Kind.BIKE_DOCK, 1);
        town.read(0);
        byte[] model = town.forecaster.exportModel(0);
        Forecaster.validateModel(town.kind, model);
        for (int at = 0; at < model.length; at++) {
            byte[] damaged = model.clone();
            damaged[at] ^= 4;
            String cause = at == 0 ? "format" : at == 1 ? "version" : "checksum";
            assertThatThrownBy(() -> town.forecaster.uploadModel(0, damaged))
                    .isInstanceOf(Refusal.class)
                    .hasMessageContaining(cause);
        }
        assertThatThrownBy(() -> Forecaster.validateModel(Kind.AIR_MONITOR, model))
                .hasMessageContaining("family");
        assertThatThrownBy(() -> Forecaster.validateKindModel(town.kind, model)).hasMessageContaining("format");
        assertThatThrownBy(() -> Forecaster.validateModel(town.kind, new byte[0]))
                .isInstanceOf(Refusal.class);
        assertThat(town.forecaster.exportModel(0)).isEqualTo(model);

        SensorModel impossible = SensorModel.decode(town.kind, model);
        impossible.track.heldSeconds = Float.NaN;
        assertThatThrownBy(() -> Forecaster.validateModel(town.kind, ModelInternals.encode(impossible)))
                .hasMessageContaining("impossible");
    }

    @Test
    void readersNeverLeaveAnOlderReadingsForecastInTheCache() {
        Town town = new Town(Kind.PARKING_BAY, 1);
        AtomicBoolean done = new AtomicBoolean();
        CompletableFuture<Void> reader = CompletableFuture.runAsync(() -> {
            while (!done.get()) {
                town.probabilities(Range.atLeast(1));
            }
        });
        try {
            for (int reading = 0; reading < 20_000; reading++) {
                town.forecaster.learn(0, reading % 2, START);
                assertThat(town.probabilities(Range.atLeast(1))[0]).isEqualTo(reading % 2 == 0 ? LEAST_DOUBT : SURE);
            }
        } finally {
            done.set(true);
        }
        reader.join();
    }
}
