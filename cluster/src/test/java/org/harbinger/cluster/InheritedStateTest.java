package org.harbinger.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.harbinger.cluster.replica.Heirs;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A replica has inherited the value 7, its log is cut, and it gets a new seat before the leader's snapshot has come. */
class InheritedStateTest {
    private static final long GROUP = 1;

    @ParameterizedTest
    @CsvSource({"1, 7", "0, 0"})
    void isPassedOnOnlyIfTheCutSparedItsEntries(int cutAfterLastApplied, long value) {
        RegisterCluster cluster = new RegisterCluster(1, 3, 4_096);
        cluster.create(GROUP, "a", "b", "c");
        cluster.write("a", GROUP, 7);
        cluster.simulation.runFor(Duration.ofSeconds(1));
        Group first = cluster.replica("b", GROUP);
        Group second = Heirs.of(first);

        Heirs.discardFrom(second, Heirs.lastApplied(first) + cutAfterLastApplied);

        assertThat(((Register) Heirs.of(second).machine()).value).isEqualTo(value);
    }
}
