package org.harbinger.index.shard.old;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Tag;
import org.harbinger.core.ledger.Ledger;

@Tag("fast")
class SharedBudgetTest {
    private static final int STEP_MILLIS = 2_000;

    /** Both sides hoard and then spend all they may, while probes arm and cancel at random, or are lost. */
    @Property(seed = "3", tries = 150)
    void noHourHoldsMoreThanTheBudgetHoweverReadsReportsAndCancelsFall(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        int budget = random.nextBoolean() ? 30 : random.nextInt(SharedBudget.LEAST_BUDGET, 30);
        int changeOdds = 1 + random.nextInt(30);
        long gap = SharedBudget.leastGapMillis(budget);
        List<Long> contacts = new ArrayList<>();
        long fullAt = 0;
        long spentUntil = Long.MAX_VALUE / 2;
        boolean wanted = false;
        boolean shared = false;
        boolean hoarding = false;
        for (long now = 0; now < 30 * 3_600_000L; now += STEP_MILLIS) {
            hoarding ^= random.nextInt(hoarding ? 500 : 2_500) == 0;
            while (!hoarding && now >= spentUntil + gap) {
                spentUntil = Math.max(spentUntil, now - SharedBudget.burst(budget) * gap) + gap;
                contacts.add(now);
            }
            if (!hoarding && Ledger.allows(fullAt, now)) {
                contacts.add(now);
                wanted ^= random.nextInt(changeOdds) == 0;
                shared |= wanted;
                fullAt = Ledger.afterContact(fullAt, now, shared ? SharedBudget.readsPerHour(budget) : budget);
                if (random.nextInt(10) > 0) {
                    spentUntil = wanted ? Math.min(spentUntil, now) : Long.MAX_VALUE / 2;
                    if (shared && !wanted && random.nextInt(10) > 0) {
                        shared = false;
                        fullAt = SharedBudget.afterCancel(fullAt, now, budget);
                    }
                }
            }
        }
        for (int i = budget; i < contacts.size(); i++) {
            assertThat(contacts.get(i) - contacts.get(i - budget)).isGreaterThanOrEqualTo(3_640_000);
        }
    }

    @Property(seed = "3", tries = 150)
    void theSameHoldsForAStockDeviceWhoseEveryReportTakesFiveTriesAtOnce(@ForAll long seed) {
        Random luck = new Random(seed);
        int budget = luck.nextBoolean() ? 30 : luck.nextInt(9, 30);
        int changeOdds = 1 + luck.nextInt(30);
        long gap = SharedBudget.singleGapMillis(SharedBudget.leastGapMillis(budget), SharedBudget.burst(budget));
        List<Long> contacts = new ArrayList<>();
        long fullAt = 0;
        long reportAt = Long.MAX_VALUE;
        boolean wanted = false;
        boolean shared = false;
        boolean hoarding = false;
        for (long now = 0; now < 30 * 3_600_000L; now += 2_000) {
            hoarding ^= luck.nextInt(hoarding ? 500 : 2_500) == 0;
            if (!hoarding && now >= reportAt) {
                reportAt = now + gap;
                contacts.addAll(Collections.nCopies(5, now));
            }
            if (!hoarding && Ledger.allows(fullAt, now)) {
                contacts.add(now);
                wanted ^= luck.nextInt(changeOdds) == 0;
                shared |= wanted;
                fullAt = Ledger.afterContact(fullAt, now, shared ? SharedBudget.readsPerHour(budget) : budget);
                if (luck.nextInt(10) > 0) {
                    reportAt = wanted ? Math.min(reportAt, now + gap) : Long.MAX_VALUE;
                    if (shared && !wanted && luck.nextInt(10) > 0) {
                        shared = false;
                        fullAt = SharedBudget.afterReportWithRepeats(fullAt, now, budget);
                    }
                }
            }
        }
        for (int i = budget; i < contacts.size(); i++) {
            assertThat(contacts.get(i) - contacts.get(i - budget))
                    .as("of %d", budget)
                    .isGreaterThanOrEqualTo(3_640_000);
        }
    }

    /** No report is heard, and the arm goes on until a cancel reaches it. The sensor saves up, or makes five tries at once. */
    @Property(seed = "3", tries = 3_000)
    void aLoweredBudgetIsKeptIfItHasRoomForTheOldArmAndOneProbe(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        int armBudget = random.nextInt(9, 31);
        int share = armBudget - SharedBudget.readsPerHour(armBudget);
        int budget = random.nextInt(share + 1, armBudget);
        boolean single = random.nextBoolean();
        long gap = single ? 3_900_000 / (share / 5) : SharedBudget.leastGapMillis(armBudget);
        int burst = single ? 1 : SharedBudget.burst(armBudget);
        long reportsFrom = random.nextInt(2) * random.nextLong(3_600_000);
        long probesFrom = random.nextInt(2) * random.nextLong(3_600_000);
        List<Long> contacts = new ArrayList<>();
        long fullAt = 0;
        long spentUntil = -gap * burst;
        boolean armed = true;
        boolean shared = true;
        for (long now = 0; now < 4 * 3_600_000L; now += STEP_MILLIS) {
            while (armed && now >= Math.max(reportsFrom, spentUntil + gap)) {
                spentUntil = Math.max(spentUntil, now - burst * gap) + gap;
                contacts.addAll(Collections.nCopies(single ? 5 : 1, now));
            }
            if (now >= probesFrom && Ledger.allows(fullAt, now)) {
                contacts.add(now);
                fullAt = Ledger.afterContact(fullAt, now, shared ? SharedBudget.readsPerHour(budget) : budget);
                if (shared) {
                    armed &= random.nextBoolean();
                    shared = armed || random.nextInt(4) == 0;
                    if (!shared) {
                        fullAt = single
                                ? SharedBudget.afterReportWithRepeats(fullAt, now, budget)
                                : SharedBudget.afterCancel(fullAt, now, budget);
                    }
                    fullAt = SharedBudget.afterLowering(
                            fullAt, now, shared ? SharedBudget.readsPerHour(budget) : budget, armBudget, budget);
                }
            }
        }
        for (int i = budget; i < contacts.size(); i++) {
            assertThat(contacts.get(i) - contacts.get(i - budget))
                    .as("from %d to %d", armBudget, budget)
                    .isGreaterThan(3_600_000);
        }
    }
}
