package org.harbinger.core.forecast;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;
import static org.harbinger.core.forecast.Town.HOUR;
import static org.harbinger.core.forecast.Town.MINUTE;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.harbinger.api.Kind;
import org.harbinger.api.Range;
import org.harbinger.core.forecast.model.SensorModel;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/** The release wrote these models and this shared state, and gave these chances from them. Never change either. */
@Tag("fast")
class ReleasedModelsTest {
    record Sample(Kind kind, double edge, float byKindModel, float bySharedState) {}

    static final List<Sample> SAMPLES = List.of(
            new Sample(Kind.PARKING_BAY, 1, 0.79760396f, 0.82312906f),
            new Sample(Kind.BIKE_DOCK, 10, 0.768301f, 0.721431f),
            new Sample(Kind.AIR_MONITOR, 21.5, 0.49881756f, 0.49995255f));

    @ParameterizedTest
    @FieldSource("SAMPLES")
    void uploadsForecastAsTheyDid(Sample sample) throws IOException {
        Town town = new Town(sample.kind, 1);
        town.forecaster.uploadKindModel(stored(sample, "kind"));
        town.forecaster.uploadModel(0, stored(sample, "sensor"));
        assertThat(chance(town.forecaster, sample)).isCloseTo(sample.byKindModel, within(1e-4f));
    }

    @ParameterizedTest
    @FieldSource("SAMPLES")
    void aSnapshotForecastsAsItDidAndGoesOnLearning(Sample sample) throws IOException {
        Town town = new Town(sample.kind, 40);
        town.forecaster.importShared(stored(sample, "shared"));
        town.forecaster.importModel(0, stored(sample, "sensor"));
        town.forecaster.finishImport();
        assertThat(chance(town.forecaster, sample)).isCloseTo(sample.bySharedState, within(1e-4f));

        town.now = town.forecaster.lastReadMillis(0);
        Forecaster restored = town.restored();
        town.run(HOUR, 5, restored);
        assertThat(restored.exportShared()).isEqualTo(town.forecaster.exportShared());
        assertThat(town.mark(town.usualRange()).sureAndWrong()).isLessThan(0.05);
    }

    @Test
    void aSnapshotTakenInAStormKeepsTheStorm() throws IOException {
        Town town = new Town(Kind.BIKE_DOCK, 1000);
        town.now = 1_728_088_440_000L;
        town.forecaster.importShared(stored("storm", "shared"));
        byte[] models = stored("storm", "sensors");
        int each = models.length / town.size;
        for (int slot = 0; slot < town.size; slot++) {
            town.forecaster.importModel(slot, Arrays.copyOfRange(models, slot * each, (slot + 1) * each));
        }
        town.forecaster.finishImport();

        assertThat(IntStream.range(0, town.size)
                        .filter(slot -> town.forecaster.disturbance(slot) > 0.3)
                        .count())
                .isCloseTo(607, withinPercentage(10));
        double expectedMatches = IntStream.range(0, town.size)
                .mapToDouble(slot -> town.forecaster.probability(slot, Range.atLeast(15), town.now))
                .sum();
        // How a storm bends a forecast is no part of the format, and may improve.
        assertThat(expectedMatches).isCloseTo(342.7, withinPercentage(5));

        Forecaster stored = town.forecaster;
        double[] calm = IntStream.range(0, town.size)
                .mapToDouble(slot -> SensorModel.decode(town.kind, stored.exportModel(slot)).track.anchorValue)
                .toArray();
        town.weather = (slot, _) -> Math.max(0, calm[slot] - (slot < 597 ? 8 : 0));
        town.run(2 * MINUTE, 3);
        assertThat(town.mark(town.usualRange()).bias()).isCloseTo(0, within(0.05));
    }

    private static float chance(Forecaster forecaster, Sample sample) {
        return forecaster.probability(0, Range.atLeast(sample.edge), forecaster.lastReadMillis(0) + 50 * MINUTE);
    }

    private static byte[] stored(Sample sample, String name) throws IOException {
        return stored(sample.kind.name(), name);
    }

    private static byte[] stored(String folder, String name) throws IOException {
        try (FileSystem zip = FileSystems.newFileSystem(Path.of("src/test/resources/released/be51a6c/models.zip"))) {
            return Files.readAllBytes(zip.getPath(folder, name));
        }
    }
}
