package org.harbinger.index.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.harbinger.api.Answer;
import org.harbinger.api.Sensor;
import org.harbinger.index.MetadataWaits;
import org.harbinger.index.TestCluster;
import org.harbinger.sim.SimDisk;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A cluster grew from one server, which has no seeds. That server returns on a copy of its disk from when it was alone. */
class LoneStartTest {
    private final TestCluster cluster = new TestCluster(3, 1);
    private SimDisk.Image whenAlone;
    private List<Sensor> sensors;

    @ParameterizedTest(name = "{0} servers, a stop of {1} s, of all: {2}")
    @CsvSource({"3,0,false", "3,10,false", "3,40,false", "5,10,false", "5,40,false", "3,40,true", "5,40,true"})
    void shouldRejoinItsClusterAndNeverLeadASecondOne(int servers, int stopSeconds, boolean allStop) {
        growTo(servers);
        List<String> stopped = allStop ? cluster.running() : List.of("s0");
        stopped.forEach(server -> cluster.machine(server).losePower());
        cluster.machine("s0").disk().restore(whenAlone);
        cluster.runSeconds(stopSeconds);

        stopped.forEach(cluster::start);

        for (int look = 0; look < 50; look++) {
            cluster.sim.runFor(Duration.ofMillis(200));
            Answer answer = cluster.search("s0", TestCluster.everything());
            assertThat(!answer.complete() || answer.rows().size() == sensors.size())
                    .as("a complete answer has every sensor")
                    .isTrue();
        }
        cluster.settle();
        cluster.assertHolds(sensors);
    }

    @ParameterizedTest(name = "{0} servers, which had run {1} s without it")
    @CsvSource({"3,0", "3,40", "5,0", "5,40"})
    void shouldGiveUpItsOwnHistoryWhenTheOthersTurnUpLater(int servers, int seconds) {
        growTo(servers);
        cluster.machine("s0").losePower();
        cluster.runSeconds(seconds);
        List<String> others = cluster.running();
        others.forEach(server -> cluster.machine(server).losePower());
        cluster.machine("s0").disk().restore(whenAlone);
        MetadataWaits.startAfter(cluster, List.of("s0"), 0);
        cluster.await(cluster.registry().delete("d0"));

        MetadataWaits.startAfter(cluster, others, 0);

        cluster.settle();
        cluster.assertHolds(sensors);
    }

    private void growTo(int servers) {
        cluster.register(20);
        cluster.runSeconds(1);
        whenAlone = cluster.machine("s0").disk().copy();
        IntStream.range(1, servers).forEach(n -> cluster.start("s" + n));
        cluster.runSeconds(60);
        cluster.settle();
        sensors = cluster.register(21);
    }
}
