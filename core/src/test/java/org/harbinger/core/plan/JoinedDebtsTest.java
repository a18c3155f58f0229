package org.harbinger.core.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.harbinger.core.plan.wire.AppDebts;
import org.harbinger.core.plan.wire.Debts;
import org.junit.jupiter.api.Test;

class JoinedDebtsTest {

    /** Both still have wards from before the split that parted them. */
    @Test
    void eachWardKeepsWhatAppsOwedInItsOwnHalf() {
        Debts lower = Debts.newBuilder()
                .addAllFirstCells(List.of(10L, 20L, 60L))
                .addApps(owing("a", 1f, 2f, 9f))
                .build();
        Debts upper = Debts.newBuilder()
                .addAllFirstCells(List.of(10L, 40L, 70L))
                .addApps(owing("a", 9f, 3f, 4f))
                .addApps(owing("b", 9f, 5f, 6f))
                .build();

        Debts joined = AppQuotas.joined(lower, upper, 50);

        assertThat(joined.getFirstCellsList()).containsExactly(0L, 20L, 50L, 70L);
        assertThat(joined.getAppsList()).containsExactly(owing("a", 1f, 2f, 3f, 4f), owing("b", 0f, 0f, 5f, 6f));
    }

    private static AppDebts owing(String app, Float... reads) {
        return AppDebts.newBuilder().setApp(app).addAllOwedReads(List.of(reads)).build();
    }
}
