package org.harbinger.index.search;

import static org.assertj.core.api.Assertions.assertThat;

import org.harbinger.api.Reason;
import org.harbinger.runtime.Clock;
import org.junit.jupiter.api.Test;

class RecentRefusalsTest {
    private final RecentRefusals refusals = new RecentRefusals(new Clock() {
        @Override
        public long monotonicNanos() {
            return 0;
        }

        @Override
        public long wallMillis() {
            return 0;
        }
    });

    @Test
    void onlyTheQueryThatWasRefusedAsksAgainAndOnlyIfTheRefusalMayEnd() {
        for (int i = 0; i < 600; i++) {
            int asker = refusals.newAsker();
            refusals.note("passing", "app", 1, Reason.GATEWAY_BUSY, asker);
            refusals.note("lasting", "app", 1, Reason.BUDGET, RecentRefusals.LASTING);

            assertThat(refusals.of("passing", "app", 1, asker)).isNull();
            assertThat(refusals.of("passing", "app", 1, RecentRefusals.NO_ASKER))
                    .isEqualTo(Reason.GATEWAY_BUSY);
            assertThat(refusals.of("lasting", "app", 1, asker)).isEqualTo(Reason.BUDGET);
        }
    }
}
