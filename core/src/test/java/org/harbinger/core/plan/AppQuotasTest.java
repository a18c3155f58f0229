package org.harbinger.core.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.harbinger.api.Sensor;
import org.harbinger.core.plan.wire.AppDebts;
import org.harbinger.core.table.SensorTable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("fast")
class AppQuotasTest {
    private final SensorTable table = new SensorTable(16);
    private final AppQuotas quotas = new AppQuotas(table);

    @Test
    void aDebtCutsBackOneAppInOneWard() {
        register(0, 6000);

        charge("greedy", 0, 40 * 2000);

        assertThat(cutBack("greedy")).isEqualTo(2000);
        assertThat(quotas.weight("greedy", 0)).isLessThan(0.01f);
        assertThat(cutBack("modest")).isZero();
    }

    @Test
    void aDebtStaysWithItsPlaceWhenTheShardGrows() {
        register(0, 4000);
        int first = table.slotsInCellOrder()[0];
        charge("greedy", first, 40 * 2000);

        register(4000, 8000);

        assertThat(quotas.debts().getFirstCellsList()).hasSize(4);
        assertThat(cutBack("greedy")).isBetween(2000L, 6000L);
        assertThat(quotas.weight("greedy", first)).isLessThan(0.01f);
    }

    @Test
    void aSmallShardIsNeverRationedByDefault() {
        register(0, 100);

        for (int hour = 0; hour < 100; hour++) {
            charge("greedy", 0, 30 * 100);
            quotas.repay(3600);
        }

        assertThat(quotas.debts().getAppsList()).isEmpty();
    }

    @Test
    void readsAheadAreChargedByStakes() {
        register(0, 2000);
        SplittableRandom random = new SplittableRandom(1);
        for (int second = 0; second < 4000; second++) {
            String app = second % 4 == 0 ? "b" : "a";
            float luck = random.nextFloat();
            IntStream.range(0, 2000).forEach(slot -> quotas.noteStake(app, slot, 1, 1, luck));
        }

        IntStream.range(0, 20 * 2000).forEach(read -> quotas.chargeAhead(read % 2000));

        assertThat(quotas.debts().getAppsList()).extracting(AppDebts::getApp).containsExactly("a", "b");
        assertThat(quotas.debts().getApps(0).getOwedReads(0)).isCloseTo(15, within(1f));
    }

    private void register(int from, int to) {
        for (int bay = from; bay < to; bay++) {
            table.add(Sensor.of("bay" + bay, "parking-bay", "g", bay * 1e-4, 0), 1);
        }
        table.publish();
        quotas.repay(0);
    }

    private void charge(String app, int slot, int reads) {
        for (int read = 0; read < reads; read++) {
            quotas.charge(app, slot);
        }
    }

    private long cutBack(String app) {
        return IntStream.range(0, table.slots())
                .filter(slot -> quotas.weight(app, slot) < 1)
                .count();
    }
}
