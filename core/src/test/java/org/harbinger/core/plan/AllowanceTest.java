package org.harbinger.core.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.harbinger.api.Purpose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** An app has spent its allowance for verifying, and then its shard gets another planner. */
@Tag("fast")
class AllowanceTest {
    private final Town town = new Town(2_000);

    @Test
    void aRebuiltShardGivesNoNewAllowance() {
        spend();
        Planner rebuilt = town.newPlanner();
        rebuilt.importState(town.leader.exportState());

        assertThat(readsGrantedBy(rebuilt, 1_000)).isLessThan(5);
    }

    @Test
    void aNewLeaderGivesNoNewAllowance() {
        spend();

        assertThat(readsGrantedBy(town.follower, 1_000)).isLessThan(5);
    }

    private void spend() {
        town.app = "greedy";
        town.pass(10);
        assertThat(readsGrantedBy(town.leader, 0)).isBetween(200L, 300L);
        town.pass(1);
    }

    private long readsGrantedBy(Planner planner, int firstSlot) {
        planner.lead(town.nowMillis);
        return IntStream.range(firstSlot, firstSlot + 1_000)
                .filter(slot -> planner.request(slot, 1, Purpose.VERIFY, town.nowMillis, town) == null)
                .count();
    }
}
