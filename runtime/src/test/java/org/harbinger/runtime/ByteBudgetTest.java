package org.harbinger.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.harbinger.runtime.ByteBudget.Share;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

@Tag("fast")
class ByteBudgetTest {
    private static final long MOST_BYTES = 64 << 20;

    private final ByteBudget budget = new ByteBudget(MOST_BYTES);
    private final List<ByteBudget.Charge> busy = new ArrayList<>();

    /** So many callers ask in turn, until none is given any more. */
    private void crowd(Share share, int callers, long bytesEach) {
        for (long before = -1; before != budget.heldBytes(); ) {
            before = budget.heldBytes();
            for (int n = 0; n < callers; n++) {
                busy.add(budget.open(share + " " + n, share));
                var _ = busy.getLast().add(bytesEach);
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"PUSH, 400, 140000", "PUSH, 20000, 9000", "STANDING, 400, 140000"})
    void aCrowdLeavesRoomForRequestsOfOtherSortsThatAreLargerThanItsOwn(Share share, int callers, long bytesEach) {
        crowd(share, callers, bytesEach);

        assertThat(budget.open("app", Share.LARGE).add(2 << 20)).isTrue();
        assertThat(budget.open("scraper", Share.STRANGER).add(1 << 20)).isTrue();
        assertThat(budget.open("operator", Share.OPERATOR).add(2 << 20)).isTrue();
    }

    @ParameterizedTest
    @EnumSource(names = {"PUSH", "SMALL", "LARGE", "STANDING"})
    void aCrowdLeavesRoomForManyOfItsOwnSortThatAskForLess(Share share) {
        crowd(share, 400, 140_000);

        for (int n = 0; n < 50; n++) {
            assertThat(budget.open("modest " + n, share).add(50_000)).isTrue();
        }
    }

    @Test
    void aCrowdThatHasLeftCostsNothing() {
        crowd(Share.SMALL, 400, 140_000);
        assertThat(budget.heldBytes()).isBetween(MOST_BYTES * 3 / 4, MOST_BYTES);
        busy.forEach(ByteBudget.Charge::close);

        assertThat(budget.open("first", Share.CONNECTION).add(MOST_BYTES * 3 / 4))
                .isTrue();
        assertThat(budget.open("second", Share.CONNECTION).add(MOST_BYTES * 3 / 16))
                .isTrue();
    }
}
