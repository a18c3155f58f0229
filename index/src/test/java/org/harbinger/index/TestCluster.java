package org.harbinger.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.harbinger.api.Answer;
import org.harbinger.api.Area;
import org.harbinger.api.ClusterGeneration;
import org.harbinger.api.ClusterVersion;
import org.harbinger.api.Gateway;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.Refusal;
import org.harbinger.api.Sensor;
import org.harbinger.api.VersionRange;
import org.harbinger.cluster.ClusterConfig;
import org.harbinger.index.admin.Admin;
import org.harbinger.index.admin.ClusterStatus;
import org.harbinger.index.directory.Registry;
import org.harbinger.index.directory.Registry.Registered;
import org.harbinger.index.metadata.ApiKey;
import org.harbinger.index.metadata.GenerationMark;
import org.harbinger.index.metadata.Settings;
import org.harbinger.index.metadata.Topology;
import org.harbinger.protocol.Radio;
import org.harbinger.protocol.Radio.Reply;
import org.harbinger.protocol.Relay;
import org.harbinger.runtime.Clock;
import org.harbinger.runtime.Host;
import org.harbinger.runtime.Loop;
import org.harbinger.runtime.Role;
import org.harbinger.sim.Machine;
import org.harbinger.sim.Simulation;

/** Whole index servers in a simulation, with small shards and logs, and two gateways whose sensors read 7 at first. */
public final class TestCluster {
    public static final String KIND = "bike-dock";
    public static final int SHARD_SENSORS = 50;
    public static final List<String> GATEWAYS = List.of("north", "south");

    public final Simulation sim;
    /** Every transmission, by sensor. */
    public final Map<String, List<Transmission>> transmissions;

    /** What every sensor answers from now on. */
    public Reply reply = Reply.fresh(7);

    /** Makes the radio of each gateway that starts from now on. */
    public Function<Host, Radio> radios = this::plainRadio;

    public Duration replyDelay = Duration.ofMillis(100);

    private final Map<String, Machine> gateways;
    private final int credentials;
    private final Map<String, Machine> machines = new TreeMap<>();
    private final Map<String, Host> hosts = new HashMap<>();
    private final Map<String, IndexNode> nodes = new HashMap<>();
    private final Map<String, String> seeds = new TreeMap<>();

    /** What each server keeps beside its credentials. */
    public final Map<String, ClusterGeneration> marks = new HashMap<>();

    /** The zones of the servers that start from now on. */
    public final Map<String, String> zones = new HashMap<>();

    /** The cluster versions of the servers that start from now on. */
    public VersionRange speaks;

    public record Transmission(long nanos, long seq) {}

    /** Creates a cluster of servers {@code s0}, {@code s1} and so on. */
    public TestCluster(long seed, int servers) {
        this(new Simulation(seed), servers);
    }

    /** The same with three copies of every group, so that two failures strand one, and most servers lack it. */
    public static TestCluster withThreeCopies(long seed, int servers) {
        return new TestCluster(
                new Simulation(seed), servers, Settings.DEFAULT.withReplicas(3, 3), ClusterVersion.SPOKEN);
    }

    /** The same as after an upgrade that is not finalized: today's servers, in a cluster that uses {@code version}. */
    public static TestCluster upgradedFrom(int version, long seed, int servers) {
        TestCluster cluster =
                new TestCluster(new Simulation(seed), servers, Settings.DEFAULT, new VersionRange(version, version));
        cluster.speaks = ClusterVersion.SPOKEN;
        for (String server : cluster.running()) {
            cluster.machine(server).crash();
            cluster.start(server);
            cluster.settle();
        }
        return cluster;
    }

    public TestCluster(Simulation sim, int servers) {
        this(sim, servers, Settings.DEFAULT, ClusterVersion.SPOKEN);
    }

    private TestCluster(Simulation sim, int servers, Settings settings, VersionRange speaks) {
        this.sim = sim;
        this.speaks = speaks;
        this.transmissions = new TreeMap<>();
        this.gateways = new HashMap<>();
        this.credentials = 0;
        IntStream.range(0, Math.min(3, servers)).forEach(n -> seeds.put("s" + n, "s" + n + ":1"));
        IntStream.range(0, servers).forEach(n -> start("s" + n));
        await(node("s0").createCluster(new Founding("hash", settings.withShardSensors(SHARD_SENSORS), 2)));
        machines.keySet().forEach(name -> await(node(name).ready()));
        GATEWAYS.forEach(this::startGateway);
        await(admin().putGateways(GATEWAYS.stream()
                .map(id -> new Gateway(id, id + ":1", 1_000, false))
                .toList()));
    }

    private TestCluster(TestCluster old, int servers) {
        this.sim = old.sim;
        this.speaks = ClusterVersion.SPOKEN;
        this.transmissions = old.transmissions;
        this.gateways = old.gateways;
        this.radios = old.radios;
        this.credentials = old.credentials + 1;
        List<String> names = IntStream.range(0, servers)
                .mapToObj(n -> "n".repeat(credentials) + n)
                .toList();
        names.stream().limit(3).forEach(name -> seeds.put(name, name + ":1"));
        names.forEach(this::start);
        Founding founding = new Founding("hash" + credentials, old.lastSettings(), 2);
        await(node(names.getFirst()).createCluster(founding));
        names.forEach(name -> await(node(name).ready()));
    }

