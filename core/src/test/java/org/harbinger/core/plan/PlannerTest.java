package org.harbinger.core.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.harbinger.api.Area;
import org.harbinger.api.Mode;
import org.harbinger.api.Purpose;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.Reason;
import org.harbinger.core.plan.Town.Contact;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PlannerTest {
    private static final int HOUR = 3600;
    private static final Query LISTING = Town.near(50, Mode.RELIABLE);
    private static final Query NEAREST = Town.near(50, Mode.TOP);

    private final Town town = new Town(200);

    @Test
    void readsAheadOfDemandThatAFollowerSawAndLeavesTheRestAlone() {
        List<Contact> contacts = town.pass(HOUR, LISTING);

        assertThat(contacts).filteredOn(c -> c.purpose() == Purpose.AHEAD).hasSizeGreaterThan(200);
        assertThat(contacts).filteredOn(c -> c.purpose() == Purpose.AHEAD).allMatch(c -> Math.abs(c.slot() - 50) <= 18);
        assertThat(contacts).filteredOn(c -> c.slot() >= 100).hasSizeLessThan(10);
    }

    @Test
    void aQueryForSomeAttributesGetsOnlyTheirSensorsRead() {
        Query anywhere = Query.of("parking-bay", Area.EVERYWHERE, Range.atLeast(1), Mode.TOP)
                .withLimit(30);
        for (Query query : List.of(LISTING, NEAREST, anywhere)) {
            Town asked = new Town(200);
            List<Contact> contacts = asked.pass(3 * HOUR, query.withWhere(Town.CHARGER));

            assertThat(contacts).filteredOn(c -> c.slot() == 40).hasSizeGreaterThan(20);
            assertThat(contacts).filteredOn(c -> c.slot() % 10 != 0).allMatch(c -> c.purpose() == Purpose.SENTINEL);
        }
    }

    @Test
    void aNearestQueryReadsOnlyWhileItWaitsAndOnlyWhatCanDecideIt() {
        town.pass(HOUR);
        List<Contact> contacts = town.pass(1, NEAREST);

        assertThat(contacts).hasSizeBetween(5, 25).allMatch(c -> c.purpose() == Purpose.QUERY);
        assertThat(contacts).allMatch(c -> Math.abs(c.slot() - 50) <= 12);
        assertThat(town.pass(HOUR)).noneMatch(c -> c.purpose() == Purpose.AHEAD);
    }

    @Test
    void aSensorThatDecidesVeryManyAnswersIsReadThoughNoneOfThemWouldWaitForIt() {
        town.changeSeconds = Integer.MAX_VALUE;
        town.pass(4 * HOUR, NEAREST);

        List<Contact> contacts = town.pass(HOUR, NEAREST);

        // Five bays hold a fifth of every answer each, and 15 answers may rest on a reading.
        assertThat(contacts).filteredOn(c -> c.slot() == 50).hasSizeGreaterThan(20);
    }

    @ParameterizedTest
    @ValueSource(ints = {200, 201, 202, 203, 204, 205, 206, 207})
    void whenOutagesEndTogetherTheOtherSilentSensorsAreSoonTried(int bays) {
        Town town = new Town(bays);
        Query everywhere = Query.of("parking-bay", Area.EVERYWHERE, Range.atLeast(1), Mode.COUNT);
        town.pass(600, everywhere);
        town.silent = slot -> slot % 2 == 0;
        town.pass(HOUR, everywhere);

        town.silent = _ -> false;
        town.pass(300, everywhere);

        assertThat(IntStream.range(0, bays)
                        .filter(slot -> town.table.misses(slot) > 0)
                        .count())
                .isLessThan(10);
    }

    @Test
    void anOccasionalLargeListingSoonGetsItsDoubtfulSensorsRead() {
        Town large = new Town(1000);
        Query everywhere = Query.of("parking-bay", Area.EVERYWHERE, Range.atLeast(1), Mode.RELIABLE);
        for (int asked = 0; asked < 10; asked++) {
            large.pass(900);
            large.ask(everywhere);
        }
        large.pass(900);

        assertThat(large.pass(1, everywhere))
                .filteredOn(c -> c.purpose() == Purpose.QUERY)
                .hasSizeGreaterThan(200);
    }

    @Test
    void eachTurnSpreadsItsReadsOverTheWholeShardAndSoOverItsGateways() {
        Town large = new Town(2000);
        Query everywhere = Query.of("parking-bay", Area.EVERYWHERE, Range.atLeast(1), Mode.COUNT);
        large.pass(900, everywhere);

        // A turn here is a quarter of a round, so one through consecutive slots would span 500 at most.
        int widest = IntStream.range(0, 20)
                .mapToObj(_ -> large.pass(1, everywhere).stream()
                        .mapToInt(Contact::slot)
                        .filter(slot -> slot >= 500)
                        .summaryStatistics())
                .mapToInt(slots -> slots.getCount() == 0 ? 0 : slots.getMax() - slots.getMin())
                .max()
                .orElseThrow();
        assertThat(widest).isGreaterThan(1000);
    }

    @Test
    void everySensorIsReadWithinADayThoughNobodyAsks() {
        List<Contact> contacts = town.pass(24 * HOUR);

        assertThat(contacts.stream().map(Contact::slot).distinct()).hasSize(200);
        assertThat(contacts)
                .filteredOn(c -> c.purpose() != Purpose.SENTINEL)
                .anyMatch(c -> c.purpose() == Purpose.AUDIT)
                .hasSizeLessThan(200 * 4);
        assertThat(contacts).filteredOn(c -> c.purpose() == Purpose.SENTINEL).hasSizeBetween(200, 200 * 8);
    }

    @Test
    void changesThatTheModelNeverSawBuyMoreReadsWhileTheyLast() {
        Town still = Town.still(200, 7200);
        Query everywhere = Query.of("parking-bay", Area.EVERYWHERE, Range.atLeast(1), Mode.RELIABLE)
                .withWaitMillis(0);
        still.pass(2 * HOUR, everywhere);
        int before = still.pass(HOUR / 2, everywhere).size();

        still.changeSeconds = 900;
        still.pass(HOUR / 2, everywhere);
        int during = still.pass(HOUR / 2, everywhere).size();
        assertThat(during).isGreaterThan(2 * before);

        still.changeSeconds = Integer.MAX_VALUE;
        still.pass(8 * HOUR, everywhere);
        assertThat(still.pass(HOUR / 2, everywhere).size()).isLessThan(during / 2);
    }

    @Test
    void aLooserSettingRaisesThePriceAndSavesContacts() {
        Town relaxed = new Town(200);
        relaxed.leader.setQualityPollSeconds(900);
        town.pass(HOUR, LISTING);
        relaxed.pass(HOUR, LISTING);

        assertThat(relaxed.pass(HOUR, LISTING).size())
                .isLessThan(town.pass(HOUR, LISTING).size() / 2);
        assertThat(relaxed.follower.price()).isGreaterThan(2 * town.follower.price());
    }

    @Test
    void aFollowerThatTakesOverNeitherBurstsNorIdles() {
        town.pass(HOUR, LISTING);
        int before = town.pass(600, LISTING).size();

        town.leader = town.follower;
        town.follower = town.newPlanner();
        town.leader.lead(town.nowMillis);

        // No query comes, so these reads rest on what it learnt as a follower.
        assertThat(town.pass(600).size()).isCloseTo(before, withinPercentage(20));
    }

    @Test
    void aSensorWhoseOutcomeWasLostRestsBeforeItIsReadAgain() {
        town.pass(HOUR);
        town.leader.onLostOutcome(50, town.nowMillis);

        assertThat(town.pass(4, NEAREST)).isNotEmpty().noneMatch(c -> c.slot() == 50);
        assertThat(town.pass(10, NEAREST)).anyMatch(c -> c.slot() == 50);
    }

    @Test
    void thePriceSurvivesASnapshot() {
        town.pass(HOUR, LISTING);
        Planner restored = town.newPlanner();
        assertThat(restored.price()).isNotEqualTo(town.leader.price());

        restored.importState(town.leader.exportState());

        assertThat(restored.price()).isEqualTo(town.leader.price());
    }

    @Test
    void aLostReplyIsRetriedSoonAndAnOutageLessAndLessOften() {
        town.pass(600, LISTING);
        town.silent = slot -> slot == 50;

        List<Long> tries = town.pass(3 * HOUR, LISTING).stream()
                .filter(c -> c.slot() == 50)
                .map(Contact::atMillis)
                .toList();

        assertThat(tries.get(1) - tries.get(0)).isBetween(5_001L, 140_000L);
        assertThat(tries).hasSizeBetween(5, 20);
        town.silent = _ -> false;
        town.pass(HOUR, LISTING);
        assertThat(town.table.misses(50)).isZero();
    }

    @Test
    void anAnsweredSensorRestsHoweverHardItIsAskedFor() {
        Query verified = NEAREST.withThresholds(1, 0.1);
        town.pass(60);

        List<Contact> contacts = town.pass(HOUR, verified, verified);

        int nearestFree = contacts.getFirst().slot();
        List<Long> times = contacts.stream()
                .filter(c -> c.slot() == nearestFree)
                .map(Contact::atMillis)
                .toList();
        assertThat(times).hasSizeBetween(10, 30);
        assertThat(IntStream.range(1, times.size()).mapToLong(i -> times.get(i) - times.get(i - 1)))
                .allMatch(gap -> gap > 5000);
    }

    @Test
    void verificationCannotSpendADistrict() {
        Town large = new Town(5000);
        Query[] everywhere = IntStream.range(0, 100)
                .mapToObj(i ->
                        Town.near(50 * i, Mode.RELIABLE).withWaitMillis(1000).withThresholds(1, 0))
                .toArray(Query[]::new);
        large.pass(10);

        List<Contact> contacts = large.pass(120, everywhere);

        // Their buckets hold 11,000 reads. The allowance is 3 a sensor-hour, and two minutes' savings.
        assertThat(contacts).filteredOn(c -> c.purpose() == Purpose.VERIFY).hasSizeBetween(500, 1010);
        assertThat(large.ask(everywhere[99])).contains(Reason.BUDGET);
    }

    @Test
    void aReadIsWorthWaitingForOnlyIfALullCouldMakeItAffordable() {
        town.pass(120);
        float price = (float) town.leader.price();
        town.gatewayLoad = 1;

        assertThat(town.leader.request(1, 10 * price, Purpose.QUERY, town.nowMillis, town))
                .isEqualTo(Reason.GATEWAY_BUSY);
        assertThat(town.leader.isNearlyAffordable(1, 10 * price, 1_000, town)).isTrue();
        assertThat(town.leader.isNearlyAffordable(1, 2 * price, 1_000, town)).isFalse();
        assertThat(town.leader.isNearlyAffordable(1, 2 * price, 10_000, town)).isTrue();
    }

    @Test
    void aFollowerLearnsTheLeadersStakesOfARankedQuery() {
        town.pass(5, Town.near(100, Mode.TOP).withLimit(3));
        town.pass(3);

        double[] leaders = IntStream.range(80, 120)
                .mapToDouble(town.leader::weightedStakesPerSecond)
                .toArray();
        double[] followers = IntStream.range(80, 120)
                .mapToDouble(town.follower::weightedStakesPerSecond)
                .toArray();
        double leadersSum = Arrays.stream(leaders).sum();
        double followersSum = Arrays.stream(followers).sum();
        assertThat(leadersSum).isPositive();
        for (int i = 0; i < leaders.length; i++) {
            assertThat(followers[i] / followersSum).isCloseTo(leaders[i] / leadersSum, within(0.002));
        }
    }

    @Test
    void aFullGatewayAdmitsOnlyTheMostValuableReads() {
        town.pass(120);
        float price = (float) town.leader.price();
        town.gatewayLoad = 1;

        assertThat(town.leader.request(1, 2 * price, Purpose.QUERY, town.nowMillis, town))
                .isEqualTo(Reason.GATEWAY_BUSY);
        assertThat(town.leader.request(1, 20 * price, Purpose.QUERY, town.nowMillis, town))
                .isNull();
        town.gatewayLoad = 0;
        assertThat(town.leader.request(2, 2 * price, Purpose.QUERY, town.nowMillis, town))
                .isNull();
    }
}
