package org.harbinger.index.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.harbinger.index.shard.OneDock.OUT;

import org.junit.jupiter.api.Test;

/** The replica restarts after every read. */
class SilenceAfterOutOfServiceTest {
    /** Stands for a read that goes unanswered. */
    private static final double NOTHING = -1;

    private final OneDock dock = new OneDock();

    @Test
    void twoUnansweredReadsInARowLeaveItUnchecked() {
        read(OUT, NOTHING, NOTHING);
        assertThat(dock.evidence()).isEqualTo("unchecked");

        read(OUT);
        assertThat(dock.evidence()).isEqualTo("out of service");
    }

    @Test
    void anAnswerOrAPushBetweenThemDoesNot() {
        read(OUT, OUT, NOTHING, OUT, NOTHING);
        assertThat(dock.evidence()).isEqualTo("out of service");

        dock.push(OUT, dock.nowMillis);
        read(NOTHING);
        assertThat(dock.evidence()).isEqualTo("out of service");
    }

    @Test
    void aValueFromBeforeItClosedIsStillTooOld() {
        long beforeMillis = dock.nowMillis - 60_000;
        read(OUT, NOTHING, NOTHING);

        dock.push(7, beforeMillis);
        assertThat(dock.evidence()).isEqualTo("unchecked");

        dock.push(8, dock.nowMillis);
        assertThat(dock.evidence()).isEqualTo("8");
    }

    private void read(double... answers) {
        for (double answer : answers) {
            if (answer == NOTHING) {
                dock.miss(dock.charge(false));
            } else {
                dock.answer(dock.charge(false), answer);
            }
            dock.run(60_000);
            dock.restart();
        }
    }
}
