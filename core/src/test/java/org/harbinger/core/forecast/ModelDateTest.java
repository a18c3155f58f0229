package org.harbinger.core.forecast;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.harbinger.api.Kind;
import org.harbinger.api.Refusal;
import org.harbinger.core.forecast.model.ModelInternals;
import org.harbinger.core.forecast.model.SensorModel;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("fast")
class ModelDateTest {
    @Test
    void aModelOfAnyFamilyIsRefusedOnlyIfItEndsInTheFuture() {
        for (Kind kind : List.of(Kind.PARKING_BAY, Kind.BIKE_DOCK, Kind.RIVER_GAUGE)) {
            SensorModel model = new SensorModel(kind);
            assertThatCode(() -> Forecaster.validateModelDate(ModelInternals.encode(model), 0))
                    .doesNotThrowAnyException();
            model.observe(1, Town.START);

            assertThatCode(() -> Forecaster.validateModelDate(ModelInternals.encode(model), Town.START - 1_000))
                    .doesNotThrowAnyException();
            assertThatThrownBy(
                            () -> Forecaster.validateModelDate(ModelInternals.encode(model), Town.START - Town.MINUTE))
                    .isInstanceOf(Refusal.class)
                    .hasMessageContaining("future");
        }
    }

    @Test
    void bytesThatAreNoModelAreRefused() {
        for (byte[] bytes : List.of(new byte[0], new byte[] {'S', 3, 9}, new byte[200])) {
            assertThatThrownBy(() -> Forecaster.validateModelDate(bytes, 0)).isInstanceOf(Refusal.class);
        }
    }
}
