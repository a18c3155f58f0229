package org.harbinger.core.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("fast")
class LedgerTest {
    @Property(seed = "2", tries = 200)
    void noHourHoldsMoreContactsThanTheBudgetHoweverChargesAreTimedOrLost(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        int budget = random.nextBoolean() ? 30 : random.nextInt(1, 30);
        List<Long> contacts = new ArrayList<>();
        long fullAt = 0;
        long now = 0;
        while (contacts.size() < 200) {
            now += Ledger.waitMillis(fullAt, now) + (random.nextInt(40) == 0 ? random.nextInt(4_000_000) : 0);
            long closed = now + (random.nextInt(10) == 0 ? random.nextInt(600_000) : 0);
            contacts.add(random.nextBoolean() ? now : closed);
            fullAt = Ledger.afterContact(fullAt, closed, budget);
            if (random.nextInt(25) == 0) {
                // The ledger is lost, perhaps with one more probe on its way.
                if (Ledger.allows(fullAt, closed)) {
                    contacts.add(closed + 2_000);
                }
                fullAt = closed + Ledger.spentMillis(budget);
            }
            now = closed;
        }
        for (int i = budget; i < contacts.size(); i++) {
            assertThat(contacts.get(i) - contacts.get(i - budget)).isGreaterThanOrEqualTo(3_640_000);
        }
    }

    @Test
    void aFullBucketHoldsThreeReadsAndGainsOneEvery130Seconds() {
        long fullAt = 0;
        for (int left = 3; left > 0; left--) {
            assertThat(Ledger.available(fullAt, 0, 30)).isEqualTo(left);
            fullAt = Ledger.afterContact(fullAt, 0, 30);
        }
        assertThat(Ledger.waitMillis(fullAt, 0)).isEqualTo(130_000);
    }

    @Property(seed = "2", tries = 200)
    void noDayHoldsMoreThanADailyLimitAndNoHourMoreThanTheBudgetBesideIt(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        int budget = random.nextBoolean() ? 30 : random.nextInt(1, 30);
        int daily = random.nextInt(1, random.nextBoolean() ? 30 : 721);
        List<Long> contacts = new ArrayList<>();
        long fullAt = 0;
        long now = 0;
        while (contacts.size() < 1_500) {
            now += Ledger.waitMillis(fullAt, now) + (random.nextInt(400) == 0 ? random.nextInt(100_000_000) : 0);
            long closed = now + (random.nextInt(100) == 0 ? random.nextInt(600_000) : 0);
            contacts.add(random.nextBoolean() ? now : closed);
            fullAt = Ledger.afterContact(fullAt, closed, budget, daily);
            if (random.nextInt(25) == 0) {
                if (Ledger.allows(fullAt, closed)) {
                    contacts.add(closed + 2_000);
                }
                fullAt = closed + Ledger.spentMillis(budget, daily);
            }
            now = closed;
        }
        for (int i = 0; i < contacts.size(); i++) {
            assertThat(i < budget || contacts.get(i) - contacts.get(i - budget) >= 3_640_000)
                    .isTrue();
            assertThat(i < daily || contacts.get(i) - contacts.get(i - daily) >= 24 * 3_640_000L)
                    .isTrue();
        }
    }
}
