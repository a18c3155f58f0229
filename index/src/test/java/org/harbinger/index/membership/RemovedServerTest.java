package org.harbinger.index.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.harbinger.index.metadata.Server;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RemovedServerTest {
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void shouldSendCallersElsewhereWhenStartedOnItsFolder(boolean writtenOff) {
        TestCluster cluster = new TestCluster(1, 4);
        cluster.settle();
        cluster.machine("s3").crash();
        cluster.runSeconds(60);
        if (writtenOff) {
            cluster.await(cluster.admin().forceRecovery(List.of("s3")));
        }
        cluster.await(cluster.admin().removeServer("s3"));

        cluster.start("s3");
        cluster.runSeconds(8);

        assertThat(cluster.running())
                .filteredOn(server -> cluster.node(server).isCutOff())
                .containsExactly("s3");
    }

    /** As a pod does that gets its old volume. It is killed once more, at some point of its return. */
    @ParameterizedTest(name = "it had died with its replicas: {0}; a power cut after {1} ms")
    @CsvSource({
        "false,0",
        "false,5",
        "false,20",
        "false,1010",
        "false,1500",
        "true,0",
        "true,20",
        "true,1010",
        "true,2020"
    })
    void shouldJoinAsAnEmptyServerWhenStartedAfterADrain(boolean died, int millis) {
        TestCluster cluster = new TestCluster(1, 4);
        List<Sensor> sensors = cluster.register(120);
        cluster.settle();
        long oldFolder = cluster.node().topology().requireServer("s3").folder();
        if (died) {
            cluster.machine("s3").crash();
        }
        cluster.await(cluster.admin().drain("s3", true));
        cluster.runSeconds(90);
        cluster.machine("s3").crash();
        cluster.await(cluster.admin().removeServer("s3"));

        cluster.start("s3");
        cluster.sim.runFor(Duration.ofMillis(millis));
        cluster.machine("s3").losePower();
        cluster.start("s3");
        cluster.runSeconds(30);

        assertThat(cluster.settle().servers()).hasSize(4);
        Server back = cluster.node().topology().requireServer("s3");
        assertThat(back.draining()).isFalse();
        assertThat(back.folder()).isNotEqualTo(oldFolder);
        assertThat(cluster.node("s3").ready()).isCompleted();
        assertThat(cluster.node("s3").groups()).isNotEmpty();
        cluster.assertHolds(sensors);
    }

    @Test
    void shouldStayOutIfItOnlyWakesAfterItsRetirement() {
        TestCluster cluster = new TestCluster(1, 4);
        cluster.settle();
        cluster.await(cluster.admin().drain("s3", true));
        cluster.runSeconds(60);
        cluster.machine("s3").pause();
        cluster.await(cluster.admin().removeServer("s3"));

        cluster.machine("s3").resume();
        cluster.runSeconds(30);

        assertThat(cluster.node().topology().serverNames()).containsExactly("s0", "s1", "s2");
    }
}
