package org.harbinger.index.arm;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.harbinger.api.Sensor;
import org.harbinger.index.ArmedDocks;
import org.harbinger.index.TestCluster;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A busy dock with an arm for each gateway is moved, removed and switched at random, amid restarts and cuts. */
class WanderingArmTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void shouldNeverBeContactedOver30TimesInAnHour(int seed) {
        TestCluster cluster = new TestCluster(seed, 1);
        Random random = new Random(seed * 7919L);
        List<ArmedDocks> radios = List.of(new ArmedDocks(cluster.sim), new ArmedDocks(cluster.sim));
        List<String> names = List.of("north", "south");
        for (int g = 0; g < 2; g++) {
            restart(cluster, names.get(g), radios.get(g));
        }
        List<String> story = new ArrayList<>();
        int gateway = 0;
        boolean reports = true;
        double lon = -0.12;
        Sensor sensor = Sensor.of("d", TestCluster.KIND, "north", 51.5, lon).withReports(true);
        cluster.await(cluster.registry().put(sensor));
        for (int step = 0; step < 5 * 360; step++) {
            for (ArmedDocks radio : radios) {
                radio.dock("d").set(step / 7 % 2 * 7);
            }
            cluster.search("s0", TestCluster.nearby());
            cluster.demand(sensor);
            cluster.runSeconds(10);
            if (step > 100 && random.nextInt(seed % 2 == 0 ? 25 : 90) == 0) {
                int what = random.nextInt(9);
                int other = random.nextInt(2);
                story.add(cluster.sim.nowNanos() / 1_000_000_000 + ":" + what + "/" + other);
                switch (what) {
                    case 0, 1, 2 -> gateway = 1 - gateway;
                    case 3 -> reports = !reports;
                    case 4 -> lon -= 0.001;
                    case 5 -> cluster.await(cluster.registry().delete("d"));
                    case 6 -> restart(cluster, names.get(other), radios.get(other));
                    case 7 -> {
                        cluster.machine("s0").crash();
                        cluster.start("s0");
                        cluster.runSeconds(10);
                    }
                    default -> {
                        cluster.sim.network().isolate(cluster.gateway(names.get(other)));
                        cluster.sim.after(Duration.ofSeconds(400), cluster.sim.network()::heal);
                    }
                }
                sensor = Sensor.of("d", TestCluster.KIND, names.get(gateway), 51.5, lon)
                        .withReports(reports);
                cluster.await(cluster.registry().put(sensor));
            }
        }

        List<Long> contacts = radios.stream()
                .flatMap(radio -> radio.dock("d").contactMillis.stream())
                .sorted()
                .toList();
        for (int i = 30; i < contacts.size(); i++) {
            assertThat(contacts.get(i) - contacts.get(i - 30))
                    .as("at %d after %s", contacts.get(i) / 1000, story)
                    .isGreaterThan(3_600_000);
        }
        long end = cluster.sim.nowNanos() / 1_000_000;
        assertThat(contacts.stream().filter(at -> at > end - 3_600_000).count())
                .as("still read, after %s", story)
                .isGreaterThan(3);
    }

    private static void restart(TestCluster cluster, String gateway, ArmedDocks radio) {
        cluster.radios = _ -> radio;
        cluster.gateway(gateway).crash();
        cluster.startGateway(gateway);
    }
}
