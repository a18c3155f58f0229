package org.harbinger.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.harbinger.api.Kind;
import org.harbinger.api.Sensor;
import org.harbinger.core.forecast.Forecaster;
import org.harbinger.core.forecast.model.Fitter;
import org.harbinger.core.table.SensorTable;
import org.harbinger.wire.Model;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class LearntKindBackupTest {
    private static final Kind KIND = Kind.BIKE_DOCK;

    @Test
    void whatWasLearntIsRestoredAndStandsInOnlyUntilAModelIsTrained(@TempDir Path folder) throws IOException {
        try (OneServer old = new OneServer(folder.resolve("old"));
                OneServer fresh = new OneServer(folder.resolve("fresh"))) {
            byte[] learnt = learnt();
            old.operator.putKindModel(KIND.name(), learnt).join();
            BackupCommand.save(old.operator, folder.resolve("learnt"));
            byte[] trained =
                    Fitter.train(KIND, List.of(), Fitter.Effort.QUICK, 1).kindModel();
            old.operator.putKindModel(KIND.name(), trained).join();
            BackupCommand.save(old.operator, folder.resolve("trained"));

            RestoreCommand.restore(fresh.operator, folder.resolve("learnt"));
            assertThat(BackupCommand.catalogOf(fresh.operator).kindModels())
                    .extracting(Model::model)
                    .containsExactly(learnt);
            assertThat(fresh.operator.kindModel(KIND.name()).join())
                    .as("a model that an import of history would keep")
                    .isEmpty();

            RestoreCommand.restore(fresh.operator, folder.resolve("trained"));
            RestoreCommand.restore(fresh.operator, folder.resolve("learnt"));
            assertThat(fresh.operator.kindModel(KIND.name()).join()).isEqualTo(trained);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aTrainedModelComesBackAsUploadedAndWithWhatHasCorrectedIt(boolean trainedFirst, @TempDir Path folder)
            throws IOException {
        try (OneServer old = new OneServer(folder.resolve("old"));
                OneServer fresh = new OneServer(folder.resolve("fresh"))) {
            byte[] trained =
                    Fitter.train(KIND, List.of(), Fitter.Effort.QUICK, 1).kindModel();
            byte[] corrected = taught().exportCorrected(trained);
            assertThat(corrected).isNotEqualTo(trained);
            old.operator.putKindModel(KIND.name(), corrected).join();
            BackupCommand.save(old.operator, folder.resolve("backup"));
            if (trainedFirst) {
                fresh.operator.putKindModel(KIND.name(), trained).join();
            }

            RestoreCommand.restore(fresh.operator, folder.resolve("backup"));

            assertThat(BackupCommand.catalogOf(fresh.operator).kindModels())
                    .extracting(Model::model)
                    .containsExactly(corrected);
            assertThat(fresh.operator.kindModel(KIND.name()).join()).isEqualTo(trained);
        }
    }

    @Test
    void aRestoreSaysThatItLeftOutAKindsModel(@TempDir Path folder) throws IOException {
        try (OneServer server = new OneServer(folder.resolve("cluster"))) {
            Path file = folder.resolve("backup");
            server.operator.putKindModel(KIND.name(), learnt()).join();
            BackupCommand.save(server.operator, file);
            server.operator
                    .putKindModel(
                            KIND.name(),
                            Fitter.train(KIND, List.of(), Fitter.Effort.QUICK, 1)
                                    .kindModel())
                    .join();

            CatalogRestore restore = new CatalogRestore(
                    server.operator, BackupFile.read(file, _ -> {}), Wholeness.basisOf(server.operator));

            assertThat(restore.run(Set.of(), false)).contains("Kept this cluster's own model of the kinds: bike-dock.");
        }
    }

    @Test
    void aKindsModelComesBackOnlyInItsOwnUnit(@TempDir Path folder) throws IOException {
        try (OneServer old = new OneServer(folder.resolve("old"));
                OneServer fresh = new OneServer(folder.resolve("fresh"))) {
            Path file = folder.resolve("backup");
            old.operator.putKindModel(KIND.name(), learnt()).join();
            BackupCommand.save(old.operator, file);
            fresh.operator
                    .putKind(new Kind(KIND.name(), "free docks", KIND.family(), KIND.min(), KIND.max()))
                    .join();

            RestoreCommand.restore(fresh.operator, file);
            assertThat(BackupCommand.catalogOf(fresh.operator).kindModels()).isEmpty();

            fresh.operator.putKind(KIND).join();
            RestoreCommand.restore(fresh.operator, file);
            assertThat(BackupCommand.catalogOf(fresh.operator).kindModels()).hasSize(1);
        }
    }

    private static byte[] learnt() {
        return taught().exportLearnt();
    }

    private static Forecaster taught() {
        SensorTable table = new SensorTable(1);
        Forecaster forecaster = new Forecaster(KIND, table);
        forecaster.add(table.add(Sensor.of("s", KIND.name(), "g", 0, 0), 1));
        table.publish();
        for (int read = 1; read <= 100; read++) {
            forecaster.learn(0, 3 + read % 2, read * 1_000_000L);
        }
        return forecaster;
    }
}
