package org.harbinger.index.placement;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.harbinger.index.metadata.Entries;
import org.harbinger.index.metadata.Server;
import org.harbinger.index.metadata.Settings;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.metadata.wire.ClusterEntry;
import org.harbinger.index.metadata.wire.Delta;
import org.harbinger.index.metadata.wire.Entry;
import org.harbinger.index.metadata.wire.GroupEntry;
import org.harbinger.index.metadata.wire.ShardEntry;
import org.harbinger.index.placement.wire.Heartbeat;

/**
 * Placement on a map alone, for a cluster that nobody planned. Its zones are of any sizes, some servers have none, and machines differ.
 * A move takes a few rounds, so servers change while moves are under way.
 */
final class UnevenCluster {
    private final Random random;
    private final List<String> zones = new ArrayList<>();
    private final boolean unequalMachines;
    private final Map<String, Integer> cores = new HashMap<>();
    private final Map<Long, Integer> sensors = new HashMap<>();
    private final Map<Long, List<String>> voters = new HashMap<>();
    private Balancer balancer = new Balancer();
    private Topology topology = Topology.EMPTY;
    private long nowNanos;

    UnevenCluster(Random random) {
        this.random = random;
        this.unequalMachines = random.nextInt(3) == 0;
        int named = random.nextInt(7);
        for (int zone = 0; zone < named; zone++) {
            for (int part = random.nextInt(3); part >= 0; part--) {
                zones.add("z" + zone);
            }
        }
        if (named == 0 || random.nextInt(4) == 0) {
            zones.add("");
        }
        changeSettings();
        int servers = 3 + random.nextInt(28);
        addServers(servers);
        PlacementDraft layout = layout();
        layout.add(GroupEntry.newBuilder());
        for (int partition = 0; partition < 4; partition++) {
            layout.add(GroupEntry.newBuilder().setDirectoryPartition(partition));
        }
        for (int shard = random.nextInt(4 * servers); shard >= 0; shard--) {
            ShardEntry.Builder range = ShardEntry.newBuilder()
                    .setKind("kind" + shard % 2)
                    .setFromCell(shard / 2)
                    .setToCell(shard / 2 + 1);
            sensors.put(
                    layout.add(GroupEntry.newBuilder().setShard(range)),
                    random.nextInt(Settings.DEFAULT.shardSensors() / 2));
        }
        for (Entry entry : layout.changes()) {
            voters.put(entry.getGroup().getId(), entry.getGroup().getWantedList());
            write(Entries.of(entry.getGroup().toBuilder().setCreated(true)));
        }
    }

    Topology topology() {
        return topology;
    }

    void addServers(int count) {
        for (int added = 0; added < count; added++) {
            String name = "s" + cores.size();
            cores.put(name, unequalMachines ? 2 << random.nextInt(4) : 4);
            write(Entries.of(new Server(name, "", zones.get(random.nextInt(zones.size())), "", false, false)));
        }
    }

    void changeSettings() {
        Settings settings =
                Settings.DEFAULT.withReplicas(random.nextInt(3) == 0 ? 3 : 5, random.nextInt(4) == 0 ? 3 : 5);
        write(Entries.of(Entries.withSettings(ClusterEntry.newBuilder().setId(1).build(), settings)));
    }

    void change(Server server) {
        write(Entries.of(server));
    }

    /** Whether every group would keep most of its voters, without this server too. */
    boolean canLose(String server) {
        return voters.values().stream()
                .allMatch(all -> 2
                                * running(all).stream()
                                        .filter(voter -> !voter.equals(server))
                                        .count()
                        > all.size());
    }

    /** As when another server comes to lead the metadata. */
    void forgetPlans() {
        balancer = new Balancer();
    }

    /** Plans once, and lets about half of the moves end. Says whether anything changed or is under way. */
    boolean round() {
        PlacementDraft layout = layout();
        balancer.plan(layout, Set.of(), true, nowNanos += 1_000_000_000);
        layout.changes().forEach(this::write);
        boolean busy = !layout.changes().isEmpty();
        for (GroupEntry group : topology.groups()) {
            List<String> wanted = group.getWantedList();
            if (Members.isSettled(group) && Members.isSameSet(wanted, votersOf(group))) {
                continue;
            }
            busy = true;
            if (random.nextBoolean() && wanted.stream().filter(topology::isDown).allMatch(votersOf(group)::contains)) {
                voters.put(group.getId(), wanted);
                write(Entries.of(group.toBuilder().clearMembers().addAllMembers(wanted)));
            }
        }
        return busy;
    }

    PlacementDraft layout() {
        Map<Long, GroupLoad> loads = new HashMap<>();
        for (GroupEntry group : topology.groups()) {
            List<String> live = running(votersOf(group));
            String leader = live.contains(group.getWanted(0)) ? group.getWanted(0) : live.getFirst();
            int count = sensors.getOrDefault(group.getId(), 0);
            long toCell = group.getShard().getToCell();
            loads.put(group.getId(), new GroupLoad(leader, votersOf(group), List.of(), live, count, toCell, 0, 0, 0));
        }
        List<Heartbeat> heartbeats = running(topology.serverNames()).stream()
                .map(server -> Heartbeat.newBuilder()
                        .setServer(server)
                        .setCores(cores.getOrDefault(server, 1))
                        .setUptimeS(1_000)
                        .setUsableHeapBytes(1L << 40)
                        .build())
                .toList();
        return new PlacementDraft(topology, loads, _ -> true, heartbeats);
    }

    private List<String> votersOf(GroupEntry group) {
        return voters.getOrDefault(group.getId(), List.of());
    }

    private List<String> running(List<String> servers) {
        return servers.stream().filter(server -> !topology.isDown(server)).toList();
    }

    private void write(Entry entry) {
        topology = topology.with(Delta.newBuilder()
                .setVersion(topology.version() + 1)
                .addEntries(entry)
                .build());
    }
}
