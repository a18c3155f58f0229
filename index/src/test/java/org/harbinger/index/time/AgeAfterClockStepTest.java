package org.harbinger.index.time;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.harbinger.api.Label;
import org.harbinger.api.PushedReading;
import org.harbinger.api.Query;
import org.harbinger.api.Rows;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.harbinger.protocol.Radio.Reply;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A follower's wall clock steps while a push waits behind a reading of the same value that still verifies. */
class AgeAfterClockStepTest {
    private static final Query FIVE_OR_MORE = TestCluster.everything().withThresholds(0.5, 0);

    @ParameterizedTest
    @ValueSource(ints = {3, 3_600, -3_600})
    void shouldGiveAnAgeToAVerifiedMatchThatTurnsPredicted(int stepSeconds) {
        Rows rows = searchAfterStep(7, Duration.ofSeconds(stepSeconds));
        assertThat(rows.label(0)).isEqualTo(Label.VERIFIED_MATCH);

        rows.demoteIfExpired(0, FIVE_OR_MORE, 3_600, rows.verifiedUntilNanos(0));

        assertThat(rows.label(0)).isEqualTo(Label.PREDICTED_MATCH);
        assertThat(rows.ageSeconds(0)).isBetween(0, 2);
    }

    @Test
    void shouldPredictNoMatchAgainstTheReading() {
        Rows rows = searchAfterStep(4, Duration.ofDays(14));

        assertThat(rows.label(0)).as("at %s", rows.probability(0)).isEqualTo(Label.UNCHECKED);
        assertThat(rows.ageSeconds(0)).isBetween(0, 2);
    }

    /** On the leader, a step would end the verification. */
    private static Rows searchAfterStep(int value, Duration step) {
        TestCluster cluster = new TestCluster(1, 3);
        cluster.reply = Reply.fresh(value);
        Sensor dock = cluster.register(1).getFirst();
        boolean s0Leads = cluster.settle().groups().stream()
                .anyMatch(group ->
                        group.holds().equals(TestCluster.KIND) && group.leader().equals("s0"));
        String follower = s0Leads ? "s1" : "s0";
        cluster.demand(dock);
        cluster.runSeconds(2);
        cluster.await(
                cluster.registry().push(List.of(PushedReading.of(dock.id(), value, cluster.sim.nowMillis())), ""));

        cluster.machine(follower).clock().jump(step);
        return cluster.search(follower, FIVE_OR_MORE).rows();
    }
}
