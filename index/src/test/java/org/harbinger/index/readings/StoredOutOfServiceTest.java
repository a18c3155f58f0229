package org.harbinger.index.readings;

import static org.assertj.core.api.Assertions.assertThat;

import org.harbinger.api.Label;
import org.harbinger.api.Rows;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.harbinger.protocol.Radio.Reply;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A dock's observation that it is out of service reaches the servers long after it was said. */
@Tag("fast")
class StoredOutOfServiceTest {
    private static final int NEVER_READ = -1;

    private final TestCluster cluster = new TestCluster(5, 1);
    private final Sensor dock = Sensor.of("d", TestCluster.KIND, "north", 51.5, -0.12);

    @Test
    void shouldDateAnAnswerByItsAge() {
        Rows rows = afterAnswering(600_000, 700);

        assertThat(rows.label(0)).isEqualTo(Label.REJECTED);
        assertThat(rows.ageSeconds(0)).isBetween(600, 610);
    }

    @ParameterizedTest
    @ValueSource(longs = {86_400_000, Long.MAX_VALUE, -1})
    void shouldRejectNothingOnAnAnswerThatIsTooOld(long ageMillis) {
        Rows rows = afterAnswering(ageMillis, NEVER_READ);

        assertThat(rows.label(0)).isEqualTo(Label.UNCHECKED);
        assertThat(rows.probability(0)).isZero();
    }

    /** The reference gateway gives ten years to an observation that it cannot date. */
    @ParameterizedTest
    @ValueSource(longs = {3_653 * 86_400_000L, Long.MAX_VALUE, -1})
    void shouldMatchNothingAfterAnAnswerOfUnknownAge(long ageMillis) {
        Rows rows = afterAnswering(ageMillis, 0);

        assertThat(rows.label(0)).isEqualTo(Label.UNCHECKED);
        assertThat(rows.probability(0)).as("it may be from before the reading").isNaN();
    }

    @ParameterizedTest
    @ValueSource(longs = {600_000, 86_400_000})
    void shouldNotLetAnAnswerOverruleALaterReading(long ageMillis) {
        Rows rows = afterAnswering(ageMillis, 0);

        assertThat(rows.label(0)).isEqualTo(Label.PREDICTED_MATCH);
        assertThat(rows.ageSeconds(0)).isBetween(10, 12);
    }

    private Rows afterAnswering(long ageMillis, int secondsAfterReading) {
        cluster.await(cluster.registry().put(dock));
        cluster.settle();
        if (secondsAfterReading != NEVER_READ) {
            cluster.demand(dock);
            cluster.reply = Reply.outOfService(ageMillis);
            cluster.runSeconds(secondsAfterReading);
        }
        cluster.reply = Reply.outOfService(ageMillis);
        cluster.runSeconds(10);
        cluster.demand(dock);
        cluster.runSeconds(1);
        return cluster.search("s0", TestCluster.nearby()).rows();
    }
}
