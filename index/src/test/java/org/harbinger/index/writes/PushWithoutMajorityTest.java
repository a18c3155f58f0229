package org.harbinger.index.writes;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.harbinger.api.PushedReading;
import org.harbinger.api.Refusal;
import org.harbinger.index.TestCluster;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("fast")
class PushWithoutMajorityTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldBeRefusedWithinTwoSecondsAndNameTheMissingServers(boolean cutOff) {
        TestCluster cluster = new TestCluster(1, 3);
        String id = cluster.register(1).getFirst().id();
        cluster.settle();
        if (cutOff) {
            cluster.sim.network().isolate(cluster.machine("s0"));
        } else {
            List.of("s1", "s2").forEach(name -> cluster.machine(name).crash());
        }
        cluster.runSeconds(10);

        long beganNanos = cluster.sim.nowNanos();
        PushedReading reading = PushedReading.of(id, 5, cluster.clock("s0").wallMillis());
        Refusal refusal = cluster.refusal(cluster.node("s0").registry().push(List.of(reading), ""));

        assertThat(Duration.ofNanos(cluster.sim.nowNanos() - beganNanos)).isLessThan(Duration.ofSeconds(2));
        assertThat(refusal.code()).isEqualTo(Refusal.Code.UNAVAILABLE);
        assertThat(refusal).hasMessageContaining("s1, s2");
    }
}
