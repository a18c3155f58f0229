package org.harbinger.core.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.harbinger.api.LaterTime;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class LookaheadTest {
    private static final int HOUR = 3600;

    @ParameterizedTest
    @EnumSource(names = {"RELIABLE", "TOP"})
    void theFurtherAheadAQueryAsksTheFewerReadsItBuys(Mode mode) {
        Query now = Town.near(50, mode);

        int aboutNow = contacts(now);

        assertThat(contacts(now.withLater(LaterTime.in(Duration.ofSeconds(5))))).isGreaterThan(aboutNow / 2);
        assertThat(contacts(now.withLater(LaterTime.in(Duration.ofHours(1))))).isLessThan(aboutNow / 2);
    }

    @Test
    void aQueryAboutALaterTimeStillKeepsItsEvidenceYoung() {
        Town town = Town.still(200, 600);

        town.pass(HOUR, Town.near(50, Mode.RELIABLE).withWaitMillis(0).withLater(LaterTime.in(Duration.ofHours(1))));

        assertThat(town.ageSeconds(50)).isLessThan(600);
    }

    /** In two hours of one query a minute. */
    private static int contacts(Query query) {
        Town town = new Town(200);
        int contacts = 0;
        for (int minute = 0; minute < 120; minute++) {
            contacts += town.pass(1, query).size() + town.pass(59).size();
        }
        return contacts;
    }
}
