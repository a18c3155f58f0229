package org.harbinger.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.harbinger.api.Answer;
import org.harbinger.api.ClusterVersion;
import org.harbinger.api.Gateway;
import org.harbinger.api.Sensor;
import org.harbinger.api.VersionRange;
import org.harbinger.index.admin.ClusterStatus;
import org.harbinger.index.metadata.ApiKey;
import org.harbinger.index.metadata.Settings;
import org.harbinger.runtime.Host;
import org.harbinger.runtime.Loop;
import org.harbinger.runtime.Role;
import org.harbinger.sim.Machine;
import org.harbinger.sim.Simulation;

/** Simulated servers whose names, addresses and seeds the test chooses. */
public final class Site {
    public final Simulation sim;
    public final List<Box> boxes = new ArrayList<>();
    public final List<String> saved = new ArrayList<>();
    private final Random random = new Random(1);
    private int written;

    /** A machine, with the server that it runs. */
    public final class Box {
        public final Machine machine = sim.addMachine("m" + boxes.size(), Role.SERVER, 2);
        public final String name;
        public String address = machine.name() + ":1";
        public VersionRange speaks = ClusterVersion.SPOKEN;
        public boolean allStopped;
        public Host host;
        public IndexNode node;

        public Box(String name) {
            this.name = name;
        }

        public Box start(Map<String, String> seeds) {
            machine.crash();
            host = machine.boot();
            node = IndexNode.start(
                    host,
                    new NodeConfig(name, address, "", "", seeds),
                    usual -> usual.speaking(speaks).withAllStopped(allStopped));
            return this;
        }

        public void register(int count) {
            List<Sensor> sensors = IntStream.range(0, count)
                    .mapToObj(_ -> TestCluster.sensor("d" + written++, random))
                    .toList();
            node.registry().putAll(sensors).thenAccept(result -> {
                if (result.refused().isEmpty()) {
                    sensors.forEach(sensor -> saved.add(sensor.id()));
                }
            });
        }

        public ClusterStatus status() {
            return await(node.admin().status());
        }

        public Answer search() {
            Loop loop = host.queryLoops().getFirst();
            return await(CompletableFuture.supplyAsync(
                            () -> node.search(TestCluster.everything(), ApiKey.ANONYMOUS, loop), loop)
                    .thenCompose(Function.identity()));
        }
    }

    /** No machines yet. */
    public Site(Simulation sim) {
        this.sim = sim;
    }

    /** A healthy cluster of {@code s0}, {@code s1} and so on, with 100 sensors. */
    public Site(long seed, int servers) {
        this(seed, servers, ClusterVersion.SPOKEN);
    }

    public Site(long seed, int servers, VersionRange release) {
        this(new Simulation(seed));
        IntStream.range(0, servers).forEach(n -> add("s" + n).speaks = release);
        boxes.forEach(box -> box.start(seedsOf(boxes.subList(0, 3))));
        IndexNode first = boxes.getFirst().node;
        await(first.createCluster(new Founding("hash", Settings.DEFAULT.withShardSensors(50), 2)));
        await(first.admin()
                .putGateways(TestCluster.GATEWAYS.stream()
                        .map(id -> new Gateway(id, id + ":1", 1_000, true))
                        .toList()));
        boxes.getFirst().register(100);
        runSeconds(60);
        assertThat(boxes.getFirst().status().problems()).isEmpty();
    }

    public Box add(String name) {
        Box box = new Box(name);
        boxes.add(box);
        return box;
    }

    public static Map<String, String> seedsOf(List<Box> boxes) {
        Map<String, String> seeds = new TreeMap<>();
        boxes.forEach(box -> seeds.put(box.name, box.address));
        return seeds;
    }

    public <T> T await(CompletableFuture<T> result) {
        return sim.await(result, Duration.ofMinutes(2));
    }

    public void runSeconds(int seconds) {
        sim.runFor(Duration.ofSeconds(seconds));
    }
}
