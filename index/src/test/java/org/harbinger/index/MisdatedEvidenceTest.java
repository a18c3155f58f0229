package org.harbinger.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.harbinger.api.Label;
import org.harbinger.api.Rows;
import org.harbinger.api.Sensor;
import org.harbinger.index.directory.BackedUp;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A lone server reads a dock while its clock is ten minutes ahead, and the dock is not read again. */
class MisdatedEvidenceTest {
    private static final int AHEAD_SECONDS = 600;

    private final TestCluster cluster = new TestCluster(1, 1);
    private final Sensor dock = cluster.register(1).getFirst();

    @Test
    @ExpectedToFail("journal/bug-ages-after-wrong-clocks.md")
    void shouldNotTakeARestoredReadingForNewWhenItsDateComes() {
        readWhileAhead();
        List<BackedUp> backup = cluster.listAll().stream()
                .map(one -> new BackedUp(
                        one.sensor(), one.reading(), one.misses(), one.answeredOutOfService(), one.model()))
                .toList();
        TestCluster next = new TestCluster(2, 1);
        next.gateway(dock.gateway()).crash();
        next.await(next.admin().markRestore(true));
        next.await(next.admin().beginRestore(1_000));
        next.await(next.admin().restoreSensors(backup));
        next.await(next.admin().endRestore(false));

        next.runSeconds(AHEAD_SECONDS + 60);

        assertNoYoungerThan(AHEAD_SECONDS, next);
    }

    private void readWhileAhead() {
        restart(AHEAD_SECONDS);
        cluster.demand(dock);
        cluster.runSeconds(2);
        cluster.gateway(dock.gateway()).crash();
    }

    private void restart(int jumpSeconds) {
        cluster.machine("s0").crash();
        cluster.machine("s0").clock().jump(Duration.ofSeconds(jumpSeconds));
        cluster.start("s0");
        cluster.runSeconds(10);
    }

    private static void assertNoYoungerThan(int seconds, TestCluster cluster) {
        Rows rows = cluster.search("s0", TestCluster.nearby().withMaxAgeSeconds(seconds - 1))
                .rows();
        assertThat(rows.ageSeconds(0)).matches(age -> age == Rows.NO_AGE || age >= seconds, "none, or " + seconds);
        assertThat(rows.label(0)).isEqualTo(Label.UNCHECKED);
    }
}
