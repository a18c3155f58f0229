package org.harbinger.index.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Field;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.harbinger.api.Gateway;
import org.harbinger.api.Sensor;
import org.harbinger.cluster.Replicas;
import org.harbinger.core.geo.Cells;
import org.harbinger.index.Founding;
import org.harbinger.index.IndexNode;
import org.harbinger.index.NodeConfig;
import org.harbinger.index.TestCluster;
import org.harbinger.index.admin.ClusterStatus;
import org.harbinger.index.directory.Registry.Registered;
import org.harbinger.index.metadata.Settings;
import org.harbinger.index.metadata.ShardRange;
import org.harbinger.index.metadata.wire.GroupEntry;
import org.harbinger.runtime.Role;
import org.harbinger.sim.Machine;
import org.harbinger.sim.Simulation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Servers are added evenly to three zones, and one zone fails while the balancer is at work. */
class ZonesDuringMovesTest {
    private static final List<String> ZONES = List.of("a", "b", "c");
    private static final Map<String, String> SEEDS = Map.of("a0", "a0:1", "b0", "b0:1", "c0", "c0:1");

    private final Map<String, Machine> machines = new TreeMap<>();
    private final Map<String, IndexNode> nodes = new TreeMap<>();
    private Simulation sim;
    private List<Sensor> sensors;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void everyGroupOutlivesOneZoneOfThree(long seed) {
        String zone = growUntilAZoneIsCrowded(seed);

        machinesIn(zone).forEach(Machine::losePower);
        sim.runFor(Duration.ofMinutes(2));

        ClusterStatus status = await(nodeOutside(zone).admin().status());
        assertThat(status.groups())
                .as("after zone %s failed: %s", zone, status.problems().getFirst())
                .filteredOn(group -> group.leader().isEmpty())
                .isEmpty();
    }

    @Test
    void anAcknowledgedWriteOutlivesOneZoneOfThree() {
        String zone = growUntilAZoneIsCrowded(2);
        sim.runUntil(
                () -> nodes.get("a0").topology().shardsOf(TestCluster.KIND).stream()
                        .anyMatch(shard -> countIn(zone, shard.members()) > 1),
                Duration.ofSeconds(10));

        List<Machine> doomed = machinesIn(zone);
        for (Machine one : doomed) {
            machines.values().stream().filter(other -> !doomed.contains(other)).forEach(outside -> {
                sim.network().cut(one, outside);
                sim.network().cut(outside, one);
            });
        }
        sim.runFor(Duration.ofSeconds(5));
        List<Sensor> acknowledged = new ArrayList<>();
        IndexNode inside = nodes.get(zone + "0");
        for (Sensor sensor : sensors) {
            ShardRange shard = inside.topology().shardAt(sensor.kind(), Cells.of(sensor.lat(), sensor.lon()));
            if (countIn(zone, shard.members()) > 1) {
                Sensor changed = sensor.withAttributes(Map.of("covered", "yes"));
                var _ = inside.registry().put(changed).thenRun(() -> acknowledged.add(changed));
            }
        }
        sim.runFor(Duration.ofSeconds(10));
        doomed.forEach(Machine::losePower);
        sim.runFor(Duration.ofSeconds(60));
        await(nodeOutside(zone)
                .admin()
                .forceRecovery(doomed.stream().map(Machine::name).toList()));

        List<Sensor> kept = await(nodeOutside(zone).registry().list(null, 10_000, false)).sensors().stream()
                .map(Registered::sensor)
                .toList();
        assertThat(acknowledged)
                .as("lost, of %d acknowledged", acknowledged.size())
                .filteredOn(sensor -> !kept.contains(sensor))
                .isEmpty();
    }

    @Test
    void everyGroupIsRebuiltWhenAZoneFailsWhileItHasHalfOfItsVoters() throws ReflectiveOperationException {
        grow(1);
        Field field = nodes.get("a3").getClass().getDeclaredField("replicas");
        field.setAccessible(true);
        Replicas replicas = (Replicas) field.get(nodes.get("a3"));
        assertThat(sim.runUntil(() -> zoneWithHalf(replicas).isPresent(), Duration.ofSeconds(60)))
                .isTrue();
        String zone = zoneWithHalf(replicas).orElseThrow();

        machinesIn(zone).forEach(Machine::losePower);
        sim.runFor(Duration.ofMinutes(2));

        ClusterStatus status = await(nodeOutside(zone).admin().status());
        assertThat(status.groups()).as("%s", status.problems()).allMatch(group -> group.copies() == 5);
    }

    /** That lasts only milliseconds, and a newcomer reports it the moment that it becomes a voter. */
    private static Optional<String> zoneWithHalf(Replicas replicas) {
        return replicas.groups().stream()
                .filter(group -> !group.isLeading())
                .map(group -> group.status().voters())
                .filter(voters -> voters.size() >= 4)
                .flatMap(voters -> ZONES.stream().filter(zone -> 2 * countIn(zone, voters) >= voters.size()))
                .findFirst();
    }

    /** Gives that zone, or any if none ever is. */
    private String growUntilAZoneIsCrowded(long seed) {
        grow(seed);
        sim.runUntil(() -> crowdedZone().isPresent(), Duration.ofSeconds(60));
        return crowdedZone().orElse("a");
    }

    private void grow(long seed) {
        sim = new Simulation(seed);
        addServers(0, 3);
        IndexNode first = nodes.get("a0");
        await(first.createCluster(new Founding("hash", Settings.DEFAULT.withShardSensors(50), 2)));
        await(first.admin()
                .putGateways(TestCluster.GATEWAYS.stream()
                        .map(id -> new Gateway(id, id + ":1", 10, true))
                        .toList()));
        Random random = new Random(seed);
        sensors = IntStream.range(0, 2_000)
                .mapToObj(n -> TestCluster.sensor("d" + n, random))
                .toList();
        await(first.registry().putAll(sensors));
        sim.runFor(Duration.ofSeconds(90));
        assertThat(await(first.admin().status()).problems()).isEmpty();
        assertThat(crowdedZone()).isEmpty();

        addServers(3, 8);
    }

    private List<Machine> machinesIn(String zone) {
        return machines.values().stream()
                .filter(machine -> machine.name().startsWith(zone))
                .toList();
    }

    private IndexNode nodeOutside(String zone) {
        return nodes.get(zone.equals("a") ? "b0" : "a0");
    }

    /** A zone that has two of some group's three servers. */
    private Optional<String> crowdedZone() {
        return nodes.get("a0").topology().groups().stream()
                .map(GroupEntry::getMembersList)
                .filter(members -> members.size() == 3)
                .flatMap(members -> ZONES.stream().filter(zone -> countIn(zone, members) > 1))
                .findFirst();
    }

    private static long countIn(String zone, List<String> servers) {
        return servers.stream().filter(name -> name.startsWith(zone)).count();
    }

    private void addServers(int from, int to) {
        for (int n = from; n < to; n++) {
            for (String zone : ZONES) {
                String name = zone + n;
                machines.put(name, sim.addMachine(name, Role.SERVER, 2));
                NodeConfig config = new NodeConfig(name, name + ":1", zone, "", SEEDS);
                nodes.put(name, IndexNode.start(machines.get(name).boot(), config, usual -> usual));
            }
        }
    }

    private <T> T await(CompletableFuture<T> result) {
        return sim.await(result, Duration.ofMinutes(2));
    }
}
