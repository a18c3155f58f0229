package org.harbinger.index.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.harbinger.index.TestCluster;
import org.junit.jupiter.params.ParameterizedTest;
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
}
