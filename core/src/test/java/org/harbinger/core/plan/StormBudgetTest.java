package org.harbinger.core.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.harbinger.api.Area;
import org.harbinger.api.Mode;
import org.harbinger.api.Purpose;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.Reason;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A storm frees every other bay as far as it reaches, in a town where all were taken and nobody asks. */
class StormBudgetTest {
    private static final int BAYS = 8000;
    private static final int MINUTE = 60;

    private final Town town = Town.still(BAYS, 7200);
    private int next;

    private void blow(int stormBays) {
        town.pass(2 * MINUTE);
        town.freeEveryOther(stormBays);
        town.poll(121);
        town.pass(10);
    }

    /** Asks for a read of the next bay in turn, which is worth five prices. */
    private @Nullable Reason request(int from, int to, Purpose purpose) {
        int slot = from + (next += 37) % (to - from);
        return town.leader.request(slot, 5 * (float) town.leader.price(), purpose, town.nowMillis, town);
    }

    /** The planner's own reads count too, each as far as its sensor is in or near the storm. */
    private double readsInAMinute(int stormBays) {
        int before = town.contacts.size();
        for (int second = 0; second < MINUTE; second++) {
            town.pass(1);
            for (int tries = 0; tries < 40; tries++) {
                request(0, stormBays, Purpose.AHEAD);
            }
        }
        return town.contacts.stream()
                .skip(before)
                .mapToDouble(contact -> town.exposure(contact.slot()))
                .sum();
    }

    /** A shard that has made no reads yet is taken to make 3 a sensor-hour, here and just outside, and the storm adds 1.5. */
    @ParameterizedTest
    @ValueSource(ints = {BAYS / 2, BAYS / 4})
    void aStormCostsInProportionToItsSensorsHoweverManyReadsAreWorthwhile(int stormBays) {
        blow(stormBays);
        readsInAMinute(stormBays);

        double exposed = IntStream.range(0, BAYS).mapToDouble(town::exposure).sum();
        assertThat(exposed).isBetween((double) stormBays, stormBays + 2500.0);
        assertThat(readsInAMinute(stormBays)).isCloseTo((exposed * 3 + stormBays * 1.5) / 60, withinPercentage(20));
    }

    @Test
    void sentinelsJustOutsideAStormSpendItsBudget() {
        blow(BAYS / 4);

        assertThat(IntStream.range(0, 400)
                        .filter(_ -> request(BAYS / 4 + 100, BAYS / 4 + 500, Purpose.SENTINEL) == null))
                .hasSizeBetween(20, 60);
        assertThat(request(0, BAYS / 8, Purpose.AHEAD)).isEqualTo(Reason.BUDGET);
    }

    @Test
    void aSpentBudgetStillServesWaitingQueriesAndSensorsOutsideTheStorm() {
        blow(BAYS / 4);
        readsInAMinute(BAYS / 4);

        List<Reason> ahead = new ArrayList<>();
        IntStream.range(0, 20).forEach(_ -> ahead.add(request(0, BAYS / 8, Purpose.AHEAD)));
        assertThat(Collections.frequency(ahead, Reason.BUDGET)).isGreaterThan(15);
        assertThat(request(0, BAYS / 8, Purpose.QUERY)).isNull();
        assertThat(request(BAYS / 2, BAYS, Purpose.AHEAD)).isNull();
    }

    @Test
    void sentinelsGoFirstButCannotOverrunTheBudget() {
        blow(BAYS / 4);
        IntStream.range(0, 200).forEach(_ -> request(0, BAYS / 8, Purpose.QUERY));
        assertThat(request(0, BAYS / 8, Purpose.QUERY)).isEqualTo(Reason.BUDGET);

        assertThat(IntStream.range(0, 200).filter(_ -> request(0, BAYS / 8, Purpose.SENTINEL) == null))
                .hasSizeBetween(5, 40);
    }

    @Test
    void errorsThatComeWhileReadsWaitTheirTurnDoNotLowerThePrice() {
        Town stale = new Town(BAYS);
        Query everywhere = Query.of("parking-bay", Area.EVERYWHERE, Range.atLeast(1), Mode.RELIABLE)
                .withWaitMillis(0);
        stale.nowMillis += 3_600_000;
        stale.pass(2 * MINUTE, everywhere);
        double before = stale.leader.price();

        stale.pass(5 * MINUTE, everywhere);

        assertThat(stale.leader.price()).isGreaterThan(0.8 * before);
    }
}
