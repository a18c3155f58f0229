package org.harbinger.index.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.harbinger.api.Answer;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.harbinger.sim.SimDisk;
import org.junit.jupiter.api.Test;

/** The metadata and the addresses are saved apart, so a crash can keep a new server in the first and lose it in the second. */
class AddressesAfterPowerCutTest {
    private final TestCluster cluster = new TestCluster(5, 6);

    @Test
    void aServerThatLosesPowerWhileOthersJoinCanStillReachThem() {
        List<Sensor> sensors = cluster.register(2_000);
        cluster.runSeconds(20);

        cluster.machine("s5").disk().slow(Duration.ofMillis(600));
        for (int n = 6; n < 36; n++) {
            cluster.start("s" + n);
            cluster.sim.runFor(Duration.ofMillis(20));
        }
        cluster.sim.runFor(Duration.ofMillis(938));
        cluster.machine("s5").losePower();
        cluster.machine("s5").disk().slow(SimDisk.USUAL_SYNC);
        cluster.start("s5");
        cluster.runSeconds(300);
        cluster.settle();

        long whole = sensors.stream()
                .limit(100)
                .map(sensor ->
                        cluster.search("s5", TestCluster.verifying(sensor).withWaitMillis(0)))
                .filter(Answer::complete)
                .count();
        assertThat(whole).as("whole answers of 100, while status is healthy").isEqualTo(100);
    }
}
