package org.harbinger.index.kinds;

import static org.assertj.core.api.Assertions.assertThat;

import org.harbinger.api.Sensor;
import org.harbinger.core.forecast.Forecaster;
import org.harbinger.index.TestCluster;
import org.junit.jupiter.api.Test;

class LearntKindModelTest {
    private final TestCluster cluster = new TestCluster(1, 1);

    @Test
    void aKindWithNoTrainedModelOffersWhatItsReadingsHaveTaught() {
        Sensor dock = cluster.register(1).getFirst();
        assertThat(offered()).isEmpty();

        for (int read = 0; read < 2; read++) {
            cluster.demand(dock);
            cluster.runSeconds(300);
        }

        assertThat(Forecaster.isLearnt(offered())).isTrue();
    }

    private byte[] offered() {
        return cluster.await(cluster.registry().kindModel(TestCluster.KIND)).toByteArray();
    }
}
