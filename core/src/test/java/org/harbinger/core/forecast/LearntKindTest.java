package org.harbinger.core.forecast;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.List;
import java.util.stream.IntStream;
import org.harbinger.api.Family;
import org.harbinger.api.Kind;
import org.harbinger.core.forecast.model.LearningRules;
import org.harbinger.core.forecast.model.ModelInternals;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/** A kind with no history is livelier than an untrained network expects, which only its shard's readings have shown. */
@Tag("fast")
class LearntKindTest {
    static final List<Kind> KINDS = List.of(Kind.PARKING_BAY, Kind.BIKE_DOCK);

    @ParameterizedTest
    @FieldSource("KINDS")
    void anotherClusterThatTakesWhatWasLearntIsNoSurer(Kind kind) {
        assertNoSurer(kind, LearningRules.CURRENT);
    }

    @ParameterizedTest
    @FieldSource("KINDS")
    void norIsItBeforeAnUpgradeIsFinalized(Kind kind) {
        assertNoSurer(kind, LearningRules.SHORT_SIGHTED);
    }

    private static void assertNoSurer(Kind kind, LearningRules rules) {
        Town town = new Town(kind, 1000);
        town.forecaster.learnBy(rules);
        town.liveliness = 10;
        IntStream.range(0, town.size).forEach(town::read);
        town.run(10 * Town.MINUTE, 5);
        town.now += 3 * Town.MINUTE;
        Forecaster old = town.forecaster;
        town.forecaster = town.restored();
        double expectedWrong = town.mark(town.usualRange()).expectedWrong();

        town.forecaster = town.newForecaster();
        town.forecaster.learnBy(rules);
        IntStream.range(0, town.size).forEach(slot -> town.forecaster.importModel(slot, old.exportModel(slot)));
        double untaught = town.mark(town.usualRange()).expectedWrong();
        if (kind.family() == Family.COUNT && rules.learnsKindSwing()) {
            // The sensors' models show the kind's swing by themselves.
            assertThat(untaught).isGreaterThan(expectedWrong);
        } else {
            assertThat(untaught).isLessThan(0.7 * expectedWrong);
        }
        town.forecaster.uploadKindModel(old.exportLearnt());

        assertThat(town.mark(town.usualRange()).expectedWrong()).isCloseTo(expectedWrong, withinPercentage(10));
    }

    @Test
    void aCorrectedModelIsRefusedIfDamagedOrOfAnotherFamily() {
        Town town = new Town(Kind.BIKE_DOCK, 100);
        byte[] trained = ModelInternals.encodeUntrained(town.kind);
        assertThat(town.forecaster.exportCorrected(trained)).isEqualTo(trained);
        town.run(Town.HOUR, 5);
        byte[] corrected = town.forecaster.exportCorrected(trained);
        assertThat(Forecaster.isLearnt(corrected)).isFalse();
        assertThat(town.forecaster.exportCorrected(corrected)).isEqualTo(corrected);

        assertThatThrownBy(() -> Forecaster.validateKindModel(Kind.PARKING_BAY, corrected))
                .hasMessageContaining("another family");
        corrected[corrected.length - 100]++;
        assertThatThrownBy(() -> Forecaster.validateKindModel(town.kind, corrected))
                .hasMessageContaining("damaged");
    }

    @Test
    void firstReadingsTeachNothing() {
        Town town = new Town(Kind.BIKE_DOCK, 10);
        IntStream.range(0, town.size).forEach(town::read);

        assertThat(town.forecaster.exportLearnt()).isNull();
    }
}
