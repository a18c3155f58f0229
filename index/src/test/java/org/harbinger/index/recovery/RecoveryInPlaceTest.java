package org.harbinger.index.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.harbinger.index.MetadataWaits.startAfter;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.harbinger.api.Gateway;
import org.harbinger.api.Sensor;
import org.harbinger.cluster.Group;
import org.harbinger.index.ShardReplicas;
import org.harbinger.index.TestCluster;
import org.harbinger.index.metadata.ApiKey;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.metadata.UnconfirmedKeys;
import org.harbinger.index.metadata.wire.Recovery;
import org.harbinger.sim.SimDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The metadata is forced while most servers survive. Whenever the power then fails, and whoever returns, there is one history. The
 * servers have no marks, and are told to go on wherever they wait for that, so that only the order of the recovery's steps protects them.
 */
class RecoveryInPlaceTest {
    enum Step {
        ONE_STOPPED,
        ALL_STOPPED,
        TAKEN_OVER,
        SPREAD,
        GROUPS_ENTERED,
        FINISHED
    }

    /** The servers without a vote were either {@code drained}, or just dropped for a moment. */
    record Size(int voters, int servers, boolean drained) {
        Size(int voters, int servers) {
            this(voters, servers, false);
        }
    }

    private static final ApiKey KEY = new ApiKey("app", "secret", 5);

    private final Map<String, SimDisk.Image> before = new HashMap<>();
    private final List<Sensor> acknowledged = new ArrayList<>();
    private final List<Gateway> acknowledgedInMetadata = new ArrayList<>();
    private TestCluster cluster;
    private List<String> lost;
    private List<String> survivors;
    private List<String> survivingVoters;

    static Stream<Arguments> everyStep() {
        return Stream.of(new Size(2, 3), new Size(3, 3), new Size(3, 4), new Size(4, 5), new Size(5, 5))
                .flatMap(size -> Stream.of(Step.values()).map(step -> Arguments.of(size, step)));
    }

    @ParameterizedTest(name = "{0}, {1}")
    @MethodSource("everyStep")
    void shouldBeFinishedByAnotherRunAfterACrash(Size size, Step step) {
        recoverUntil(size, step);

        startAfter(cluster, survivors, 60);
        cluster.await(cluster.admin().forceRecovery(lost));

        cluster.assertHolds(acknowledged);
        startAfter(cluster, lost, 0);
        assertHeals();
    }

    @ParameterizedTest(name = "{0}, {1}")
    @MethodSource("everyStep")
    void shouldLoseNoWriteIfTheLostServersReturnWhileTheNewLeaderIsAway(Size size, Step step) {
        String leader = recoverUntil(size, step);

        startAfter(cluster, lost, 60);
        startAfter(cluster, allBut(survivors, leader), 0);
        tellAllToGoOn();
        writeWhereverPossible();

        startAfter(cluster, List.of(leader), 0);
        followTheAdvice();
        assertHeals();
    }

    /** The lost servers and the copy are most of the cluster. Then the other survivors start, one at a time. */
    @ParameterizedTest(name = "{0}, {1}")
    @MethodSource("everyStep")
    void shouldLoseNoWriteIfTheLostServersReturnBesideASurvivorOnAnOldCopy(Size size, Step step) {
        String leader = recoverUntil(size, step);
        String copy = survivingVoters.size() == 1
                ? leader
                : allBut(survivingVoters, leader).getFirst();
        cluster.machine(copy).disk().restore(before.get(copy));

        startAfter(cluster, Stream.concat(lost.stream(), Stream.of(copy)).toList(), 60);
        writeWhereverPossible();
        for (String survivor : allBut(allBut(survivors, copy), leader)) {
            startAfter(cluster, List.of(survivor), 0);
            writeWhereverPossible();
        }

        startAfter(cluster, copy.equals(leader) ? List.of() : List.of(leader), 0);
        followTheAdvice();
        assertHeals();
    }

    /** A drained server holds nothing, but can make up a recovery's majority. So it cannot be left out when a holder is to be spared. */
    @Test
    void shouldLoseNoWriteIfADrainedServerMadeUpTheMajority() {
        shouldLoseNoWriteIfTheLostServersReturnBesideASurvivorOnAnOldCopy(new Size(4, 5, true), Step.TAKEN_OVER);
    }

    @ParameterizedTest
    @EnumSource(names = {"TAKEN_OVER", "FINISHED"})
    void shouldLeaveTheKeysOffUntilTheyAreConfirmed(Step step) {
        recoverUntil(new Size(3, 3), step);

        startAfter(cluster, survivors, 60);
        cluster.await(cluster.admin().forceRecovery(step == Step.FINISHED ? List.of() : lost));

        assertThat(UnconfirmedKeys.in(cluster.node().topology())).containsExactly(KEY);
    }

    /** The replacement joins as soon as the metadata has a leader, and the survivors are then only half of the servers. */
    @Test
    void shouldFinishBesideAReplacementThatWaitsToJoin() {
        lose(new Size(3, 3));
        startAfter(cluster, List.of("s3"), 0);

        cluster.await(cluster.admin().forceRecovery(lost));

        cluster.assertHolds(acknowledged);
    }

