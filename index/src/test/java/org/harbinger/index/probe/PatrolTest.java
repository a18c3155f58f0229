package org.harbinger.index.probe;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.stream.IntStream;
import org.harbinger.api.Area;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.harbinger.protocol.Radio;
import org.junit.jupiter.api.Test;

/** The air turns bad over a district that nobody is asking about. A patrol should find that within about five minutes. */
class PatrolTest {
    private static final Query BAD_AIR = Query.of("air-monitor", Area.EVERYWHERE, Range.atLeast(75), Mode.RELIABLE)
            .withWaitMillis(0);

    private final TestCluster cluster = new TestCluster(1, 1);

    @Test
    void aStormOverALargeDistrictIsFound() {
        assertThat(rejectedTenMinutesIntoAStorm(400)).isZero();
    }

    @Test
    void soIsOneOverASmallDistrict() {
        assertThat(rejectedTenMinutesIntoAStorm(60)).isZero();
    }

    @Test
    void aSmallDistrictPaysLittleForItAndNothingOnceNobodyAsks() {
        readInCalm(60);

        cluster.transmissions.clear();
        cluster.runSeconds(1200);
        assertThat(cluster.transmissions).hasSizeBetween(1, 15);

        cluster.runSeconds(3 * 3600);
        cluster.transmissions.clear();
        cluster.runSeconds(3600);
        assertThat(cluster.transmissions).isEmpty();
    }

    private long rejectedTenMinutesIntoAStorm(int monitors) {
        readInCalm(monitors);

        cluster.reply = Radio.Reply.fresh(150);
        cluster.transmissions.clear();
        cluster.runSeconds(600);

        return cluster.search("s0", BAD_AIR).counts().rejected();
    }

    private void readInCalm(int monitors) {
        cluster.await(cluster.admin().changeSettings(settings -> settings.withShardSensors(25_000)));
        Random random = new Random(1);
        cluster.await(cluster.registry()
                .putAll(IntStream.range(0, monitors)
                        .mapToObj(n -> Sensor.of(
                                "m" + n,
                                "air-monitor",
                                "north",
                                51.5 + random.nextDouble(0.01),
                                -0.12 + random.nextDouble(0.01)))
                        .toList()));
        for (int round = 0; round < 12; round++) {
            cluster.reply = Radio.Reply.fresh(20 + round % 2 * 0.5);
            cluster.search("s0", BAD_AIR.withThresholds(1, 0).withWaitMillis(2_000));
            cluster.runSeconds(140);
        }
    }
}
