package org.harbinger.index.placement;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.harbinger.api.ClusterVersion;
import org.harbinger.api.Family;
import org.harbinger.api.Kind;
import org.harbinger.core.geo.Cells;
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
 * Placement on a map alone, with each split and move finished before the next round. Sensors of one kind lie in
 * clumps over a city, queries follow them unevenly, and one point stands for {@link #SENSORS_A_POINT} sensors.
 */
final class ModelCity {
    private static final String KIND = "bike-dock";
    private static final int SENSORS_A_POINT = 500;
    private static final Heartbeat FINALIZED = Heartbeat.newBuilder()
            .setServer("none")
            .setVersion(ClusterVersion.RELEASE_0_5.number())
            .build();

    private final Random random;
    private final int zones;
    private final List<double[]> places = new ArrayList<>();
    private final TreeMap<Long, Double> queriesByCell = new TreeMap<>();
    private Balancer balancer = new Balancer();
    private Topology topology = Topology.EMPTY;
    private long nowNanos;
    private double noise;
    private boolean finalized;
    private final MergePolicy merges = new MergePolicy();

    /** Replicas copied so far by moves, and rounds that changed something. */
    int copies;

    int rounds;

    ModelCity(long seed, int servers, int zones, int replicas) {
        this.random = new Random(seed);
        this.zones = zones;
        write(List.of(Entries.of(Entries.withSettings(
                ClusterEntry.getDefaultInstance(), Settings.DEFAULT.withReplicas(replicas, replicas)))));
        addServers(servers);
        PlacementDraft layout = layout();
        layout.add(GroupEntry.newBuilder());
        layout.add(GroupEntry.newBuilder()
                .setShard(ShardEntry.newBuilder().setKind(KIND).setToCell(Cells.END)));
        finish(layout.changes());
    }

    void addServers(int count) {
        int first = topology.servers().size();
        write(IntStream.range(first, first + count)
                .mapToObj(n -> Entries.of(new Server("s" + n, "", zones == 0 ? "" : "z" + n % zones, "", false, false)))
                .toList());
    }

    void kill(String server) {
        write(List.of(Entries.of(topology.requireServer(server).withDown(true))));
    }

    void revive(String server) {
        write(List.of(Entries.of(topology.requireServer(server).withDown(false))));
    }

    void drain(String server) {
        write(List.of(Entries.of(topology.requireServer(server).withDraining(true))));
    }

    /** From now on shards may be large, and may merge. */
    void finalizeUpgrade() {
        finalized = true;
        write(List.of(Entries.of(new Kind(KIND, "bikes", Family.COUNT, 0, 900))));
    }

    /** Lets time pass, and then merges and balances until nothing is due. Gives the number of merges. */
    int mergeAfter(long nanos) {
        merges.watch(layout(), nowNanos);
        nowNanos += nanos;
        for (int count = 0; ; count++) {
            merges.watch(layout(), nowNanos);
            List<Entry> beginning = merges.next(layout(), List.of(), nowNanos);
            if (beginning.isEmpty()) {
                return count;
            }
            GroupEntry.Builder lower = beginning.get(1).getGroup().toBuilder();
            lower.getShardBuilder()
                    .setToCell(beginning.getFirst().getGroup().getShard().getToCell());
            write(List.of(Entries.of(lower), Entries.deleted(beginning.getFirst())));
            settle();
        }
    }

    /** The sensors of each shard. */
    IntSummaryStatistics shardSizes() {
        return topology.shardsOf(KIND).stream()
                .mapToInt(shard -> pointsOf(topology.group(shard.group())).size() * SENSORS_A_POINT)
                .summaryStatistics();
    }

    /** The same as {@link #peak}, for what servers lead. */
    double leadingPeak() {
        PlacementDraft layout = layout();
        var burdens = layout.available().stream()
                .mapToDouble(layout.burdens()::leading)
                .summaryStatistics();
        return burdens.getMax() / burdens.getAverage();
    }

    /** As when another server comes to lead the metadata. */
    void forgetPlans() {
        balancer = new Balancer();
    }

    /** From now on each round sees each shard's queries off by up to this part. */
    void addNoise(double part) {
        noise = part;
    }

    /** Registers sensors in fifty batches, in random order or from one side of the city to the other. */
    void load(int sensors, boolean inOrder) {
        for (int point = 0; point < sensors / SENSORS_A_POINT; point++) {
            Random district = new Random(random.nextInt(40));
            district.nextDouble();
            double spread = random.nextBoolean() ? 0.02 : 0.1;
            places.add(new double[] {
                51.3 + district.nextDouble(0.4) + spread * random.nextGaussian(),
                -0.4 + district.nextDouble(0.6) + spread * random.nextGaussian(),
                district.nextExponential()
            });
        }
        if (inOrder) {
            places.sort((a, b) -> Long.compare(Cells.of(a[0], a[1]), Cells.of(b[0], b[1])));
        }
        for (int point = 0; point < places.size(); point++) {
            queriesByCell.put(Cells.of(places.get(point)[0], places.get(point)[1]), 0.0);
            if (point % (places.size() / 50) == 0) {
                while (round(false)) {
                    // Only splits, as in a bulk load.
                }
            }
        }
        round(false); // The balancer waits until it has seen the load end.
        settle();
    }

    /** Empties the shards, and fills them again from one side of the city to the other, with a round each second. */
    void refillInOrder(int seconds) {
        List<Long> cells = List.copyOf(queriesByCell.keySet());
        queriesByCell.clear();
        forgetPlans();
        for (int second = 0; second < seconds; second++) {
            round(true);
            nowNanos += 1_000_000_000;
            cells.subList(second * cells.size() / seconds, (second + 1) * cells.size() / seconds)
                    .forEach(cell -> queriesByCell.put(cell, 0.0));
        }
        round(true);
        settle();
    }

    void startTraffic() {
        places.forEach(place -> queriesByCell.put(Cells.of(place[0], place[1]), 2 * place[2]));
        settle();
    }

    void settle() {
        nowNanos += DesiredPlacement.REST_NANOS;
        for (int first = rounds; round(true); ) {
            if (++rounds - first > 1_000) {
                throw new AssertionError("the rounds reach no fixed point");
            }
        }
    }

    /** The greatest burden over the average. */
    double peak() {
        PlacementDraft layout = layout();
        var burdens =
                layout.available().stream().mapToDouble(layout.burdens()::of).summaryStatistics();
        return burdens.getMax() / burdens.getAverage();
    }

    /** How many other servers share a group with a server, on average. */
    double partners() {
        Set<String> pairs = new HashSet<>();
        for (GroupEntry group : topology.groups()) {
            group.getWantedList().forEach(one -> group.getWantedList().forEach(other -> pairs.add(one + " " + other)));
        }
        return (double) pairs.size() / layout().available().size() - 1;
    }

    /**
     * The share of queries, of about {@code sensors} each, that a holder of their centre cannot answer alone, or with
     * {@code anyHolder} that none can.
     */
    double crossing(int sensors, boolean anyHolder) {
        Random sample = new Random(1);
        int crossing = 0;
        for (int query = 0; query < 1_000; query++) {
            double[] centre = places.get(sample.nextInt(places.size()));
            double[] distances = places.stream()
                    .mapToDouble(place -> Math.hypot(place[0] - centre[0], 0.62 * (place[1] - centre[1])))
                    .sorted()
                    .toArray();
            double radius = distances[20] * Math.sqrt(sensors / (20.0 * SENSORS_A_POINT));
            List<String> holders = new ArrayList<>(holdersAt(centre[0], centre[1]));
            holders = anyHolder ? holders : new ArrayList<>(List.of(holders.get(sample.nextInt(holders.size()))));
            for (double angle = 0; angle < 2 * Math.PI; angle += Math.PI / 8) {
                holders.retainAll(
                        holdersAt(centre[0] + radius * Math.sin(angle), centre[1] + radius * Math.cos(angle) / 0.62));
            }
            crossing += holders.isEmpty() ? 1 : 0;
        }
        return crossing / 1_000.0;
    }

    Topology topology() {
        return topology;
    }

    private List<String> holdersAt(double lat, double lon) {
        return topology.shardAt(KIND, Cells.of(lat, lon)).members();
    }

    private boolean round(boolean evenOut) {
        PlacementDraft layout = layout();
        balancer.plan(layout, Set.of(), evenOut, nowNanos);
        finish(layout.changes());
        return !layout.changes().isEmpty();
    }

    private void finish(List<Entry> changes) {
        Map<Long, GroupEntry> done = new TreeMap<>();
        for (Entry change : changes) {
            GroupEntry group = change.getGroup();
            List<String> wanted = group.getWantedList();
            copies += (int) wanted.stream()
                    .filter(server -> !group.getMembersList().contains(server))
                    .count();
            done.put(
                    group.getId(),
                    group.toBuilder()
                            .setCreated(true)
                            .clearMembers()
                            .addAllMembers(wanted)
                            .build());
        }
        for (GroupEntry child : List.copyOf(done.values())) {
            long id = child.getShard().getParent();
            if (id != 0) {
                GroupEntry parent = done.getOrDefault(id, topology.group(id));
                Long[] cells = pointsOf(parent).keySet().toArray(Long[]::new);
                GroupEntry.Builder cut = child.toBuilder();
                cut.getShardBuilder()
                        .setFromCell(cells[cells.length / 2])
                        .setToCell(parent.getShard().getToCell());
                Split.afterHandOver(parent, cut.build()).forEach(group -> done.put(group.getId(), group));
            }
        }
        write(done.values().stream().map(group -> Entries.of(group.toBuilder())).toList());
    }

    private Map<Long, Double> pointsOf(GroupEntry group) {
        return queriesByCell.subMap(
                group.getShard().getFromCell(), group.getShard().getToCell());
    }

    private PlacementDraft layout() {
        Map<Long, GroupLoad> loads = new HashMap<>();
        for (GroupEntry group : topology.groups()) {
            List<String> live = group.getMembersList().stream()
                    .filter(name -> !topology.isDown(name))
                    .toList();
            Map<Long, Double> points = pointsOf(group);
            double queries = points.values().stream().mapToDouble(rate -> rate).sum();
            queries *= noise == 0 ? 1 : 1 + random.nextDouble(-noise, noise);
            loads.put(
                    group.getId(),
                    new GroupLoad(
                            live.getFirst(),
                            live,
                            List.of(),
                            live,
                            points.size() * SENSORS_A_POINT,
                            group.getShard().getToCell(),
                            queries,
                            0,
                            0));
        }
        return finalized
                ? new PlacementDraft(topology, loads, _ -> true, List.of(FINALIZED))
                : new PlacementDraft(topology, loads, _ -> true);
    }

    private void write(List<Entry> entries) {
        topology = topology.with(Delta.newBuilder()
                .setVersion(topology.version() + 1)
                .addAllEntries(entries)
                .build());
    }
}
