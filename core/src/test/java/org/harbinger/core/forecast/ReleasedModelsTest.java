package org.harbinger.core.forecast;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.harbinger.core.forecast.Town.HOUR;
import static org.harbinger.core.forecast.Town.MINUTE;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.harbinger.api.Kind;
import org.harbinger.api.Range;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/** Release 0.1.0 wrote these models, and gave these chances from them. Never change either. */
class ReleasedModelsTest {
    record Sample(Kind kind, double edge, float byKindModel, float bySharedState) {}

    static final List<Sample> SAMPLES = List.of(
            new Sample(Kind.PARKING_BAY, 1, 0.2141419f, 0.18930462f),
            new Sample(Kind.BIKE_DOCK, 2, 0.5596479f, 0.5800099f),
            new Sample(Kind.AIR_MONITOR, 17, 0.012621227f, 0.008022104f));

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
        assertThat(chance(town.forecaster, sample)).isCloseTo(sample.bySharedState, within(1e-4f));

        town.now = town.forecaster.lastReadMillis(0);
        Forecaster restored = town.restored();
        town.run(HOUR, 5, restored);
        assertThat(restored.exportShared()).isEqualTo(town.forecaster.exportShared());
        assertThat(town.mark(town.usualRange()).sureAndWrong()).isLessThan(0.05);
    }

    private static float chance(Forecaster forecaster, Sample sample) {
        return forecaster.probability(0, Range.atLeast(sample.edge), forecaster.lastReadMillis(0) + 50 * MINUTE);
    }

    private static byte[] stored(Sample sample, String name) throws IOException {
        try (FileSystem zip = FileSystems.newFileSystem(Path.of("src/test/resources/released/0.1.0/models.zip"))) {
            return Files.readAllBytes(zip.getPath(sample.kind.name(), name));
        }
    }
}
