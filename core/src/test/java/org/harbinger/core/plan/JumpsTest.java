package org.harbinger.core.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.junit.jupiter.api.Test;

/** Bays that are seldom free, and then only for a few minutes. The price is too high for demand to buy a read. */
class JumpsTest {
    private static final int BAYS = 200;
    private static final int JUMPER = 50;
    private static final Query LISTING = Town.near(JUMPER, Mode.RELIABLE);

    private final Town town = Town.still(BAYS, 1800);

    @Test
    void aJumpThatLastsIsNeverForecastAwayOnceItHasBeenRead() {
        learnOfSpikes();
        town.leader.setQualityPollSeconds(86_400);
        town.pass(10, LISTING);

        town.freeOnly(bay -> bay == JUMPER);
        town.pass(1, LISTING.withWaitMillis(1000).withThresholds(1, 0.1));

        for (int second = 0; second < 1800; second += 10) {
            town.ask(LISTING);
            town.pass(10);
            assertThat(town.chanceFree(JUMPER)).isGreaterThan(0.5f);
        }
    }

    /** The gaps vary, so that forecasts are learnt for several ages. */
    private void learnOfSpikes() {
        SplittableRandom random = new SplittableRandom(1);
        for (int round = 0; round < 600; round++) {
            int polls = 1 << random.nextInt(5);
            double staysFree = 0.02 + 0.98 * StrictMath.pow(0.85, polls);
            town.nowMillis += (polls - 1) * 121_000L;
            town.freeOnly(bay -> random.nextDouble() < (town.table.value(bay) > 0 ? staysFree : (1 - staysFree) / 49));
            town.poll(121);
        }
        town.freeOnly(_ -> false);
        town.poll(1000);
    }
}
