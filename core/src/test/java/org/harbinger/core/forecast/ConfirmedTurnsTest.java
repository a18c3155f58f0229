package org.harbinger.core.forecast;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.harbinger.core.forecast.Town.MINUTE;

import java.util.Arrays;
import java.util.List;
import org.harbinger.api.Kind;
import org.harbinger.core.forecast.model.LearningRules;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.FieldSource;

/** Neighbours make a sensor sure of a move, or move its expected value far, only once three near it have made that very turn. */
@Tag("fast")
class ConfirmedTurnsTest {
    static final List<Kind> KINDS = List.of(Kind.RIVER_GAUGE, Kind.AIR_MONITOR, Kind.BIKE_DOCK);

    @ParameterizedTest
    @FieldSource("KINDS")
    void aSecondStormInOneTownIsNotSureInTheOther(Kind kind) {
        for (int apartKilometers : new int[] {20, 60, 150}) {
            for (int calmRounds : new int[] {1, 6, 11}) {
                Towns towns = secondStormInTheFirstTown(kind, LearningRules.CURRENT, apartKilometers, calmRounds);

                for (int slot : towns.slotsOf(1)) {
                    assertThat(towns.chanceAbove(slot, 0.5)).isLessThan(0.35);
                    assertThat(towns.expected(slot)).isCloseTo(0, within(0.4));
                }
            }
        }
    }

    @ParameterizedTest
    @FieldSource("KINDS")
    void untilThreeOfItsOwnSensorsShowIt(Kind kind) {
        Towns towns = secondStormInTheFirstTown(kind, LearningRules.CURRENT, 60, 6);
        int[] second = towns.slotsOf(1);
        int[] rest = Arrays.copyOfRange(second, 3, second.length);

        towns.push(Arrays.copyOf(second, 2), 1);
        assertInDoubt(towns, rest, 0, 1);
        towns.push(new int[] {second[2]}, 1);

        for (int slot : rest) {
            assertThat(towns.chanceAbove(slot, 0.5)).isGreaterThan(0.9);
            assertThat(towns.expected(slot)).isCloseTo(1, within(0.2));
        }
    }

    @ParameterizedTest
    @FieldSource("KINDS")
    void theEndOfASharedStormInOneTownLeavesTheOtherInDoubt(Kind kind) {
        Towns towns = new Towns(kind, LearningRules.CURRENT, 1, 60, 135, 30);
        towns.pushRounds(6, 1);

        towns.push(towns.slotsOf(0), 0);
        towns.now += MINUTE / 2;

        assertInDoubt(towns, towns.slotsOf(1), 1, 0);
    }

    @ParameterizedTest
    @FieldSource("KINDS")
    void soDoStormsOnEitherSideOfATown(Kind kind) {
        Towns towns = new Towns(kind, LearningRules.CURRENT, 1, 60, 70, 20, 70);

        towns.push(towns.slotsOf(0), 1);
        towns.push(towns.slotsOf(2), 1);
        towns.now += MINUTE / 2;

        assertInDoubt(towns, towns.slotsOf(1), 0, 1);
    }

    @ParameterizedTest
    @CsvSource({"0, 1", "0, 40", "6, 1", "6, 40"})
    void twoWildSensorsConfirmNothingHoweverOftenTheySpeak(int stormRounds, double storms) {
        for (Kind kind : KINDS) {
            Towns towns = new Towns(kind, LearningRules.CURRENT, 1, 0, 100);
            towns.pushRounds(stormRounds, 1);
            towns.pushRounds(3, 0);
            for (int times = 1; times <= 6; times++) {
                towns.push(new int[] {0, 1}, storms * (1 + times / 4.0));
                towns.now += MINUTE / 2;

                assertThat(towns.chanceAbove(2, 0.5)).isLessThan(0.35);
                assertThat(towns.expected(2)).isCloseTo(0, within(0.5));
            }
        }
    }

    /** The second town's readings of one moment fit a slope as well as a step, and the first town's go on rising. */
    @Test
    void aRiseThatGoesOnInOneTownIsNotSureInTheOther() {
        for (int seed = 0; seed < 20; seed++) {
            Towns towns = new Towns(KINDS.get(seed % KINDS.size()), LearningRules.CURRENT, seed, 60, 70, 20);
            towns.pushRounds(1, 1);
            for (int step = 1; step <= 3; step++) {
                towns.push(towns.slotsOf(0), 1 + step / 2.0);
                towns.now += 2 * MINUTE;

                assertThat(towns.chanceAbove(towns.slotsOf(1)[0], 1.3)).isLessThan(0.9);
            }
        }
    }

