package org.harbinger.core.forecast.neighbours;

import static org.assertj.core.api.Assertions.assertThat;
import static org.harbinger.core.forecast.Town.MINUTE;

import java.util.ArrayList;
import java.util.List;
import java.util.function.DoublePredicate;
import java.util.stream.IntStream;
import org.harbinger.api.Kind;
import org.harbinger.core.forecast.Town;
import org.junit.jupiter.api.Test;

/** How the reads that follow a front are timed. */
class LookoutTest {
    private static final int SIZE = 4000;
    private static final long WARNED_MILLIS = Town.START;

    @Test
    void aFrontThatNeverComesCostsAboutTenReadsAndTheFirstComeSoonest() {
        List<Long> reads = readsAfterWarning(1);

        assertThat(reads).hasSizeBetween(8, 12);
        assertThat(reads.get(1) - reads.get(0)).isLessThan(1500);
        assertThat(reads.getLast()).isLessThan(MINUTE);
    }

    @Test
    void aFartherDistrictIsReadLessAndADistantOneNotAtAll() {
        assertThat(readsAfterWarning(4)).hasSizeBetween(2, 5);
        assertThat(readsAfterWarning(8)).isEmpty();
    }

    /** Their times after the warning. */
    private static List<Long> readsAfterWarning(float apart) {
        Lookout lookout = new Lookout();
        lookout.warn(apart, WARNED_MILLIS);
        List<Long> reads = new ArrayList<>();
        for (long millis = 0; millis < 10 * MINUTE; millis += 100) {
            if (lookout.isDue(Outlook.CALM, false, WARNED_MILLIS + millis)) {
                lookout.noteSent(WARNED_MILLIS + millis);
                reads.add(millis);
            }
        }
        return reads;
    }

    @Test
    void threeSensorsThatConfirmATurnHaveTheNextDistrictsRead() {
        Town town = townWhereThreeGaugesRose();

        assertThat(town.forecaster.alerts().takeUntold()).hasSize(1);
        assertThat(worthARead(town, SIZE / 8, SIZE / 4)).isNotEmpty();
    }

    @Test
    void aReadOnItsWayStandsInForOthersUntilItIsOverdue() {
        Town town = townWhereThreeGaugesRose();
        int slot = worthARead(town, SIZE / 8, SIZE / 4).getFirst();

        float worth = town.forecaster.sharedWorth(slot, town.now);

        town.forecaster.noteSent(slot, town.now);

        assertThat(town.forecaster.sharedWorth(slot, town.now + 200)).isLessThan(worth / 10);
        assertThat(town.forecaster.sharedWorth(slot, town.now + 5000)).isGreaterThanOrEqualTo(worth);
    }

    @Test
    void whileDocksMayBeEmptyingThoseWithBikesAreRead() {
        Town town = new Town(Kind.BIKE_DOCK, SIZE);
        town.loadHistory(1);
        town.run(5 * MINUTE, 3);
        town.now += 2 * MINUTE;
        town.weather = (_, calm) -> Math.max(0, calm - 12);
        IntStream.range(0, 200)
                .filter(slot -> town.table.lat(slot) < 45.008 && town.forecaster.lastValue(slot) > 15)
                .limit(4)
                .forEach(slot -> readInAMoment(town, slot));

        assertThat(meanWorth(town, bikes -> bikes > 15)).isGreaterThan(4);
        assertThat(meanWorth(town, bikes -> bikes < 5)).isLessThan(meanWorth(town, bikes -> bikes > 15) / 3);
    }

    private static double meanWorth(Town town, DoublePredicate lastValue) {
        return IntStream.range(0, SIZE / 4)
                .filter(slot -> lastValue.test(town.forecaster.lastValue(slot)))
                .mapToDouble(slot -> town.forecaster.sharedWorth(slot, town.now))
                .average()
                .orElseThrow();
    }

    private static Town townWhereThreeGaugesRose() {
        Town town = new Town(Kind.RIVER_GAUGE, SIZE);
        town.loadHistory(1);
        town.run(5 * MINUTE, 3);
        town.now += 2 * MINUTE;
        town.weather = (_, calm) -> calm + 8;
        IntStream.range(0, 100)
                .filter(slot -> town.table.lat(slot) < 45.008)
                .limit(3)
                .forEach(slot -> readInAMoment(town, slot));
        return town;
    }

    private static void readInAMoment(Town town, int slot) {
        town.now += 250;
        town.read(slot);
    }

    private static List<Integer> worthARead(Town town, int from, int to) {
        return IntStream.range(from, to)
                .filter(slot -> town.forecaster.sharedWorth(slot, town.now) > 4)
                .boxed()
                .toList();
    }
}
