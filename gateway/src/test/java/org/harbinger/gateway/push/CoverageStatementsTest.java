package org.harbinger.gateway.push;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.harbinger.api.Coverage;
import org.harbinger.gateway.SetClock;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The bridge stays connected throughout. A broker whose queue for it is full drops messages, and does not tell it. */
@Tag("fast")
class CoverageStatementsTest {
    private final SetClock clock = new SetClock();
    private final List<Coverage> stated = new ArrayList<>();
    private final CoverageStatements statements = new CoverageStatements(
            coverage -> {
                stated.add(coverage);
                return CompletableFuture.completedFuture(true);
            },
            clock);

    @Test
    void itBeginsAnewAfterTheClusterHasHeldTheSourceUp() {
        hear(60, 0);
        clock.advance(15_000);
        long resumedMillis = clock.wallMillis();

        hear(1, 15_000);
        hear(60, 0);

        assertThat(stated.getLast().throughMillis()).isGreaterThan(resumedMillis);
        assertNoneSpans(resumedMillis);
    }

    @Test
    void itBeginsAnewAfterABacklogThatGrewSlowly() {
        hear(120, 0);
        hear(60, 40_000);
        long behindMillis = clock.wallMillis();

        hear(10, 20_000);
        hear(60, 0);

        assertThat(stated.getLast().throughMillis()).isGreaterThan(behindMillis);
        assertNoneSpans(behindMillis);
    }

    @Test
    void itOutlastsAChangeOfLeaderAndMessagesThatAreAlwaysALittleLate() {
        hear(60, 0);
        clock.advance(5_000);
        hear(60, 20_000);

        assertThat(stated).hasSizeGreaterThan(20).allMatch(each -> each.sinceMillis() == SetClock.START_MILLIS);
    }

    private void assertNoneSpans(long millis) {
        assertThat(stated).noneMatch(each -> each.sinceMillis() < millis && millis < each.throughMillis());
    }

    private void hear(int seconds, long lagMillis) {
        for (int second = 0; second < seconds; second++) {
            clock.advance(1_000);
            statements.accept(new Coverage(SetClock.START_MILLIS, clock.wallMillis() - lagMillis));
        }
    }
}
