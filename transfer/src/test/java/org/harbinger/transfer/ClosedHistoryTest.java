package org.harbinger.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.harbinger.api.Kind;
import org.harbinger.api.PushedReading;
import org.harbinger.api.Sensor;
import org.harbinger.core.forecast.model.Habits;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A feed goes on counting the bikes of a closed station. Those counts are no readings. */
@Tag("fast")
class ClosedHistoryTest {
    private static final int ROWS = 100;
    private static final PushedReading CLOSED_AT_THE_END =
            PushedReading.outOfService("a", 1000L * (1_790_000_000 + 300 * (ROWS - 1)));

    private final Desk desk;

    ClosedHistoryTest(@TempDir Path folder) {
        desk = new Desk(folder);
        desk.register(Sensor.of("a", "bike-dock", "g", 1, 2));
    }

    @ParameterizedTest
    @CsvSource({
        "is_renting,true,false",
        "is_installed,1,0",
        "is_renting,1.0,0.0",
        "out_of_service,,yes",
        "status,open,Closed"
    })
    void aStationThatEndsClosedIsOutOfServiceAndKeepsOnlyItsHabits(String column, String open, String closed)
            throws IOException {
        ImportReport report = desk.loadHistory(history(column, open, closed, row -> row == ROWS - 1));
        assertThat(report.refused()).isZero();
        assertThat(report.summary()).contains("99 readings", "1 rows say that their sensor was out of service");
        assertThat(hasEvidence()).isFalse();
        assertThat(Habits.isBlank(Kind.BIKE_DOCK, model())).isFalse();
        assertThat(desk.registry.pushed).containsExactly(CLOSED_AT_THE_END);
    }

    @Test
    void oneThatOpensAgainLearnsNothingFromItsClosure() throws IOException {
        String file = history("is_renting", "true", "false", row -> row / 10 == 5);
        desk.loadHistory(file.replaceAll(",\\d+,false", ",,true"));
        byte[] withGap = model();
        desk.loadHistory(file);
        assertThat(model()).isEqualTo(withGap);
        assertThat(desk.registry.pushed).isEmpty();
        assertThat(hasEvidence()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"-9999", "''"})
    void oneWhoseLastRowGivesNoValueIsInDoubt(String last) throws IOException {
        long endSeconds = 1_790_000_000 + 300 * ROWS;
        desk.loadHistory(
                history("is_renting", "true", "false", _ -> false) + "a," + endSeconds + "," + last + ",true\n");

        assertThat(desk.registry.pushed).containsExactly(PushedReading.unknown("a", 1000 * endSeconds));
    }

    @Test
    void oneThatWasNeverOpenGetsNoModel() throws IOException {
        desk.loadHistory(history("is_renting", "true", "false", _ -> true));
        assertThat(desk.registry.models).isEmpty();
        assertThat(desk.registry.pushed).containsExactly(CLOSED_AT_THE_END);
    }

    @Test
    void returnsMatterOnlyToFreeDocks() throws IOException {
        String file = history("is_returning", "true", "false", row -> row == ROWS - 1);
        desk.loadHistory(file);
        assertThat(hasEvidence()).isTrue();
        desk.columns.put(Column.VALUE, "num_docks_available");
        desk.loadHistory(file.replace("value", "num_docks_available"));
        assertThat(hasEvidence()).isFalse();
    }

    private byte[] model() {
        return desk.registry.models.get("a");
    }

    private boolean hasEvidence() {
        return !Arrays.equals(model(), Habits.alone(Kind.BIKE_DOCK, model()));
    }

    private static String history(String column, String open, String closed, IntPredicate isClosed) {
        return IntStream.range(0, ROWS)
                .mapToObj(row -> "a," + (1_790_000_000 + 300 * row) + "," + (8 + row % 3) + ","
                        + (isClosed.test(row) ? closed : open) + "\n")
                .collect(Collectors.joining("", "id,time,value," + column + "\n", ""));
    }
}
