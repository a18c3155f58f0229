package org.harbinger.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One server of three is suspended for two minutes, and its wall clock is wrong as well. */
class SuspendWithWrongClockTest {
    /** Setting a clock back may hide a suspend, so the server asks again. */
    @Test
    void shouldKeepTheRightTimeIfItsClockIsSetWhileOnlyOneOtherAnswers() {
        TestCluster cluster = new TestCluster(1, 3);
        cluster.settle();
        cluster.machine("s1").crash();
        cluster.machine("s1").clock().jump(Duration.ofHours(1));
        cluster.start("s1");
        cluster.runSeconds(10);
        cluster.machine("s2").crash();

        cluster.machine("s1").clock().jump(Duration.ofHours(-1));
        cluster.runSeconds(5);

        assertThat(cluster.node("s1").clock().wallMillis() - cluster.sim.nowMillis())
                .isBetween(-2_000L, 2_000L);
    }

    @Test
    void shouldTakeNoEvidenceForRecentWhileAStepBackMayHideASuspend() {
        TestCluster cluster = new TestCluster(1, 3);
        cluster.settle();
        cluster.machine("s1").suspend();
        cluster.machine("s1").clock().jump(Duration.ofDays(-1));
        cluster.runSeconds(120);
        cluster.machine("s1").resume();

        assertThat(cluster.node("s1").clock().wallMillis()).isGreaterThanOrEqualTo(cluster.sim.nowMillis());
    }

    @Test
    @ExpectedToFail("journal/bug-wrong-peer-denies-suspend.md")
    void shouldCountASuspendThoughTheOnlyOtherServerIsDaysBehind() {
        TestCluster cluster = new TestCluster(1, 2);
        cluster.runSeconds(30);
        cluster.machine("s0").suspend();
        cluster.machine("s1").crash();
        cluster.machine("s1").clock().jump(Duration.ofDays(-9));
        cluster.start("s1");
        cluster.runSeconds(60);
        cluster.machine("s0").resume();
        cluster.runSeconds(10);

        assertThat(cluster.node("s0").clock().wallMillis() - cluster.sim.nowMillis())
                .isBetween(-2_000L, 2_000L);
    }

    /** The wall clock is 65 s behind, so on waking it is only 35 s ahead of the server's own time. */
    @Test
    @ExpectedToFail("journal/bug-ages-after-wrong-clocks.md")
    void shouldCountAllOfASuspendAfterAStepBack() {
        TestCluster cluster = new TestCluster(1, 1);
        cluster.machine("s0").clock().jump(Duration.ofSeconds(-65));
        cluster.runSeconds(5);
        cluster.machine("s0").suspend();
        cluster.runSeconds(100);
        cluster.machine("s0").resume();

        for (int step = 0; step < 20; step++) {
            assertThat(cluster.node("s0").clock().wallMillis() - cluster.sim.nowMillis())
                    .isBetween(-2_000L, 2_000L);
            cluster.sim.runFor(Duration.ofMillis(50));
        }
    }

    @ParameterizedTest
    @CsvSource({"300, false", "86400, false", "-86400, false", "86400, true", "-86400, true", "-60, true"})
    void shouldNeverBeSureOfATimeThatLacksTheSuspend(long jumpSeconds, boolean whileSuspended) {
        TestCluster cluster = new TestCluster(1, 3);
        cluster.settle();
        var machine = cluster.machine("s1");
        if (whileSuspended) {
            machine.suspend();
        }
        machine.clock().jump(Duration.ofSeconds(jumpSeconds));
        cluster.runSeconds(10);
        if (!whileSuspended) {
            machine.suspend();
        }
        cluster.runSeconds(120);
        machine.resume();

        var clock = cluster.node("s1").clock();
        for (int step = 0; step < 200; step++) {
            if (!clock.isInDoubt()) {
                assertThat(clock.wallMillis() - cluster.sim.nowMillis())
                        .as("its error %d ms after waking", 50 * step)
                        .isBetween(-2_000L, 2_000L);
            }
            cluster.sim.runFor(Duration.ofMillis(50));
        }
        assertThat(clock.isInDoubt()).isFalse();
    }
}
