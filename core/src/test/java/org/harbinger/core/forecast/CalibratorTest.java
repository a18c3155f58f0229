package org.harbinger.core.forecast;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.harbinger.core.forecast.Town.HOUR;
import static org.harbinger.core.forecast.Town.MINUTE;

import it.unimi.dsi.fastutil.floats.FloatUnaryOperator;
import java.util.SplittableRandom;
import org.harbinger.api.Family;
import org.harbinger.core.forecast.model.Maths;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("fast")
class CalibratorTest {
    private Calibrator calibrator = new Calibrator(Family.CONTINUOUS);
    private final SplittableRandom random = new SplittableRandom(1);
    private long now = Town.START;

    /** Thirty tests a second, of chances whose real log odds are given. */
    private void test(long millis, long ageMillis, float moved, FloatUnaryOperator realLogOdds) {
        for (long end = now + millis; now < end; now += 33) {
            float stated = random.nextFloat(-4, 4);
            boolean reached = random.nextFloat() < Maths.sigmoid(realLogOdds.apply(stated));
            calibrator.learn(Maths.sigmoid(stated), basis(ageMillis, moved), reached, 1, now);
        }
    }

    private static Calibrator.Basis basis(long ageMillis, float moved) {
        return new Calibrator.Basis(ageMillis, moved, true);
    }

    @Test
    void forecastsFromBeforeAndAfterAMoveAreMendedApartAtTheSameAge() {
        Calibrator.Basis before = new Calibrator.Basis(MINUTE, 1, true);
        Calibrator.Basis after = new Calibrator.Basis(MINUTE, 1, false);
        for (long end = now + MINUTE; now < end; now += 33) {
            float stated = random.nextFloat(-4, 4);
            calibrator.learn(Maths.sigmoid(stated), before, random.nextFloat() < Maths.sigmoid(stated + 1), 1, now);
            calibrator.learn(Maths.sigmoid(stated), after, random.nextFloat() < Maths.sigmoid(2 * stated), 1, now);
        }

        assertThat(calibrator.correct(Maths.sigmoid(-1), before)).isCloseTo(0.5f, within(0.07f));
        assertThat(calibrator.correct(Maths.sigmoid(-1), after)).isCloseTo(Maths.sigmoid(-2), within(0.05f));
    }

    @Test
    void aSharedErrorOfOldReadingsIsMendedInAMinuteEvenAtOneHalf() {
        test(MINUTE, HOUR, 0, stated -> stated + 1);

        assertThat(calibrator.correct(0.5f, basis(HOUR, 0))).isCloseTo(Maths.sigmoid(1), within(0.05f));
        assertThat(calibrator.correct(0.5f, basis(1000, 0))).isCloseTo(0.5f, within(0.01f));
    }

    @Test
    void anErrorWhereDistrictsHaveMovedStaysThere() {
        for (int round = 0; round < 30; round++) {
            test(10_000, HOUR, 1, stated -> stated / 2);
            test(10_000, HOUR, 0, stated -> stated);
        }

        assertThat(calibrator.correct(Maths.sigmoid(2), basis(HOUR, 1))).isCloseTo(Maths.sigmoid(1), within(0.04f));
        assertThat(calibrator.correct(Maths.sigmoid(2), basis(HOUR, 0))).isCloseTo(Maths.sigmoid(2), within(0.03f));
    }

    @Test
    void movedDistrictsOfTwoStatesShareASpellThatCalmOnesDoNot() {
        calibrator = new Calibrator(Family.TWO_STATE);
        for (int round = 0; round < 6; round++) {
            test(10_000, HOUR, 1, stated -> stated + 1);
            test(10_000, HOUR, 0, stated -> stated + 1);
        }

        assertThat(calibrator.correct(0.5f, basis(HOUR, 1))).isCloseTo(Maths.sigmoid(1), within(0.05f));
        assertThat(calibrator.correct(0.5f, basis(HOUR, 0))).isCloseTo(0.5f, within(0.05f));
    }

    @Test
    void noEvidenceReversesTheOrderOfTwoChances() {
        for (int round = 0; round < 50; round++) {
            float slope = random.nextFloat(-2, 2);
            test(5000, random.nextLong(HOUR), random.nextFloat(), stated -> slope * stated);
            long ageMillis = random.nextLong(HOUR);
            float moved = random.nextFloat();
            float before = 0;
            for (float logOdds = -12; logOdds < 12; logOdds += 0.1f) {
                float chance = calibrator.correct(Maths.sigmoid(logOdds), basis(ageMillis, moved));
                assertThat(chance).isBetween(before - 1e-5f, 1f);
                before = chance;
            }
        }
    }
}
