package org.harbinger.index.budget;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.harbinger.api.Area;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.Rows;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.harbinger.protocol.Radio.Reply;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** River gauges that always answer, one of them with a weak battery, and an app that keeps listing them. */
class SmallBudgetRenewalTest {
    private static final String KIND = "river-gauge";
    private static final int MAX_AGE_SECONDS = 900;

    private final TestCluster cluster = new TestCluster(5, 1);

    @ParameterizedTest
    @CsvSource({"30, 60", "24, 60", "6, 60", "29, 600"})
    void shouldRenewAListedSensorWhoseBudgetAllowsIt(int readsPerHour, int askEverySeconds) {
        Random random = new Random(1);
        List<Sensor> gauges = IntStream.range(0, 45)
                .mapToObj(n -> new Sensor(
                        "r" + n,
                        KIND,
                        "north",
                        51.5 + random.nextDouble(0.01),
                        random.nextDouble(0.01),
                        "",
                        0,
                        n == 0 ? readsPerHour : Sensor.MAX_READS_PER_HOUR,
                        false))
                .toList();
        cluster.await(cluster.registry().putAll(gauges));
        Query flooded = Query.of(KIND, new Area.Circle(51.505, 0.005, 2_000), Range.atLeast(1), Mode.RELIABLE);

        int oldestSeconds = 0;
        String worst = "";
        for (int second = 0; second < 8 * 3_600; second += askEverySeconds) {
            cluster.reply = Reply.fresh(0.2 + 0.001 * Math.sin(second / 1e3));
            Rows rows = cluster.search("s0", flooded).rows();
            int row = IntStream.range(0, rows.size())
                    .filter(n -> rows.id(n).equals("r0"))
                    .findFirst()
                    .orElseThrow();
            if (rows.ageSeconds(row) > oldestSeconds) {
                oldestSeconds = rows.ageSeconds(row);
                worst = rows.label(row) + " for " + rows.reason(row);
            }
            cluster.runSeconds(askEverySeconds);
        }

        assertThat(oldestSeconds)
                .as(
                        "its oldest evidence, %s, after %d reads",
                        worst, cluster.transmissions.get("r0").size())
                .isLessThan(2 * MAX_AGE_SECONDS);
    }
}
