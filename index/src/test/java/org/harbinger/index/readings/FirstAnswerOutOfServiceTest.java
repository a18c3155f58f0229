package org.harbinger.index.readings;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.harbinger.protocol.Radio.Reply;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A new dock says that it is out of service when it is first asked, and gives a value when it is asked again. */
class FirstAnswerOutOfServiceTest {
    private static final List<String> SERVERS = List.of("s0", "s1", "s2");

    private final TestCluster cluster = new TestCluster(1, SERVERS.size());
    private final List<String> halts = new ArrayList<>();
    private Sensor dock;

    @BeforeEach
    void answerOutOfServiceOnce() {
        cluster.sim.onHalt(halt -> halts.add(halt.getMessage() + " " + halt.getCause()));
        dock = cluster.register(1).getFirst();
        cluster.settle();
        cluster.reply = Reply.OUT_OF_SERVICE;
        cluster.demand(dock);
        cluster.reply = Reply.fresh(7);
    }

    @Test
    void shouldHaltNoServerWhileAppsKeepAsking() {
        askEverySecond(30);

        assertThat(cluster.transmissions.get(dock.id())).hasSizeGreaterThan(1);
        assertThat(halts).isEmpty();
    }

    /** In a quiet spell the leader survives, and hands what it has learnt to its followers and its snapshots. */
    @Test
    void shouldNotHaltEveryLeaderForEverAfterAQuietSpell() {
        cluster.runSeconds(60);
        assertThat(cluster.transmissions.get(dock.id())).hasSizeGreaterThan(1);
        for (int change = 0; change < 500; change++) {
            cluster.await(cluster.registry().put(TestCluster.named(dock, "n" + change % 2)));
        }
        cluster.await(cluster.registry().delete(dock.id()));
        cluster.register(10);
        SERVERS.forEach(server -> cluster.machine(server).crash());
        SERVERS.forEach(cluster::start);
        cluster.settle();

        askEverySecond(600);

        assertThat(halts).isEmpty();
    }

    /** A server that halts is started again, as systemd would do. */
    private void askEverySecond(int seconds) {
        for (int second = 0; second < seconds; second++) {
            cluster.startSearch(cluster.running().getLast(), TestCluster.nearby());
            cluster.runSeconds(1);
            SERVERS.stream().filter(server -> !cluster.machine(server).isUp()).forEach(cluster::start);
        }
    }
}
