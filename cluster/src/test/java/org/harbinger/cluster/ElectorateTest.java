package org.harbinger.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.harbinger.cluster.replica.Electorate;
import org.harbinger.sim.Machine;
import org.harbinger.sim.SimDisk;
import org.junit.jupiter.api.Test;

/**
 * Holds the forecast to what the replicas then do. A wrong "no" would let a recovery force a sound group, and a wrong "yes" would
 * leave the operator no way on.
 */
class ElectorateTest {
    private static final long GROUP = 1;
    private static final int SEEDS = Integer.getInteger("electorate.seeds", 300);

    @Test
    void shouldSayThatAGroupCouldElectExactlyIfItThenDoes() {
        List<Boolean> outcomes = LongStream.range(0, SEEDS)
                .mapToObj(ElectorateTest::electsAsForecast)
                .toList();

        assertThat(Collections.frequency(outcomes, true)).isBetween(SEEDS / 4, 3 * SEEDS / 4);
    }

    /** The links are cut while the replicas are asked, so that none has a leader and each stands as the faults left it. */
    private static boolean electsAsForecast(long seed) {
        Random random = new Random(seed);
        RegisterCluster cluster = new RegisterCluster(seed, 6, 4_096);
        cluster.create(GROUP, someOf(cluster, random).toArray(String[]::new));
        String spoilt = cluster.names.get(random.nextInt(6));
        SimDisk.Image old = cluster.machine(spoilt).disk().copy();
        cluster.write("a", GROUP, 1);
        if (random.nextBoolean()) {
            List<String> next = someOf(cluster, random);
            cluster.witnesses.compute(
                    GROUP,
                    (_, now) -> Stream.concat(now.stream(), next.stream())
                            .distinct()
                            .toList());
            var _ = cluster.on("a").place(GROUP, cluster.names, next, Duration.ofMillis(300));
        }
        var _ = cluster.on("a").submit(GROUP, cluster.names, Register.write(2, 100), Duration.ofMillis(300));
        cluster.simulation.runFor(Duration.ofNanos(random.nextLong(1L << random.nextInt(20, 29))));

        for (int round = random.nextInt(2); round < 2; round++) {
            for (String name : cluster.names) {
                Machine machine = cluster.machine(name);
                if (machine.isUp() && random.nextBoolean()) {
                    machine.losePower();
                    if (random.nextInt(6) == 0) {
                        machine.disk().wipe();
                    } else if (name.equals(spoilt) && round == 1) {
                        machine.disk().restore(old);
                    }
                    if (random.nextInt(3) > 0) {
                        cluster.boot(name);
                    }
                }
            }
            if (round == 0) {
                cluster.simulation.runFor(Duration.ofMillis(random.nextInt(1_500)));
            }
        }
        cluster.names.forEach(name -> cluster.simulation.network().isolate(cluster.machine(name)));
        cluster.simulation.runFor(Duration.ofSeconds(4));
        Map<String, ByteString> outlooks = new TreeMap<>();
        cluster.names.stream()
                .filter(name -> cluster.replica(name, GROUP) != null)
                .forEach(name ->
                        outlooks.put(name, cluster.replica(name, GROUP).status().outlook()));
        boolean forecast = outlooks.containsValue(ByteString.EMPTY)
                || new Electorate(outlooks, name -> cluster.machine(name).isUp())
                        .couldElect(cluster.witnesses.get(GROUP));
        String before = cluster.toString();

        cluster.simulation.network().heal();

        boolean elects = cluster.simulation.runUntil(() -> cluster.leader(GROUP).isPresent(), Duration.ofSeconds(15));
        assertThat(forecast)
                .as("seed %d: %s%nand then: %s", seed, before, cluster)
                .isEqualTo(elects);
        return elects;
    }

    private static List<String> someOf(RegisterCluster cluster, Random random) {
        List<String> servers = new ArrayList<>(cluster.names);
        Collections.shuffle(servers, random);
        return List.copyOf(servers.subList(0, random.nextInt(2, 6)));
    }
}
