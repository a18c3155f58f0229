package org.harbinger.index.time;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.harbinger.protocol.Radio;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("fast")
class TimeForGatewaysTest implements Radio {
    private final TestCluster cluster = new TestCluster(1, 3);
    private final List<Long> lagsMillis = new ArrayList<>();
    private long toldMillis;

    @Test
    void shouldTellAGatewayTheTimeWithEachProbe() {
        Sensor dock = Sensor.of("d", TestCluster.KIND, "north", 51.5, -0.12);
        cluster.gateway("north").losePower();
        cluster.gateway("north").clock().jump(Duration.ofMinutes(-1));
        cluster.radios = _ -> this;
        cluster.startGateway("north");
        cluster.await(cluster.registry().put(dock));

        cluster.demand(dock);

        assertThat(lagsMillis).singleElement().matches(lag -> Math.abs(lag) < 100);
    }

    @Override
    public void noteServersTime(long millis) {
        toldMillis = millis;
    }

    @Override
    public boolean reaches(String sensor) {
        return true;
    }

    @Override
    public void transmit(String sensor, long seq, Consumer<Reply> done) {
        lagsMillis.add(cluster.sim.nowMillis() - toldMillis);
        done.accept(Reply.fresh(7));
    }
}
