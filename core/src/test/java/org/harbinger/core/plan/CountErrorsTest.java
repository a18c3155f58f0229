package org.harbinger.core.plan;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import org.harbinger.api.Area;
import org.harbinger.api.Family;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.core.plan.wire.Bulletin;
import org.junit.jupiter.api.Test;

/** Counts of the whole town are few beside the listings of one street, which set the price. */
class CountErrorsTest {
    private static final Query COUNT = Query.of("parking-bay", Area.EVERYWHERE, Range.atLeast(1), Mode.COUNT);
    private static final Query LISTING = Town.near(50, Mode.RELIABLE);

    private final Town town = new Town(2000);

    @Test
    void errorsThatCancelInATotalLeaveItsWeightAlone() throws Exception {
        town.pass(3 * 3600, COUNT);

        assertThat(countBoost(town.leader)).isLessThan(1.5f);
    }

    @Test
    void errorsThatAddUpRaiseItsWeightOnEveryReplica() throws Exception {
        town.changeSeconds = 24 * 3600;
        pass(60);

        for (int wave = 0; wave < 8; wave++) {
            town.setEvery(25, wave % 2 == 0);
            pass(15);
        }
        float raised = countBoost(town.leader);
        assertThat(raised).isGreaterThan(2);
        assertThat(countBoost(town.follower)).isEqualTo(countBoost(town.leader));
    }

    private void pass(int minutes) {
        for (int minute = 0; minute < minutes; minute++) {
            town.ask(COUNT);
            town.pass(60, LISTING);
        }
    }

    private static float countBoost(Planner planner) throws InvalidProtocolBufferException {
        Prices prices = new Prices(Family.TWO_STATE);
        prices.adopt(Bulletin.parseFrom(planner.exportState()).getPrices());
        return prices.countBoost();
    }
}
