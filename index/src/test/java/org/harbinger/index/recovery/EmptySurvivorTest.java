package org.harbinger.index.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.harbinger.api.Answer;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two servers are lost while the third, which has a new disk, is still being sent its shards. */
@Tag("fast")
class EmptySurvivorTest {
    @ParameterizedTest
    @ValueSource(ints = {200, 300, 400})
    void shouldCallNoAnswerCompleteIfTheSurvivorHadNothingOfAShard(int copyingMillis) {
        TestCluster cluster = new TestCluster(3, 3);
        List<Sensor> sensors = cluster.register(120);
        cluster.settle();
        cluster.machine("s2").crash();
        cluster.machine("s2").disk().wipe();
        cluster.start("s2");
        cluster.sim.runFor(Duration.ofMillis(copyingMillis));
        cluster.machine("s0").crash();
        cluster.machine("s1").crash();
        cluster.runSeconds(10);

        List<String> log = cluster.await(cluster.admin().forceRecoveryOfCopies(List.of("s0", "s1")));
        cluster.runSeconds(5);

        Answer answer = cluster.search("s2", TestCluster.everything());
        if (answer.complete()) {
            assertThat(answer.rows().size())
                    .as("sensors in a complete answer, after %s", log)
                    .isEqualTo(sensors.size());
        }
    }
}