    /** Cuts the power of all at that step. Gives the server that has taken over, or else the first that has stopped. */
    private String recoverUntil(Size size, Step step) {
        lose(size);
        survivors.forEach(
                server -> before.put(server, cluster.machine(server).disk().copy()));
        CompletableFuture<?> recovery = cluster.admin().forceRecovery(lost);
        assertThat(cluster.sim.runUntil(() -> recovery.isDone() || hasReached(step), Duration.ofMinutes(2)))
                .isTrue();
        assertThat(recovery).isNotCompletedExceptionally();
        assertThat(recovery.isDone()).isEqualTo(step == Step.FINISHED);
        String leader = survivors.stream()
                .filter(server -> switch (step) {
                    case ONE_STOPPED, ALL_STOPPED -> isStopped(server);
                    case TAKEN_OVER -> hasTakenOver(server);
                    case SPREAD, GROUPS_ENTERED, FINISHED -> leads(server);
                })
                .findFirst()
                .orElseThrow();
        if (step.compareTo(Step.SPREAD) <= 0) {
            // The disks finish what they have begun, and no server hears of it.
            survivors.forEach(server -> cluster.sim.network().isolate(cluster.machine(server)));
            cluster.sim.runFor(Duration.ofMillis(5));
        }
        survivors.forEach(server -> cluster.machine(server).losePower());
        cluster.sim.network().heal();
        cluster.marks.clear();
        return leader;
    }

    private boolean hasReached(Step step) {
        return switch (step) {
            case ONE_STOPPED -> survivingVoters.stream().anyMatch(this::isStopped);
            case ALL_STOPPED -> survivingVoters.stream().allMatch(this::isStopped);
            case TAKEN_OVER -> survivors.stream().anyMatch(this::hasTakenOver);
            case SPREAD ->
                survivors.stream()
                        .allMatch(server -> cluster.node(server).topology().isRecovering());
            case GROUPS_ENTERED ->
                survivors.stream().anyMatch(server -> recoveryOn(server).getGroupsCount() > 1);
            case FINISHED -> false;
        };
    }

    /** With fewer voters than servers, the last server has just been dropped from every group, and is back. */
    private void lose(Size size) {
        int voters = size.voters();
        int servers = size.servers();
        cluster = new TestCluster(1, servers);
        acknowledged.addAll(cluster.register(20));
        cluster.await(cluster.admin().putKey(KEY));
        cluster.runSeconds(10);
        cluster.settle();
        List<String> all = cluster.running();
        if (size.drained()) {
            all.subList(voters, servers)
                    .forEach(server -> cluster.await(cluster.admin().drain(server, true)));
            cluster.settle();
        }
        all.subList(voters, servers).forEach(server -> cluster.machine(server).losePower());
        cluster.runSeconds(8);
        assertThat(metadataOn("s0").status().voters()).hasSize(voters);
        lost = all.subList(0, (servers - 1) / 2);
        survivors = all.subList((servers - 1) / 2, servers);
        survivingVoters = all.subList((servers - 1) / 2, voters);
        cluster.running().forEach(server -> cluster.machine(server).losePower());
        startAfter(cluster, survivors, 0);
    }

    private void tellAllToGoOn() {
        for (String server : cluster.running()) {
            if (advises(server, "without losing anything with: harbinger servers recover")) {
                cluster.await(
                        cluster.node(server).admin().forceRecovery(List.of()).handle((_, _) -> server));
            }
        }
    }

    private void writeWhereverPossible() {
        for (String server : cluster.running()) {
            Sensor late = TestCluster.sensor("late-" + server + "-" + cluster.sim.nowNanos(), new Random(3));
            if (cluster.await(cluster.node(server).registry().put(late).handle((_, failure) -> failure == null))) {
                acknowledged.add(late);
            }
            Gateway feed = Gateway.pushOnly(late.id());
            if (cluster.await(
                    cluster.node(server).admin().putGateways(List.of(feed)).handle((_, failure) -> failure == null))) {
                acknowledgedInMetadata.add(feed);
            }
        }
    }

    /** Groups can turn out to be stuck only once the metadata goes on. */
    private void followTheAdvice() {
        String asked = survivors.getFirst();
        for (int round = 0; round < 2 && advises(asked, "harbinger servers recover"); round++) {
            cluster.await(cluster.node(asked).admin().forceRecovery(List.of()));
        }
    }

    private boolean advises(String server, String ending) {
        return cluster.await(cluster.node(server).admin().status()).problems().stream()
                .anyMatch(problem -> problem.action().endsWith(ending));
    }

    private void assertHeals() {
        cluster.await(cluster.admin().deleteKey(KEY.name()));
        cluster.settle();
        cluster.assertHolds(acknowledged);
        assertThat(cluster.await(cluster.admin().currentTopology()).gateways()).containsAll(acknowledgedInMetadata);
    }

    private boolean isStopped(String server) {
        Group replica = metadataOn(server);
        return replica != null && String.valueOf(replica.status().waiting()).contains("recovery has stopped it");
    }

    private boolean hasTakenOver(String server) {
        Group replica = metadataOn(server);
        return replica != null && replica.status().generation() > 0;
    }

    private boolean leads(String server) {
        Group replica = metadataOn(server);
        return replica != null && replica.isLeading();
    }

    private Recovery recoveryOn(String server) {
        return cluster.node(server).topology().cluster().getRepairs().getRecovery();
    }

    private Group metadataOn(String server) {
        return ShardReplicas.of(cluster, server).local(Topology.METADATA_GROUP);
    }

    private static List<String> allBut(List<String> servers, String one) {
        return servers.stream().filter(server -> !server.equals(one)).toList();
    }
}
