package org.harbinger.core.plan;

import static org.assertj.core.api.Assertions.assertThat;

import org.harbinger.api.Family;
import org.harbinger.api.Mode;
import org.harbinger.api.Purpose;
import org.harbinger.api.Query;
import org.harbinger.api.Reason;
import org.harbinger.core.plan.wire.Bulletin;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** In one ward, a greedy app asks about most streets, and a modest one about a place among them and a place beyond. */
class RationingTest {
    private static final int HOUR = 3600;
    private static final int BAYS = 600;
    private static final int GREEDY_BAYS = 500;
    private static final Query AMONG = Town.near(100, Mode.RELIABLE);
    private static final Query BEYOND = Town.near(570, Mode.RELIABLE);
    /** A 121 s poll is wrong about 3.3% of these bays, and we may be 1.1 times that, plus 0.2 points. */
    private static final double ALLOWED_WRONG = 1.1 * 0.033 + 0.002;

    /** The last two are the shares of bays that the modest app's answers had wrong. */
    private record Spell(double readsPerHour, double wrongAmong, double wrongBeyond) {}

    private final Town town = new Town(BAYS);

    @ParameterizedTest
    @EnumSource(names = {"RELIABLE", "TOP"})
    void aGreedyAppCostsItsRationAndAnotherKeepsAnswersAsGoodAsAPollers(Mode mode) {
        Town calm = new Town(BAYS);
        play(calm, 6, null);
        double calmReads = play(calm, 6, null).readsPerHour;

        Spell onSavings = play(town, 2, mode);
        play(town, 4, mode);
        Spell rationed = play(town, 6, mode);

        assertThat(onSavings.readsPerHour).isGreaterThan(20);
        assertThat(town.leader.rationedApps()).containsExactly("greedy");
        // The quota is 12. The debt swings with the price, and the greedy app pays for some reads that both need.
        assertThat(rationed.readsPerHour - calmReads).isBetween(9.75, 13.5);
        assertThat((double) (town.contacts.size() - calm.contacts.size()) / BAYS)
                .isBetween(12 * 12.0, 12 * 12.0 + 45);
        assertThat(rationed.wrongAmong).isLessThan(ALLOWED_WRONG);
        assertThat(rationed.wrongBeyond).isLessThan(ALLOWED_WRONG);
    }

    @Test
    void aShardThatIsRebuiltEveryMinuteForgivesNoDebt() {
        for (int minute = 0; minute < 4 * 60; minute++) {
            for (int bay = 0; bay < GREEDY_BAYS; bay += 10) {
                town.ask(Town.near(bay, Mode.RELIABLE));
            }
            town.pass(60, AMONG);
            town.leader.importState(town.leader.exportState());
        }

        assertThat(town.leader.rationedApps()).hasSize(1);
    }

    @Test
    void anHourNearTheLegalLimitIsServedExactlyAsWithoutRations() {
        Town unrationed = new Town(BAYS);
        unrationed.leader.setAppReadsPerHour(30);
        town.changeSeconds = 900;
        unrationed.changeSeconds = 900;

        assertThat(play(town, 1, Mode.TOP).readsPerHour).isGreaterThan(20);
        play(unrationed, 1, Mode.TOP);

        assertThat(town.contacts).isEqualTo(unrationed.contacts);
    }

    @Test
    void aRationedAppIsToldWhyAndRecoversOnceItStops() {
        play(town, 4, Mode.TOP);
        town.pass(180);
        float value = 1.01f * (float) town.leader.price();

        town.app = "greedy";
        assertThat(town.leader.request(530, value, Purpose.QUERY, town.nowMillis, town))
                .isEqualTo(Reason.BUDGET);
        town.app = "modest";
        assertThat(town.leader.request(530, value, Purpose.QUERY, town.nowMillis, town))
                .isNull();

        play(town, 2, null);
        assertThat(town.leader.rationedApps()).isEmpty();
    }

    @Test
    void debtsOutlastTheLeaderAndASnapshot() {
        play(town, 6, Mode.RELIABLE);
        Planner restored = town.newPlanner();
        restored.importState(town.leader.exportState());
        assertThat(restored.rationedApps()).containsExactly("greedy");

        town.leader = town.follower;
        town.follower = town.newPlanner();
        town.leader.lead(town.nowMillis);

        assertThat(play(town, 1, Mode.RELIABLE).readsPerHour).isLessThan(17);
    }

    @Test
    void aSnapshotWithoutDebtsOpens() {
        town.leader.importState(Bulletin.newBuilder()
                .setPrices(new Prices(Family.TWO_STATE).list())
                .build()
                .toByteArray());

        assertThat(town.pass(600, AMONG)).isNotEmpty();
        assertThat(town.leader.rationedApps()).isEmpty();
    }

    /** {@code greedy} is how the greedy app asks, if it does. */
    private static Spell play(Town town, int hours, @Nullable Mode greedy) {
        int before = town.contacts.size();
        int asked = 0;
        double among = 0;
        double beyond = 0;
        for (int second = 0; second < hours * HOUR; second++) {
            town.app = "greedy";
            for (int i = 0; greedy != null && i < 4; i++) {
                town.ask(Town.near((4 * second + i) * 37 % GREEDY_BAYS, greedy));
            }
            if (second % 5 == 0) {
                town.app = "modest";
                town.ask(AMONG);
                among += town.wrongShare();
                town.ask(BEYOND);
                beyond += town.wrongShare();
                asked++;
            }
            town.pass(1);
        }
        return new Spell((double) (town.contacts.size() - before) / BAYS / hours, among / asked, beyond / asked);
    }
}