    /**
     * Creates an empty cluster of {@code n0}, {@code n1} and so on, with new credentials and a new token. It shares this one's gateways,
     * whose radios this one still sets, and which stay with this one until they are {@linkplain #takeGateways taken}.
     */
    public TestCluster successor(int servers) {
        return new TestCluster(this, servers);
    }

    /** Restarts the gateways with this cluster's credentials. */
    public void takeGateways() {
        for (String id : GATEWAYS) {
            gateway(id).crash();
            gateway(id).setCredentials(credentials);
            startGateway(id);
        }
    }

    private Settings lastSettings() {
        return nodes.values().stream()
                .map(IndexNode::topology)
                .max(Comparator.comparingLong(Topology::version))
                .orElseThrow()
                .settings();
    }

    /** A sensor somewhere in a square of about 10 km. */
    public static Sensor sensor(String id, Random random) {
        return Sensor.of(
                id,
                KIND,
                GATEWAYS.get(random.nextInt(2)),
                51.45 + random.nextDouble(0.1),
                -0.2 + random.nextDouble(0.15));
    }

    /** A change that leaves a sensor in its slot, with its readings and its budget. */
    public static Sensor named(Sensor sensor, String name) {
        return new Sensor(
                sensor.id(),
                sensor.kind(),
                sensor.gateway(),
                sensor.lat(),
                sensor.lon(),
                name,
                sensor.capacity(),
                sensor.readsPerHour(),
                sensor.paused(),
                sensor.outOfService(),
                false,
                sensor.attributes(),
                sensor.device());
    }

    /** Registers sensors {@code d0}, {@code d1} and so on. */
    public List<Sensor> register(int count) {
        Random random = new Random(count);
        List<Sensor> sensors =
                IntStream.range(0, count).mapToObj(n -> sensor("d" + n, random)).toList();
        assertThat(await(registry().putAll(sensors)).refused()).isEmpty();
        return sensors;
    }

    /** Starts a server, new or stopped. */
    public void start(String name) {
        start(name, seeds);
    }

    /** The same with other seeds, which are at their usual addresses. */
    public void start(String name, List<String> otherSeeds) {
        start(name, otherSeeds.stream().collect(Collectors.toMap(seed -> seed, seed -> seed + ":1")));
    }

    private void start(String name, Map<String, String> addresses) {
        Host host = machines.computeIfAbsent(name, _ -> sim.addMachine(name, Role.SERVER, 2))
                .boot();
        machine(name).setCredentials(credentials);
        hosts.put(name, host);
        nodes.put(
                name,
                IndexNode.start(
                        host,
                        new NodeConfig(
                                name,
                                name + ":1",
                                zones.getOrDefault(name, ""),
                                "http://" + name,
                                addresses,
                                markOf(name)),
                        usual -> new ClusterConfig(
                                        usual.clusterId(),
                                        name,
                                        usual.address(),
                                        16 << 10,
                                        64 << 10,
                                        usual.copyBytesPerSecond())
                                .speaking(speaks)));
    }

    public GenerationMark markOf(String name) {
        return new GenerationMark() {
            @Override
            public ClusterGeneration read() {
                return marks.get(name);
            }

            @Override
            public void write(ClusterGeneration reached) {
                marks.put(name, reached);
            }
        };
    }

    /** Readies a cluster of one for more servers, as the manual says. From then on, the first three are everybody's seeds. */
    public void letGrow() {
        List.of("s1", "s2").forEach(seed -> seeds.put(seed, seed + ":1"));
        runSeconds(1);
        machine("s0").crash();
        start("s0");
        runSeconds(4);
        MetadataWaits.goOn(this);
    }

    public Machine machine(String name) {
        return machines.get(name);
    }

    public IndexNode node(String name) {
        return nodes.get(name);
    }

    /** The servers that are running and not paused. */
    public List<String> running() {
        return machines.values().stream()
                .filter(machine -> machine.isUp() && !machine.isPaused())
                .map(Machine::name)
                .toList();
    }

    public IndexNode node() {
        return node(running().getFirst());
    }

    public Registry registry() {
        return node().registry();
    }

    public Admin admin() {
        return node().admin();
    }

    public <T> T await(CompletableFuture<T> result) {
        return sim.await(result, Duration.ofMinutes(2));
    }

    /** The refusal that {@code result} fails with. */
    public Refusal refusal(CompletableFuture<?> result) {
        Throwable failure =
                await(result.handle((_, thrown) -> thrown instanceof CompletionException ? thrown.getCause() : thrown));
        assertThat(failure).isInstanceOf(Refusal.class);
        return (Refusal) failure;
    }

