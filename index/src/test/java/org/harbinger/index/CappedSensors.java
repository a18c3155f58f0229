package org.harbinger.index;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import org.harbinger.api.Liabilities;
import org.harbinger.api.Sensor;
import org.harbinger.index.directory.BackedUp;
import org.harbinger.index.shard.wire.LocationEpoch;

/** Sensors with the read cap that a live arm of 0.4.0 leaves. */
public final class CappedSensors {
    public static final int CAP = 15;

    private CappedSensors() {}

    public static void register(TestCluster cluster, List<Sensor> sensors) {
        List<BackedUp> lines = sensors.stream()
                .map(sensor -> new BackedUp(
                        sensor,
                        null,
                        0,
                        false,
                        ByteString.EMPTY,
                        false,
                        Liabilities.ofCap(CAP, 0),
                        LocationEpoch.getDefaultInstance()))
                .toList();
        cluster.await(cluster.admin().markRestore(true));
        cluster.await(cluster.admin().beginRestore(0));
        assertThat(cluster.await(cluster.admin().restoreSensors(lines, true)).refused())
                .isEmpty();
        cluster.await(cluster.admin().markRestore(false));
    }

    /** Null if it has none. */
    public static Integer capOf(TestCluster cluster, Sensor sensor) {
        return cluster.await(cluster.registry().get(sensor.id())).liabilities().readCap();
    }
}
