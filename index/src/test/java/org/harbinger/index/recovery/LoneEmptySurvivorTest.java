package org.harbinger.index.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.harbinger.api.Answer;
import org.harbinger.api.Sensor;
import org.harbinger.index.IndexNode;
import org.harbinger.index.TestCluster;
import org.harbinger.runtime.AppendFile;
import org.harbinger.runtime.Disk;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A forced recovery from a replica that holds nothing has lost a whole shard, as one from no replica has. */
@Tag("fast")
class LoneEmptySurvivorTest {
    @Test
    void shouldCallNoAnswerCompleteAfterALoneServerLostAShardsSnapshot() throws IOException {
        TestCluster cluster = new TestCluster(1, 1);
        List<Sensor> sensors = cluster.register(300);
        cluster.settle();
        cluster.runSeconds(60);

        cluster.machine("s0").crash();
        damageOneShardsSnapshot(cluster, "s0", cluster.node("s0"));
        cluster.start("s0");
        cluster.runSeconds(10);
        assertThat(cluster.status().problems().getFirst().action()).contains("harbinger servers recover");
        List<String> log = cluster.await(cluster.admin().forceRecovery(List.of()));
        cluster.runSeconds(10);

        Answer answer = cluster.search("s0", TestCluster.everything());
        assertThat(answer.complete() && answer.rows().size() < sensors.size())
                .as(
                        "a complete answer with %d of %d sensors, after %s; status is %s",
                        answer.rows().size(),
                        sensors.size(),
                        log,
                        cluster.status().health())
                .isFalse();
    }

    private static void damageOneShardsSnapshot(TestCluster cluster, String server, IndexNode last) throws IOException {
        Disk disk = cluster.machine(server).boot().disk();
        String file = disk.list().stream()
                .filter(name -> last.topology().shardsOf(TestCluster.KIND).stream()
                        .anyMatch(shard -> name.startsWith("snapshot-" + shard.group() + "-")))
                .findFirst()
                .orElseThrow();
        try (AppendFile snapshot = disk.append(file)) {
            snapshot.truncate(snapshot.size() - 1);
        }
        cluster.machine(server).crash();
    }
}
