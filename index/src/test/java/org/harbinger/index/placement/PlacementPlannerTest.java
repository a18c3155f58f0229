package org.harbinger.index.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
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
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Plans from made-up heartbeats of six servers that hold three copies of 120 like shards. A round is a second, and each move takes one. */
class PlacementPlannerTest {
    private static final int SERVERS = 6;

    private final PlacementPlanner planner = new PlacementPlanner();
    private final Map<String, Integer> cores = new HashMap<>();
    private final Map<String, Double> slowness = new HashMap<>();
    private final Map<Long, Double> queries = new HashMap<>();
    private final Map<String, Integer> starts = new HashMap<>();
    private final Map<String, Integer> arrivals = new HashMap<>();
    private final Map<Long, List<Integer>> moves = new HashMap<>();
    private Topology topology = Topology.EMPTY;
    private String fullDisk = "";
    private int second;

    @BeforeEach
    void placeEvenly() {
        write(List.of(Entries.of(
                Entries.withSettings(ClusterEntry.getDefaultInstance(), Settings.DEFAULT.withReplicas(3, 3)))));
        addServers(0, SERVERS);
        for (int n = 0; n < 120; n++) {
            List<String> servers = n < 60 ? List.of("s0", "s1", "s2") : List.of("s3", "s4", "s5");
            write(List.of(Entries.of(GroupEntry.newBuilder()
                    .setId(n + 2L)
                    .setCreated(true)
                    .setShard(ShardEntry.newBuilder()
                            .setKind("dock")
                            .setFromCell(n)
                            .setToCell(n + 1L))
                    .addAllMembers(servers)
                    .addAllWanted(servers))));
        }
    }

    @Test
    void shouldGiveAServerWithHalfTheCoresHalfTheReplicas() {
        cores.put("s0", 2);
        run(60);

        assertThat(replicasOn("s0")).isBetween(30L, 38L);
    }

    @Test
    void shouldGiveFewerReplicasToTheCrewOfAServerThatKeepsTakingLongerOverTheSameQueries() {
        slowness.put("s0", 2.0);
        run(600);
        assertThat(replicasOn("s0")).isLessThan(60L);
        run(1_200);
        assertThat(replicasOn("s0")).isBetween(42L, 50L);
        run(1_800);

        assertThat(replicasOn("s0")).isBetween(42L, 50L).isEqualTo(replicasOn("s1"));
    }

    @Test
    void shouldMoveNothingWhileServersTakeTurnsToBeSlowForTwoMinutes() {
        for (int spell = 0; spell < 12; spell++) {
            slowness.clear();
            slowness.put("s" + spell % SERVERS, 3.0);
            run(120);
        }

        assertThat(moves).isEmpty();
    }

    @Test
    void shouldNotJudgeAServerByASmallDifferenceOrWhileItsCodeIsCold() {
        slowness.put("s0", 1.2);
        run(30);
        slowness.put("s0", 5.0);
        starts.put("s0", second);
        run(30);

        assertThat(moves).isEmpty();
    }

    @Test
    void shouldNotAnswerTheEmptyAveragesOfNewReplicasWithMoreMoves() {
        run(5);
        addServers(SERVERS, 2 * SERVERS);
        run(400);

        assertThat(moves).hasSizeBetween(55, 61);
        assertThat(moves.values()).allMatch(seconds -> seconds.size() == 1);
    }

    @Test
    void shouldGiveANewServerItsShareOverAMinute() {
        addServers(SERVERS, SERVERS + 1);
        starts.put("s6", 0);
        run(20);
        assertThat(replicasOn("s6")).isBetween(10L, 18L);
        run(45);
        assertThat(replicasOn("s6")).isGreaterThan(45);
    }

    @Test
    void shouldMoveNothingWhenSomeServersAreTimedBeforeTheOthers() {
        List.of("s0", "s1", "s2").forEach(server -> starts.put(server, -280));
        run(40);

        assertThat(moves).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldLetAGroupRestWhileTheLoadSwingsBackAndForth(boolean aDiskKeepsFilling) {
        for (int swing = 0; swing < 10; swing++) {
            String busy = swing % 2 == 0 ? "s0" : "s3";
            topology.groups()
                    .forEach(group ->
                            queries.put(group.getId(), group.getWantedList().contains(busy) ? 500.0 : 0));
            run(119);
            fullDisk = aDiskKeepsFilling ? "s5" : ""; // For a second, that server takes no replicas.
            run(1);
            fullDisk = "";
        }

        assertThat(moves.values()).anyMatch(seconds -> seconds.size() > 1);
        assertThat(moves.values())
                .allMatch(seconds ->
                        IntStream.range(1, seconds.size()).allMatch(i -> seconds.get(i) - seconds.get(i - 1) >= 300));
    }

    private void run(int seconds) {
        for (int end = second + seconds; second < end; second++) {
            List<Heartbeat> heartbeats =
                    topology.serverNames().stream().map(this::heartbeat).toList();
            var inputs =
                    new PlacementPlanner.Inputs(topology, heartbeats, true, Set.of(), true, second * 1_000_000_000L);
            write(planner.plan(inputs).changes().stream()
                    .map(change -> finish(change.getGroup()))
                    .toList());
        }
    }

    private Entry finish(GroupEntry group) {
        if (!Members.isSettled(group)) {
            moves.computeIfAbsent(group.getId(), _ -> new ArrayList<>()).add(second);
        }
        group.getWantedList().stream()
                .filter(server -> !group.getMembersList().contains(server))
                .forEach(server -> arrivals.put(server + "/" + group.getId(), second));
        return Entries.of(group.toBuilder().clearMembers().addAllMembers(group.getWantedList()));
    }

    /** As in a real one, a new replica's long average takes 30 s to reach its rate. */
    private Heartbeat heartbeat(String server) {
        Heartbeat.Builder heartbeat = Heartbeat.newBuilder()
                .setServer(server)
                .setDiskFull(server.equals(fullDisk))
                .setUsableHeapBytes(8L << 30)
                .setUptimeS(second - starts.getOrDefault(server, -3_600))
                .setCores(cores.getOrDefault(server, 4));
        for (GroupEntry group : topology.groups()) {
            if (group.getMembersList().contains(server)) {
                double recent = queries.getOrDefault(group.getId(), 100.0) / 3;
                int heldSeconds = second - arrivals.getOrDefault(server + "/" + group.getId(), -30);
                double average = recent * Math.min(1, heldSeconds / 30.0);
                heartbeat
                        .addReplicasBuilder()
                        .setGroup(group.getId())
                        .setSound(true)
                        .setLeading(group.getWanted(0).equals(server))
                        .addAllVoters(group.getMembersList())
                        .setSensors(25_000)
                        .setRecentQueriesPerS((float) recent)
                        .setQueriesPerS((float) average)
                        .setCores((float) (average * slowness.getOrDefault(server, 1.0) / 10_000));
            }
        }
        return heartbeat.build();
    }

    private long replicasOn(String server) {
        return topology.groups().stream()
                .filter(group -> group.getWantedList().contains(server))
                .count();
    }

    private void addServers(int from, int to) {
        write(IntStream.range(from, to)
                .mapToObj(n -> Entries.of(new Server("s" + n, "", "", "", false, false)))
                .toList());
    }

    private void write(List<Entry> entries) {
        topology = topology.with(Delta.newBuilder()
                .setVersion(topology.version() + 1)
                .addAllEntries(entries)
                .build());
    }
}
