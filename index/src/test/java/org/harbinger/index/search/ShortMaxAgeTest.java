package org.harbinger.index.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.harbinger.index.TestCluster.verifying;

import org.harbinger.api.Label;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.Reason;
import org.harbinger.api.Rows;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A {@code max_age_s} under five seconds is allowed, and holds like any other. */
@Tag("fast")
class ShortMaxAgeTest {
    @ParameterizedTest
    @ValueSource(ints = {5, 15})
    void aReadingOlderThanTheSearchAllowsDecidesNothing(int atLeast) {
        TestCluster cluster = new TestCluster(5, 3);
        Sensor sensor = cluster.register(1).getFirst();
        cluster.runSeconds(30);
        cluster.demand(sensor);
        cluster.runSeconds(4);

        Rows rows = cluster.search(
                        "s0",
                        Query.of(sensor.kind(), verifying(sensor).area(), Range.atLeast(atLeast), Mode.RELIABLE)
                                .withMaxAgeSeconds(1))
                .rows();

        assertThat(rows.ageSeconds(0) <= 1 || rows.label(0) == Label.UNCHECKED)
                .as("%s with age_s %s", rows.label(0), rows.ageSeconds(0))
                .isTrue();
    }

    /** The reason decides whether it keeps its place in {@code top}. */
    @Test
    void aSensorThatRestsAfterSuchAReadingIsUncheckedForItsBudget() {
        TestCluster cluster = new TestCluster(5, 3);
        Sensor sensor = cluster.register(1).getFirst();
        cluster.runSeconds(30);
        cluster.demand(sensor);
        cluster.runSeconds(3);

        Rows rows = cluster.search("s0", verifying(sensor).withMaxAgeSeconds(1).withWaitMillis(0))
                .rows();

        assertThat(rows.label(0)).isEqualTo(Label.UNCHECKED);
        assertThat(rows.reason(0)).isEqualTo(Reason.BUDGET);
    }
}