    @Test
    void sentinelsAreWorthReadingUntilALikelyTurnIsConfirmed() {
        Towns towns = new Towns(Kind.RIVER_GAUGE, LearningRules.CURRENT, 1, 0, 100);
        towns.pushRounds(6, 1);

        towns.push(new int[] {0, 1}, 0);
        assertThat(towns.forecaster.sharedWorth(50, towns.now)).isGreaterThan(4);
        towns.push(new int[] {2}, 0);
        assertThat(towns.forecaster.sharedWorth(50, towns.now)).isLessThan(1);
    }

    /** What a sensor did across a storm and its end says nothing of how far it follows the next. */
    @Test
    void aConfirmedStormAfterAnEarlierOneMovesTheRestAsFarAsItsSensorsWent() {
        for (int seed = 0; seed < 60; seed++) {
            Towns towns = new Towns(KINDS.get(seed % KINDS.size()), LearningRules.CURRENT, seed, 0, 60);
            towns.pushRounds(1 + seed % 2, 0.5);
            towns.pushRounds(2, 1);
            towns.pushRounds(1, 0);
            for (int slot = 0; slot < 10; slot++) {
                towns.now += 2000;
                towns.push(new int[] {slot}, 1);
            }

            for (int slot = 10; slot < 60; slot++) {
                assertThat(towns.chanceAbove(slot, 0.5)).isGreaterThan(0.5);
                assertThat(towns.chanceAbove(slot, 2)).isLessThan(0.5);
            }
        }
    }

    @Test
    void aCopyKnowsWhereATurnWasConfirmed() {
        Towns towns = secondStormInTheFirstTown(Kind.RIVER_GAUGE, LearningRules.CURRENT, 60, 6);
        int[] second = towns.slotsOf(1);
        towns.push(Arrays.copyOf(second, 2), 1);

        towns.forecaster.importShared(towns.forecaster.exportShared());

        assertInDoubt(towns, new int[] {second[3]}, 0, 1);
        towns.push(new int[] {second[2]}, 1);
        assertThat(towns.chanceAbove(second[3], 0.5)).isGreaterThan(0.9);
    }

    @Test
    void theOtherTownIsInDoubtBeforeAnUpgradeIsFinalizedToo() {
        Towns towns = secondStormInTheFirstTown(Kind.RIVER_GAUGE, LearningRules.UNCORROBORATED, 60, 6);

        assertInDoubt(towns, towns.slotsOf(1), 0, 1);
        towns.forecaster.learnBy(LearningRules.CURRENT);
        assertInDoubt(towns, towns.slotsOf(1), 0, 1);
    }

    @Test
    void aStormOverOneTownStaysSureThroughAnUpgrade() {
        Towns towns = new Towns(Kind.RIVER_GAUGE, LearningRules.UNCORROBORATED, 1, 0, 100);
        towns.push(Arrays.copyOf(towns.slotsOf(0), 30), 1);
        assertThat(towns.chanceAbove(50, 0.5)).isGreaterThan(0.9);
        Forecaster restarted = towns.restarted(LearningRules.UNCORROBORATED);

        towns.forecaster.learnBy(LearningRules.CURRENT);
        restarted.learnBy(LearningRules.CURRENT);

        assertThat(towns.chanceAbove(50, 0.5)).isGreaterThan(0.9);
        assertThat(restarted.exportShared()).isEqualTo(towns.forecaster.exportShared());
    }

    private static Towns secondStormInTheFirstTown(
            Kind kind, LearningRules rules, int apartKilometers, int calmRounds) {
        Towns towns = new Towns(kind, rules, 1, apartKilometers, 135, 30);
        towns.pushRounds(6, 1);
        towns.pushRounds(calmRounds, 0);
        towns.push(towns.slotsOf(0), 1);
        towns.now += MINUTE / 2;
        return towns;
    }

    /** They last gave one level, and their district has turned to another. */
    private static void assertInDoubt(Towns towns, int[] slots, double own, double turned) {
        for (int slot : slots) {
            double above = towns.chanceAbove(slot, (own + turned) / 2);
            assertThat(turned > own ? above : 1 - above).isBetween(0.1, 0.35);
            assertThat(towns.expected(slot)).isCloseTo(own, within(0.25));
        }
    }
}
