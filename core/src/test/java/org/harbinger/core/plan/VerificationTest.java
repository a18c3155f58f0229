package org.harbinger.core.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.harbinger.api.Reason;
import org.harbinger.core.ledger.Ledger;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** One app asks for every read that it can get, in a shard of the usual size. */
@Tag("fast")
class VerificationTest {
    private final Town town = new Town(25_000);
    private final Verification verification = new Verification(town.table);

    @Test
    void anAppCannotRunADistrictAtItsLegalLimit() {
        int district = 2_000;
        hoard(district, 3600);

        double readsEach = (double) hoard(district, 3600) / district;

        // Three an hour each, and two repeats a second among them. Their ledgers would allow 27.
        assertThat(readsEach).isBetween(6.0, 6.7);
    }

    @Test
    void anAppThatHasSpentItsAllowanceLeavesAnothersWhole() {
        hoard(20_000, 300);

        assertThat(read("greedy", 24_000)).isEqualTo(Reason.BUDGET);
        assertThat(IntStream.range(24_000, 24_200).mapToObj(slot -> read("modest", slot)))
                .containsOnlyNulls();
    }

    @Test
    void anAppThatWatchesASensorLeavesAReadForOthers() {
        assertThat(read("modest", 1)).isNull();

        assertThat(hoard(1, 1800)).isGreaterThan(12);
        hoard(1, 600);

        assertThat(read("modest", 0)).isNull();
    }

    @Test
    void anAppThatAsksForMuchGivesWayAtABusyGateway() {
        hoard(1_000, 1);
        town.gatewayLoad = 0.8;

        assertThat(read("greedy", 2_000)).isEqualTo(Reason.GATEWAY_BUSY);
        assertThat(read("modest", 2_000)).isNull();
    }

    /** Asks for each of the first sensors every ten seconds, and counts the reads. */
    private int hoard(int sensors, int seconds) {
        int reads = 0;
        for (int second = 0; second < seconds; second += 10) {
            town.nowMillis += 10_000;
            for (int slot = 0; slot < sensors; slot++) {
                reads += read("greedy", slot) == null ? 1 : 0;
            }
        }
        return reads;
    }

    private @Nullable Reason read(String app, int slot) {
        town.app = app;
        Reason refusal = town.refusal(slot);
        refusal = refusal != null ? refusal : verification.pay(slot, town.nowMillis, town);
        if (refusal == null) {
            town.table.setFullAtMillis(slot, Ledger.afterContact(town.table.fullAtMillis(slot), town.nowMillis, 30));
        }
        return refusal;
    }
}