    public void runSeconds(int seconds) {
        sim.runFor(Duration.ofSeconds(seconds));
    }

    public ClusterStatus status() {
        return await(admin().status());
    }

    /** Runs until no group has anything wrong with it, three seconds running. */
    public ClusterStatus settle() {
        int healthySeconds = 0;
        for (int second = 0; second < 120; second++) {
            runSeconds(1);
            healthySeconds = status().problems().isEmpty() ? healthySeconds + 1 : 0;
            if (healthySeconds == 3) {
                ClusterStatus status = status();
                if (status.problems().isEmpty()) {
                    return status;
                }
                healthySeconds = 0; // The balancer has just begun a move.
            }
        }
        ClusterStatus status = status();
        assertThat(status.problems()).as("%s in %s", status.groups(), sim).isEmpty();
        return status;
    }

    public Answer search(String server, Query query) {
        return await(startSearch(server, query));
    }

    /** The ids in a complete answer. A server that is setting its folder aside refuses for a moment, and so has none either. */
    public Optional<List<String>> completeIds(String server) {
        CompletableFuture<Answer> answer = startSearch(server, everything());
        if (await(answer.handle((_, failure) -> failure != null))) {
            assertThat(refusal(answer).code()).isEqualTo(Refusal.Code.UNAVAILABLE);
            return Optional.empty();
        }
        return Optional.of(answer.join()).filter(Answer::complete).map(TestCluster::ids);
    }

    public Clock clock(String server) {
        return hosts.get(server).clock();
    }

    public Loop queryLoop(String server) {
        return queryLoops(server).getFirst();
    }

    public List<Loop> queryLoops(String server) {
        return hosts.get(server).queryLoops();
    }

    public CompletableFuture<Answer> startSearch(String server, Query query) {
        Loop loop = queryLoop(server);
        return CompletableFuture.supplyAsync(() -> node(server).search(query, ApiKey.ANONYMOUS, loop), loop)
                .thenCompose(Function.identity());
    }

    public static Query everything() {
        return Query.of(KIND, Area.EVERYWHERE, Range.atLeast(5), Mode.RELIABLE).withWaitMillis(0);
    }

    /** As {@link #everything}, but for a circle around all of {@link #sensor}'s places. */
    public static Query nearby() {
        return everything().withArea(new Area.Circle(51.5, -0.125, 10_000));
    }

    /** Asks for a verified reading of one sensor, as far as its budget allows. */
    public Answer demand(Sensor sensor) {
        return search(running().getLast(), verifying(sensor));
    }

    public static Query verifying(Sensor sensor) {
        Area spot = new Area.Circle(sensor.lat(), sensor.lon(), 1);
        return Query.of(sensor.kind(), spot, Range.atLeast(5), Mode.RELIABLE).withThresholds(1, 0);
    }

    public static List<String> ids(Answer answer) {
        return IntStream.range(0, answer.rows().size())
                .mapToObj(answer.rows()::id)
                .toList();
    }

    /** Every page of the registry. */
    public List<Registered> listAll() {
        List<Registered> all = new ArrayList<>();
        String cursor = null;
        do {
            Registry.Page page = await(registry().list(cursor, 70, true));
            all.addAll(page.sensors());
            cursor = page.next();
        } while (cursor != null);
        return all;
    }

    /** Checks that the registry, and a search from each running server, show exactly {@code sensors}. */
    public void assertHolds(List<Sensor> sensors) {
        assertThat(listAll()).extracting(Registered::sensor).containsExactlyInAnyOrderElementsOf(sensors);
        for (String server : running()) {
            Answer answer = search(server, everything());
            assertThat(answer.complete()).as("a whole answer from %s", server).isTrue();
            assertThat(ids(answer))
                    .containsExactlyInAnyOrderElementsOf(
                            sensors.stream().map(Sensor::id).toList());
        }
    }

    public Machine gateway(String id) {
        return gateways.computeIfAbsent(id, _ -> sim.addMachine(id, Role.GATEWAY, 1));
    }

    /** Starts a gateway, new or stopped. */
    public void startGateway(String id) {
        Host host = gateway(id).boot();
        Radio radio = radios.apply(host);
        host.network()
                .listen(
                        id + ":1",
                        new Relay(id, 1_000, radio, host.clock(), host.loops().getFirst(), host.newRandom()));
    }

    /** A gateway that has read sensors for one cluster serves another only after this. */
    public void restartGateway(String id) {
        gateway(id).crash();
        startGateway(id);
    }

    public Radio plainRadio(Host host) {
        return new Radio() {
            @Override
            public boolean reaches(String sensor) {
                return true;
            }

            @Override
            public void transmit(String sensor, long seq, Consumer<Reply> done) {
                transmissions
                        .computeIfAbsent(sensor, _ -> new ArrayList<>())
                        .add(new Transmission(sim.nowNanos(), seq));
                Reply taken = reply;
                host.loops().getFirst().schedule(replyDelay.toNanos(), () -> done.accept(taken));
            }
        };
    }
}
