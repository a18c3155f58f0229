package org.harbinger.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import org.harbinger.index.metadata.ApiKey;
import org.harbinger.knownbugs.KnownBug;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("fast")
class HandlerSlotsTest {
    private final HandlerSlots slots = new HandlerSlots();

    @ParameterizedTest
    @CsvSource({"100, 7", "400, 7", "5000, 1"})
    void noNumberOfBusySourcesShutsOutAQuietCallerOrTakesTheOperatorsRoom(int sources, int leftForEach) {
        int taken = 0;
        for (int source = 0; source < sources; source++) {
            taken += takeAll("source " + source, Route.Access.PUSHER);
        }

        assertThat(taken).isLessThanOrEqualTo(4_096 + sources);
        assertThat(takeAll("quiet", Route.Access.APP)).isEqualTo(leftForEach);
        assertThat(takeAll(HttpFront.STRANGER, Route.Access.ANYONE)).isEqualTo(leftForEach);
        assertThat(takeAll(ApiKey.OPERATOR, Route.Access.PUSHER)).isEqualTo(256);
        assertThat(takeAll(ApiKey.OPERATOR, Route.Access.OPERATOR)).isEqualTo(256);
        assertThat(takeAll("late", Route.Access.APP)).isEqualTo(leftForEach);
    }

    @Test
    void strangersLeaveRoomForMetrics() {
        var _ = takeAll(HttpFront.STRANGER, Route.Access.ANYONE);

        assertThat(takeAll(ApiKey.SCRAPER, Route.Access.SCRAPER)).isEqualTo(32);
        assertThat(slots.tryTake("prometheus", Route.Access.SCRAPER)).isTrue();
    }

    @Test
    @KnownBug(
            value = "it sends the same bytes as the flood: journal/bugs/pages-crowd-out-keys.md",
            failsWith = "a scraper with no key")
    void aFloodOfMetricsLeavesRoomForAScraperWithNoKey() {
        var _ = takeAll(ApiKey.SCRAPER, Route.Access.SCRAPER);

        assertThat(slots.tryTake(ApiKey.SCRAPER, Route.Access.SCRAPER))
                .as("a scraper with no key")
                .isTrue();
    }

    private int takeAll(String caller, Route.Access access) {
        int taken = 0;
        while (slots.tryTake(caller, access)) {
            taken++;
        }
        return taken;
    }
}
