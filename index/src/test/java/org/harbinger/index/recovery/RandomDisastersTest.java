package org.harbinger.index.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.harbinger.api.Answer;
import org.harbinger.api.Refusal;
import org.harbinger.api.Sensor;
import org.harbinger.index.Rescues;
import org.harbinger.index.ShardReplicas;
import org.harbinger.index.TestCluster;
import org.harbinger.index.Traffic;
import org.harbinger.index.Traffic.Known;
import org.harbinger.index.admin.ClusterStatus;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.directory.BackedUp;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.metadata.wire.GroupEntry;
import org.harbinger.index.placement.MetadataWitnesses;
import org.harbinger.index.rescue.Rescue;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Loses majorities, recovers and restores, twice a seed, while {@link Traffic} goes on. Survivors lag, are cut off or are
 * empty; whole groups are lost; any server is disturbed meanwhile; and the lost servers boot on their folders during the
 * recovery, after it, or while the survivors are away. Where the recovery is refused, the survivors are rescued into a new cluster,
 * and the old one starts again beside it. {@code -Drecoveries.seeds=N} tries more seeds.
 */
class RandomDisastersTest {
    private static final int MOST_TRIES = 5;

    /** What was done, for the message of a failure. */
    private final List<String> story = new ArrayList<>();

    private final Set<String> lost = new TreeSet<>();
    private TestCluster cluster;
    private Random random;
    private Traffic traffic;
    private List<String> servers;

    /** Whether a disk has been wiped or damaged since the cluster was last healthy. */
    private boolean diskLost;

    private long backupMark;
    private boolean faultsStrikeTakeOver;

    /** Whether the operator resumes the gateways after a rescue only once the lost servers are back. */
    private boolean confirmsLate;

    /** The file of this round's rescue, if it has had one. */
    private Rescues.File rescued;

    /** The servers that the rescue has stopped, and their cluster. None after a plain backup. */
    private List<String> stoppedByRescue = List.of();

    private TestCluster replaced;

    /** Whether an id may have been added between the backup's start and the recovery's end. */
    private boolean addedSinceBackup;

    static LongStream seeds() {
        long first = Long.getLong("recoveries.first", 0);
        return LongStream.range(first, first + Long.getLong("recoveries.seeds", 6));
    }

