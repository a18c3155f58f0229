package org.harbinger.core.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.harbinger.api.Area;
import org.harbinger.api.Mode;
import org.harbinger.api.Purpose;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A fleet has just been loaded with history that ends now, so all of its evidence would expire in one second. */
@Tag("fast")
class FirstRenewalsTest {
    private static final int BAYS = 3000;
    private static final int MAX_AGE = 1800;
    private static final Query ALL = Query.of("parking-bay", Area.EVERYWHERE, Range.atLeast(1), Mode.COUNT)
            .withWaitMillis(0);

    private final Town town = Town.still(BAYS, MAX_AGE);

    FirstRenewalsTest() {
        IntStream.range(0, BAYS).forEach(bay -> town.table.setReading(bay, Double.NaN, 0, 0, 0));
        town.leader.setQualityPollSeconds(86_400);
    }

    @Test
    void theyComeEvenlyAndBeforeTheHistoryExpires() {
        for (int minute = 0; minute < MAX_AGE / 60; minute++) {
            town.ask(ALL);
            // An even share is 100 a minute, and the pace would allow 300.
            assertThat(town.pass(60)).hasSizeLessThan(170);
        }

        assertThat(IntStream.range(0, BAYS)).allMatch(bay -> town.table.seq(bay) > 0);
    }

    @Test
    void aFleetThatNobodyAsksAboutGetsNone() {
        assertThat(town.pass(MAX_AGE)).noneMatch(contact -> contact.purpose() == Purpose.RENEW);
    }
}
