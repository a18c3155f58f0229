package org.harbinger.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.harbinger.api.Gateway;
import org.harbinger.api.Sensor;
import org.harbinger.ports.Ports;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the Java client's writes do to a real server. */
class JavaWritesTest {
    @Test
    void aSensorReplacesEveryField(@TempDir Path folder) throws Exception {
        Sensor plain = Sensor.of("d", "bike-dock", "g", 50, 1);
        Sensor full = new Sensor(
                "d", "bike-dock", "g", 50, 1, "Quay", 9, 15, true, true, false, Map.of("roof", "yes"), "pole");
        try (OneServer server = new OneServer(folder)) {
            server.operator
                    .putGateways(List.of(new Gateway("g", Ports.freeAddress(), 5, true)))
                    .join();
            for (Runnable write : List.<Runnable>of(
                    () -> server.operator.putSensor(plain).join(),
                    () -> server.operator.putSensors(List.of(plain), false).join(),
                    () -> server.operator
                            .replaceSensor(
                                    plain, server.operator.sensor("d").join().version())
                            .join())) {
                server.operator.putSensor(full).join();

                write.run();

                assertThat(server.operator.sensor("d").join().sensor()).isEqualTo(plain);
            }
        }
    }
}