    static LongStream evenSeeds() {
        return seeds().filter(seed -> seed % 2 == 0);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void shouldLoseNothingMoreAndHideNothing(long seed) {
        random = new Random(seed * 7_919 + 2);
        random.nextInt();
        cluster = new TestCluster(seed, random.nextBoolean() ? 3 : 4 + random.nextInt(4));
        traffic = new Traffic(cluster, random);
        survive();
    }

    /** Of three servers two are usually lost, which takes a rescue. */
    @ParameterizedTest
    @MethodSource("evenSeeds")
    void shouldLoseNothingMoreIfFaultsStrikeTheRestoreOfARescue(long seed) {
        random = new Random(seed * 7_919 + 4);
        random.nextInt();
        cluster = new TestCluster(seed, 3);
        traffic = new Traffic(cluster, random);
        faultsStrikeTakeOver = true;
        survive();
    }

    /**
     * With three copies among more servers, whole groups are lost beside metadata that survives. No id is added, so every
     * restore must make the cluster whole. The gateways stay paused through the faults that follow a recovery.
     */
    @ParameterizedTest
    @MethodSource("evenSeeds")
    void shouldBecomeWholeFromABackupThatHasEveryId(long seed) {
        random = new Random(seed * 7_919 + 3);
        random.nextInt();
        cluster = TestCluster.withThreeCopies(seed, 4 + random.nextInt(4));
        traffic = new Traffic(cluster, random);
        traffic.keepsIds = true;
        confirmsLate = true;
        survive();
    }

    private void survive() {
        servers = cluster.running();
        try {
            for (int round = 0; round < 2; round++) {
                traffic.demandDocks(random.nextBoolean() ? 20 : 600);
                awaitHealth();
                traffic.watchForAdditions();
                backupMark = cluster.await(cluster.admin().beginBackup());
                List<BackedUp> backup = cluster.listAll().stream()
                        .map(one -> new BackedUp(one.sensor(), one.reading(), 0, false, one.model()))
                        .toList();
                lose();
                rescued = null;
                recover();
                addedSinceBackup = traffic.mayHaveAdded;
                if (rescued == null) {
                    bringLostBack();
                } else {
                    startOldCluster();
                }
                compare();
                makeWhole(backup);
            }
            traffic.demandDocks(100);
            traffic.assertWithinBudgets();
            assertThat(traffic.faults).isEmpty();
        } catch (AssertionError | RuntimeException failure) {
            throw new AssertionError(servers + " " + story, failure);
        }
    }

    private void lose() {
        Topology metadata = cluster.node().topology();
        List<GroupEntry> groups = random.nextInt(3) == 0 ? metadata.directoryGroups() : List.copyOf(metadata.groups());
        List<String> holders = new ArrayList<>(any(groups).getMembersList());
        Collections.shuffle(holders, random);
        String behind = holders.getFirst();
        traffic.atRisk = true;
        traffic.run(2_000);
        if (servers.size() > 3 && random.nextInt(3) == 0) {
            String drained = any(servers);
            tell("drain " + drained);
            cluster.await(cluster.admin().drain(drained, true));
        }
        traffic.run(random.nextInt(1_000));
        boolean behindHasMetadata = hasACopyOfTheMetadata(behind);
        boolean cutOff = random.nextInt(3) == 0;
        if (cutOff) {
            tell("cut off " + behind);
            cluster.sim.network().isolate(cluster.machine(behind));
        } else {
            stop(behind);
        }
        traffic.run(random.nextInt(any(List.of(500, 9_000, 9_000, 50_000))));
        if (!cutOff && !metadata.membersOf(Topology.METADATA_GROUP).contains(behind) && random.nextInt(3) == 0) {
            spoil(behind);
        }
        List<String> keepingMetadata = cluster.running().stream()
                .filter(this::hasACopyOfTheMetadata)
                .filter(this::votesInEveryCopyOfTheMetadata)
                .toList();
        List<String> victims = new ArrayList<>(holders.subList(1, holders.size()));
        if (!behindHasMetadata && !keepingMetadata.isEmpty() && victims.containsAll(keepingMetadata)) {
            victims.remove(keepingMetadata.getFirst()); // A drain has taken the survivor's copy away.
        }
        victims.forEach(this::lose);
        cluster.sim.network().heal();
        // Without any copy of the metadata, only a new cluster helps.
        boolean metadataIsElsewhere = cluster.running().stream()
                .anyMatch(server -> !server.equals(behind)
                        && keepingMetadata.contains(server)
                        && cluster.node(server)
                                .topology()
                                .membersOf(Topology.METADATA_GROUP)
                                .contains(server)
                        && metadata.membersOf(Topology.METADATA_GROUP).contains(server));
        int fate = metadataIsElsewhere ? random.nextInt(4) : -1;
        if (fate == 0) {
            lose(behind);
        } else if (fate == 1 && cluster.running().stream().anyMatch(one -> !one.equals(behind) && isSeed(one))) {
            stop(behind);
            wipe(behind);
        }
        if (!lost.contains(behind) && !cluster.machine(behind).isUp()) {
            start(behind);
        }
        traffic.run(random.nextInt(any(List.of(3_000, 40_000))));
        traffic.atRisk = false;
    }

    /** The others' statuses can name it for a tick after it has deleted its replica. */
    private boolean hasACopyOfTheMetadata(String server) {
        return ShardReplicas.groups(cluster, server).stream().anyMatch(group -> group.id() == Topology.METADATA_GROUP);
    }

    /** A server's cached metadata can still name it when the metadata has just moved on, and its replica is about to be deleted. */
    private boolean votesInEveryCopyOfTheMetadata(String server) {
        return cluster.running().stream()
                .flatMap(holder -> ShardReplicas.groups(cluster, holder).stream())
                .filter(group -> group.id() == Topology.METADATA_GROUP && group.isSound())
                .allMatch(group -> group.status().voters().contains(server));
    }

    /** Starts a server on a damaged or empty disk, and gives it too little time to catch up. */
    private void spoil(String server) {
        if (random.nextBoolean()) {
            wipe(server);
        } else {
            diskLost = true;
            tell("damage " + server + " " + cluster.machine(server).disk().damage());
        }
        start(server);
        traffic.run(random.nextInt(1 << random.nextInt(1, 11)));
        traffic.known.forEach(Known::allowEarlierStates);
    }

    /** Runs the command until it succeeds, as an operator would. The first run may be disturbed. */
    private void recover() {
        CompletableFuture<?> run = forceRecovery();
        if (random.nextInt(3) > 0) {
            traffic.runUntil(() -> run.isDone() || isRecovering(), 120_000);
            traffic.run(random.nextInt(1 << random.nextInt(1, 14)));
            if (random.nextBoolean() && isRecovering()) {
                some(List.copyOf(lost)).forEach(this::boot);
                traffic.run(random.nextInt(1_000));
            }
            disturb();
        } else if (traffic.runUntil(run::isDone, 400_000) && !run.isCompletedExceptionally()) {
            tell("done: " + run.join());
            return;
        }
        Object outcome = persist(
                "the recovery",
                () -> forceRecovery().handle((lines, failure) -> {
                    if (failure == null || namesRescue(failure)) {
                        return Optional.ofNullable(lines);
                    }
                    throw new CompletionException(Futures.cause(failure));
                }));
        if (outcome.equals(Optional.empty())) {
            replaceCluster();
        }
    }

    private static boolean namesRescue(Throwable failure) {
        return Futures.cause(failure) instanceof Refusal refusal && "rescue".equals(refusal.parameter());
    }

    private CompletableFuture<?> forceRecovery() {
        String server = traffic.anyServer();
        tell("recover on " + server + " without " + lost);
        return cluster.node(server).admin().forceRecovery(List.copyOf(lost));
    }

    /** The runbook. No app knows the new cluster until the restore has ended. */
    private void replaceCluster() {
        List<String> survivors = cluster.running();
        survivors.forEach(this::stop);
        List<String> withData = survivors.stream()
                .filter(server -> cluster.node(server).topology().version() > 0 || hasACopyOfTheMetadata(server))
                .toList();
        tell("rescue " + withData);
        stoppedByRescue = servers;
        rescued = Rescues.await(
                cluster.sim,
                Rescues.start(cluster, withData, Rescue.Aim.REPLACE_CLUSTER).exceptionallyCompose(failure -> {
                    assertThat(Futures.cause(failure)).hasMessageContaining("--as-plain-backup");
                    tell("plain backup");
                    stoppedByRescue = List.of();
                    return Rescues.start(cluster, withData, Rescue.Aim.PLAIN_BACKUP);
                }));
        tell("done: " + rescued.report());
        replaced = cluster;
        cluster = replaced.successor(servers.size());
        servers = cluster.running();
        lost.clear();
        cluster.takeGateways();
        if (faultsStrikeTakeOver) {
            interruptTakeOver();
        }
        cluster.await(Rescues.restore(cluster.node(), rescued, !confirmsLate));
        traffic.moveTo(cluster);
    }

    /** The server that takes the restore loses power at some step, alone or with others. The operator then runs it again. */
    private void interruptTakeOver() {
        for (int tries = 1 + random.nextInt(3); tries > 0; tries--) {
            String asked = any(servers);
            CompletableFuture<?> run = Rescues.restore(cluster.node(asked), rescued, !confirmsLate);
            cluster.sim.runUntil(run::isDone, Duration.ofMillis(random.nextInt(1 << random.nextInt(4, 13))));
            List<String> struck = servers.stream()
                    .filter(server -> server.equals(asked) || random.nextInt(3) == 0)
                    .toList();
            tell("power loss of " + struck + (run.isDone() ? " after" : " during") + " the take-over");
            struck.forEach(server -> cluster.machine(server).losePower());
            struck.forEach(cluster::start);
            cluster.runSeconds(15);
        }
    }

    /** Lost and rescued servers start by mistake, on their folders or on empty ones, perhaps while the new cluster is away. */
    private void startOldCluster() {
        traffic.run(random.nextInt(random.nextBoolean() ? 500 : 20_000));
        List<String> away = random.nextInt(3) == 0 ? cluster.running() : List.of();
        away.forEach(this::stop);
        for (String server : some(stoppedByRescue)) {
            if (random.nextInt(5) == 0) {
                tell("wipe " + server);
                replaced.machine(server).disk().wipe();
            }
            tell("start " + server);
            replaced.start(server);
        }
        traffic.run(random.nextInt(away.isEmpty() ? 200 : 15_000));
        away.forEach(this::start);
        traffic.run(random.nextInt(1 << random.nextInt(1, 11)));
        disturb();
        traffic.run(Traffic.WRITE_MILLIS);
        replaced.running().forEach(server -> replaced.machine(server).losePower());
        if (confirmsLate) {
            persist(
                    "the resumption of the gateways",
                    () -> cluster.admin()
                            .putGateways(List.copyOf(rescued.metadata().gateways())));
        }
    }

    private boolean isRecovering() {
        return cluster.running().stream()
                .anyMatch(server -> cluster.node(server).topology().isRecovering());
    }

    private void disturb() {
        String server = traffic.anyServer();
        int millis = random.nextInt(random.nextBoolean() ? 500 : 8_000);
        switch (random.nextInt(4)) {
            case 0 -> {
                stop(server);
                traffic.run(millis);
                start(server);
            }
            case 1 -> {
                tell("pause " + server + " for " + millis);
                cluster.machine(server).pause();
                traffic.run(millis);
                cluster.machine(server).resume();
            }
            case 2 -> {
                tell("cut off " + server + " for " + millis);
                cluster.sim.network().isolate(cluster.machine(server));
                traffic.run(millis);
                cluster.sim.network().heal();
            }
            default -> {}
        }
    }

    private void bringLostBack() {
        traffic.run(random.nextInt(random.nextBoolean() ? 500 : 20_000));
        List<String> away = random.nextInt(3) == 0 ? cluster.running() : List.of();
        away.forEach(this::stop);
        List.copyOf(lost).forEach(this::boot);
        traffic.run(random.nextInt(away.isEmpty() ? 200 : 15_000));
        away.forEach(this::start);
        traffic.run(random.nextInt(1 << random.nextInt(1, 11)));
        disturb();
        traffic.run(5_000);
        if (confirmsLate) {
            persist("a recovery with nothing lost", () -> cluster.admin().forceRecovery(List.of()));
        }
    }

    /** Whatever is absent, and should not be, must be owned up to. */
    private void compare() {
        servers.forEach(
                server -> persist("the end of a drain", () -> cluster.admin().drain(server, false)));
        cluster.runSeconds(Traffic.WRITE_MILLIS / 1_000);
        awaitHealth();
        Map<String, Sensor> held = new HashMap<>();
        cluster.listAll().forEach(one -> held.put(one.sensor().id(), one.sensor()));
        Topology metadata = cluster.await(cluster.admin().currentTopology());
        // A new cluster names no missing sensor, so the rescue's own count is the stricter bound.
        Topology counting =
                rescued != null && metadata.cluster().getRepairs().hasLoss() ? rescued.metadata() : metadata;
        var loss = counting.cluster().getRepairs().getLoss();
        for (String server : servers) {
            Answer answer = cluster.search(server, TestCluster.everything());
            assertThat(TestCluster.ids(answer)).as("on %s", server).containsExactlyInAnyOrderElementsOf(held.keySet());
            assertThat(answer.complete())
                    .as("complete on %s", server)
                    .isEqualTo(!metadata.cluster().getRepairs().hasLoss());
        }
        int missing = 0;
        for (Known one : traffic.known) {
            Optional<Sensor> state = Optional.ofNullable(held.get(one.id));
            if (state.isPresent()) {
                assertThat(one.allowed).as(one.id).contains(state);
            }
            missing += one.allowed.contains(state) ? 0 : 1;
            one.allow(state);
            one.allowed.retainAll(Set.of(state));
        }
        assertThat(missing)
                .as("missing sensors")
                .isLessThanOrEqualTo(loss.getUnnamed() ? missing : (int) loss.getSensors());
    }

    /** Restores the backup or goes without it, and then registers whatever is absent. */
    private void makeWhole(List<BackedUp> backup) {
        if (random.nextInt(3) > 0) {
            restore(backup);
        } else {
            tell("abandon");
            cluster.await(cluster.admin().markRestore(false));
        }
        traffic.known.stream()
                .filter(one -> one.allowed.contains(Optional.empty()))
                .forEach(traffic::bringBack);
    }

    private void restore(List<BackedUp> backup) {
        for (BackedUp saved : backup) {
            Known one = traffic.known.get(Integer.parseInt(saved.sensor().id().substring(1)));
            one.restorable = Optional.of(saved.sensor());
            one.allow(one.restorable);
        }
        if (random.nextBoolean()) {
            CompletableFuture<?> first = startRestore(backup);
            traffic.runUntil(first::isDone, random.nextInt(1 << random.nextInt(1, 12)));
            disturb();
        }
        var loss = cluster.await(cluster.admin().currentTopology())
                .cluster()
                .getRepairs()
                .getLoss();
        Object missing = persist("the restore", () -> startRestore(backup));
        if (loss.getUnnamed() && loss.getCoveringMark() != backupMark) {
            // An id was registered after the backup began, so the cluster must not say that it is whole.
            assertThat(addedSinceBackup || rescued != null)
                    .as("an added id or a new cluster, without which the backup's mark must cover the loss")
                    .isTrue();
            assertThat(missing.toString()).contains("Sensors may still be missing");
            compare();
            tell("abandon");
            cluster.await(cluster.admin().markRestore(false));
        } else {
            assertThat(missing).isEqualTo(List.of());
        }
        traffic.run(2_000);
        compare();
        traffic.known.forEach(one -> one.restorable = Optional.empty());
        Set<String> ids = new HashSet<>(TestCluster.ids(cluster.search(servers.getFirst(), TestCluster.everything())));
        assertThat(traffic.known).filteredOn(one -> !traffic.isWritten(one)).allMatch(one -> ids.contains(one.id));
    }

    private CompletableFuture<?> startRestore(List<BackedUp> backup) {
        String server = traffic.anyServer();
        tell("restore on " + server);
        var admin = cluster.node(server).admin();
        long highestSeq = backup.stream()
                .mapToLong(one -> one.reading() == null ? 0 : one.reading().seq())
                .max()
                .orElseThrow();
        return admin.markRestore(true)
                .thenCompose(_ -> admin.beginRestore(highestSeq))
                .thenCompose(_ -> admin.restoreSensors(backup))
                .thenCompose(_ -> admin.endRestore(backupMark));
    }

    private Object persist(String what, Supplier<CompletableFuture<?>> command) {
        for (int tries = 0; tries < MOST_TRIES; tries++) {
            CompletableFuture<?> run = command.get();
            assertThat(traffic.runUntil(run::isDone, 400_000))
                    .as("the end of %s", what)
                    .isTrue();
            if (!run.isCompletedExceptionally()) {
                Optional.ofNullable(run.join()).ifPresent(result -> tell("done: " + result));
                return run.join();
            }
            tell("refused: " + run.exceptionNow().getMessage());
            traffic.run(3_000);
            if (diskLost && lost.isEmpty()) {
                goOnIfAsked();
            }
            renewLostSeeds();
        }
        throw new AssertionError(what + " keeps failing: " + cluster.status());
    }

    /** Every server runs, so any that went on from a recovery has had its say. The step excuses no loss. */
    private void goOnIfAsked() {
        if (cluster.status().problems().stream()
                .anyMatch(problem -> problem.action().equals(MetadataWitnesses.WAY_ON))) {
            tell("go on");
            Topology before = cluster.node().topology();
            traffic.runUntil(cluster.admin().forceRecovery(List.of())::isDone, 400_000);
            if (!before.isRecovering()) {
                assertThat(cluster.node().topology().epoch())
                        .as("the epoch after going on")
                        .isEqualTo(before.epoch());
            }
        }
    }

    /** An empty server joins only through its seeds, and its log asks for others if they are all lost. */
    private void renewLostSeeds() {
        for (String server : cluster.running()) {
            if (cluster.node(server).topology().version() == 0
                    && servers.stream()
                            .filter(one -> isSeed(one) && !one.equals(server))
                            .allMatch(lost::contains)) {
                tell("new seeds for " + server);
                cluster.machine(server).crash();
                cluster.start(server, servers);
            }
        }
    }

    private void awaitHealth() {
        ClusterStatus status = cluster.status();
        for (int second = 0; second < 180 && !isSound(status); second++) {
            cluster.runSeconds(1);
            status = cluster.status();
        }
        assertThat(isSound(status)).as("%s", status).isTrue();
        diskLost = false;
    }

    private boolean isSound(ClusterStatus status) {
        return status.servers().size() == servers.size()
                && status.problems().stream().allMatch(problem -> problem.what().startsWith("A recovery lost"));
    }

    private void lose(String server) {
        stop(server);
        lost.add(server);
    }

    /** A lost server's power comes back, or it gets a new disk. */
    private void boot(String server) {
        if (random.nextInt(5) == 0) {
            wipe(server);
        }
        lost.remove(server);
        start(server);
    }

    private void stop(String server) {
        tell("stop " + server);
        if (random.nextBoolean()) {
            cluster.machine(server).losePower();
        } else {
            cluster.machine(server).crash();
        }
    }

    private void start(String server) {
        tell("start " + server);
        cluster.start(server);
    }

    private void wipe(String server) {
        tell("wipe " + server);
        diskLost = true;
        cluster.machine(server).disk().wipe();
    }

    /** An empty server finds the cluster through these. */
    private boolean isSeed(String server) {
        return servers.indexOf(server) < 3;
    }

    private <T> T any(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    private List<String> some(List<String> choices) {
        return choices.stream().filter(_ -> random.nextInt(3) > 0).toList();
    }

    private void tell(String what) {
        story.add(cluster.sim.nowNanos() / 1_000_000 + " " + what);
    }
}
