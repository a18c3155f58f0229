package org.harbinger.core.plan;

import static org.assertj.core.api.Assertions.assertThat;

import org.harbinger.api.Area;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.junit.jupiter.api.Test;

/** Half of a town's listed bays, whose {@code max_age_s} is 1,800, have been silent for a day. */
class LongOutageTest {
    private static final int HOUR = 3600;
    private static final int BAYS = 200;
    private static final int MAX_AGE_SECONDS = 1800;
    private static final Query ALL = Query.of("parking-bay", Area.EVERYWHERE, Range.atLeast(1), Mode.COUNT);

    private final Town town = Town.still(BAYS, MAX_AGE_SECONDS);

    LongOutageTest() {
        triesOfSilentBays(HOUR);
        town.silent = slot -> slot % 2 == 0;
        triesOfSilentBays(24 * HOUR);
    }

    @Test
    void theyAreTriedFarLessOftenThanTheyWouldBeRenewed() {
        int renewals = BAYS / 2 * 8 * HOUR / MAX_AGE_SECONDS;

        assertThat(triesOfSilentBays(8 * HOUR)).isBetween(renewals / 3L, renewals * 2L / 3);
    }

    @Test
    void oneThatReturnsAloneIsHeardWithinItsMaxAgeAndAnHour() {
        town.silent = slot -> slot % 2 == 0 && slot != 100;

        triesOfSilentBays(MAX_AGE_SECONDS + HOUR);

        assertThat(town.table.misses(100)).isZero();
    }

    private long triesOfSilentBays(int seconds) {
        long tries = 0;
        for (int passed = 0; passed < seconds; passed += 600) {
            town.ask(ALL);
            tries += town.pass(600).stream()
                    .filter(contact -> town.silent.test(contact.slot()))
                    .count();
        }
        return tries;
    }
}
