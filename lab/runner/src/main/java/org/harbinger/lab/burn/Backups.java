package org.harbinger.lab.burn;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import org.harbinger.api.ClusterGeneration;
import org.harbinger.api.FeedGap;
import org.harbinger.api.Gateway;
import org.harbinger.api.Kind;
import org.harbinger.api.Refusal;
import org.harbinger.index.IndexNode;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.directory.BackedUp;
import org.harbinger.index.directory.Registry;
import org.harbinger.index.directory.Registry.Registered;
import org.harbinger.index.directory.SavedKindModels;
import org.harbinger.index.metadata.BackupMark;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.metadata.wire.Loss;
import org.harbinger.index.rescue.Rescued;
import org.harbinger.lab.replay.Replay;
import org.harbinger.lab.replay.SimClient;
import org.jspecify.annotations.Nullable;

/** Takes the steps of the {@code backup} and {@code restore} commands, each on any server of one cluster. */
final class Backups {
    private static final int PAGE_SENSORS = 100;
    private static final Duration BEFORE_REPEATING = Duration.ofSeconds(1);

    /** The client goes on to another server when one is unavailable. */
    private static final int TRIES_OF_A_STEP = 6;

    /** @param ofRescue its metadata then says whether it lacks sensors */
    record Backup(
            Topology metadata,
            long mark,
            Map<String, ByteString> kindModels,
            List<Registered> sensors,
            boolean ofRescue) {
        long highestSeq() {
            return sensors.stream()
                    .mapToLong(one -> one.reading() == null ? 0 : one.reading().seq())
                    .reduce(ofRescue ? metadata.cluster().getSeqFloor() : 0, Math::max);
        }

        long highestVersion() {
            return sensors.stream().mapToLong(Registered::version).max().orElse(1);
        }

        boolean lacksSensors() {
            return metadata.cluster().getRestoring();
        }

        List<BackedUp> lines() {
            return sensors.stream().map(BackedUp::of).toList();
        }
    }

    private final Replay replay;
    private final Readiness readiness;
    private final Upheavals upheavals;
    private final Consumer<String> log;
    private @Nullable Backup latest;
    private boolean restoring;
    private boolean metadataWasForced;
    private boolean replaced;
    private boolean followsUnfinishedRestore;

    Backups(Replay replay, Readiness readiness, Upheavals upheavals, Consumer<String> log) {
        this.replay = replay;
        this.readiness = readiness;
        this.upheavals = upheavals;
        this.log = log;
    }

    /** Ends the commands that are under way, since they have the old cluster's token. The files stay. */
    Backups forNewCluster() {
        replaced = true;
        if (restoring) {
            log.accept("the operator gives up the restore");
            replay.judge().restoreEnds(replay.rig().simulation().nowMillis());
        }
        Backups next = new Backups(replay, readiness, upheavals, log);
        next.latest = latest;
        next.metadataWasForced = metadataWasForced;
        next.followsUnfinishedRestore = restoring;
        return next;
    }

    boolean isRestoring() {
        return restoring;
    }

    void noteMetadataForced() {
        metadataWasForced = true;
    }

    /** Tries once, and says whether the backup was saved. */
    CompletableFuture<Boolean> backUp() {
        Map<String, ByteString> kindModels = new TreeMap<>();
        List<Registered> sensors = new ArrayList<>();
        AtomicLong mark = new AtomicLong();
        return wholeMetadata()
                .thenCompose(before -> step(node -> node.admin().beginBackup())
                        .thenAccept(mark::set)
                        .thenCompose(_ -> Futures.inTurn(
                                before.kinds(),
                                kind -> step(node -> node.registry().kindModel(kind.name()))
                                        .thenAccept(model -> kindModels.put(kind.name(), model))))
                        .thenCompose(_ -> list(
                                cursor -> step(node -> node.registry().list(cursor, PAGE_SENSORS, true)),
                                null,
                                sensors))
                        .thenCompose(_ -> wholeMetadata())
                        .thenAccept(after -> {
                            if (after.epoch() != before.epoch() || after.clusterId() != before.clusterId()) {
                                throw new Refusal(Refusal.Code.CONFLICT, "a recovery came between");
                            }
                            latest = new Backup(before, mark.get(), kindModels, sensors, false);
                            metadataWasForced = false;
                        }))
                .handle((_, failure) -> {
                    log.accept(failure == null ? "backed up " + sensors.size() + " sensors" : "no backup: " + failure);
                    return failure == null;
                });
    }

    /** The backup that ends a rescue. */
    static CompletableFuture<Backup> of(Rescued rescued) {
        Registry registry = rescued.node().registry();
        Map<String, ByteString> kindModels = new TreeMap<>();
        List<Registered> sensors = new ArrayList<>();
        return Futures.inTurn(
                        rescued.metadata().kinds(),
                        kind -> registry.kindModel(kind.name()).thenAccept(model -> kindModels.put(kind.name(), model)))
                .thenCompose(_ -> list(cursor -> registry.list(cursor, PAGE_SENSORS, true), null, sensors))
                .thenApply(_ -> new Backup(rescued.metadata(), BackupMark.NONE, kindModels, sensors, true));
    }

    /** Restores the latest backup, if there is one, and runs that again until it has ended. */
    void restore() {
        if (!restoring && latest != null) {
            restoring = true;
            restoreUntilDone(latest, false).thenRun(() -> restoring = false);
        }
    }

    /**
     * Fills a new cluster, as the runbooks say. The file of a rescue goes first. The latest regular backup follows if there is no
     * such file, or if a disaster or an unfinished restore has left sensors out of it.
     */
    CompletableFuture<Void> fillNewCluster(@Nullable Backup rescued, boolean afterDisaster) {
        List<Backup> files = new ArrayList<>();
        if (rescued != null) {
            files.add(rescued);
        }
        if (latest != null
                && (rescued == null || (rescued.lacksSensors() && (afterDisaster || followsUnfinishedRestore)))) {
            files.add(latest);
        }
        restoring = true;
        metadataWasForced |= rescued != null;
        replay.rig().moveGateways();
        return Futures.inTurn(files, file -> restoreUntilDone(file, true)).thenRun(() -> restoring = false);
    }

    private CompletableFuture<Void> restoreUntilDone(Backup backup, boolean takesOver) {
        log.accept("the operator restores " + backup.sensors().size() + " sensors");
        upheavals.begin(FeedGap.Cause.RESTORE);
        if (backup.ofRescue()) {
            replay.judge().rescueIsRestored();
        } else {
            replay.judge().restoreBegins();
        }
        return restoreOnce(backup, takesOver)
                .thenAccept(missing -> {
                    if (!backup.ofRescue()) {
                        replay.judge().restoreEnds(replay.rig().simulation().nowMillis());
                    }
                    log.accept("the restore ended " + missing);
                })
                .exceptionallyCompose(failure -> {
                    log.accept("the restore failed: " + failure);
                    return Futures.after(replay.client().loop(), BEFORE_REPEATING.toNanos())
                            .thenCompose(_ -> replaced ? Futures.done() : restoreUntilDone(backup, takesOver));
                });
    }

    private CompletableFuture<List<String>> restoreOnce(Backup backup, boolean takesOver) {
        return step(node -> node.admin().markRestore(true))
                .thenCompose(_ -> step(node -> node.admin().currentTopology()))
                .thenCompose(present -> Futures.inTurn(
                                backup.metadata().kinds(), kind -> restoreKind(kind, backup, present))
                        .thenCompose(_ -> takesOver ? takeOver(backup) : beginOwn(backup))
                        .thenRun(() -> replay.rig().servers().forEach(server -> server.setPublished(true)))
                        .thenCompose(_ -> step(node -> node.admin().restoreSensors(backup.lines())))
                        .thenAccept(SimClient::requireAllSaved)
                        .thenCompose(_ -> backup.lacksSensors()
                                ? step(node -> node.admin().noteMissingSensors())
                                : Futures.done())
                        .thenCompose(_ -> step(node -> node.admin().endRestore(backup.mark()))))
                .thenCompose(missing -> backup.ofRescue()
                        ? CompletableFuture.completedFuture(missing)
                        : abandonWhatCannotBeShown(missing).thenApply(_ -> missing));
    }

    /** No backup covers unnamed sensors once the metadata has been forced or rescued, so the manual has the operator give them up. */
    private CompletableFuture<?> abandonWhatCannotBeShown(List<String> missing) {
        if (missing.isEmpty() || !metadataWasForced) {
            return Futures.done();
        }
        return step(node -> node.admin().currentTopology()).thenCompose(metadata -> {
            Loss loss = metadata.cluster().getRepairs().getLoss();
            return loss.getUnnamed() && loss.getSensors() == 0 && loss.getCoveringMark() == BackupMark.NONE
                    ? Futures.discard(step(node -> node.admin().markRestore(false)))
                    : Futures.done();
        });
    }

    /** Gateways that are new are added paused, and the second put resumes them. */
    private CompletableFuture<Void> beginOwn(Backup backup) {
        List<Gateway> gateways = List.copyOf(backup.metadata().gateways());
        return step(node -> node.admin().putGateways(gateways))
                .thenCompose(_ -> step(node -> node.admin().putGateways(gateways)))
                .thenCompose(_ -> step(node -> node.admin().beginRestore(backup.highestSeq()))
                        .whenComplete((_, _) -> readiness.budgetsSpent()));
    }

    /** As with {@code --old-cluster-stopped}, which the operator repeats while it names a gateway that does not answer. */
    private CompletableFuture<Void> takeOver(Backup backup) {
        List<Gateway> gateways = List.copyOf(backup.metadata().gateways());
        ClusterGeneration old = backup.metadata().statedGeneration();
        return step(node -> node.admin().restoreGateways(gateways, false))
                .thenCompose(_ ->
                        step(node -> node.admin().beginTakeOver(backup.highestSeq(), backup.highestVersion(), old)))
                .thenCompose(_ -> step(node -> node.admin().restoreGateways(gateways, true)))
                .whenComplete((_, _) -> readiness.budgetsSpent())
                .thenAccept(silent -> {
                    if (!silent.isEmpty()) {
                        throw new Refusal(Refusal.Code.CONFLICT, "these gateways do not answer: " + silent);
                    }
                });
    }

    private CompletableFuture<?> restoreKind(Kind kind, Backup backup, Topology present) {
        ByteString saved = backup.kindModels().getOrDefault(kind.name(), ByteString.EMPTY);
        return (kind.equals(present.kind(kind.name()))
                        ? Futures.done()
                        : step(node -> node.admin().putKind(kind)))
                .thenCompose(_ -> step(node -> node.registry().kindModel(kind.name())))
                .thenCompose(model -> !SavedKindModels.isWorthRestoring(saved.toByteArray(), model.toByteArray())
                        ? Futures.done()
                        : step(node -> node.registry().putKindModel(kind.name(), saved)));
    }

    private CompletableFuture<Topology> wholeMetadata() {
        return step(node -> node.admin().currentTopology()).thenApply(metadata -> {
            if (metadata.isRecovering() || metadata.cluster().getRestoring()) {
                throw new Refusal(Refusal.Code.CONFLICT, "the cluster lacks sensors");
            }
            return metadata;
        });
    }

    private static CompletableFuture<Void> list(
            Function<@Nullable String, CompletableFuture<Registry.Page>> pages,
            @Nullable String cursor,
            List<Registered> into) {
        return pages.apply(cursor).thenCompose(page -> {
            into.addAll(page.sensors());
            return page.next() == null ? Futures.done() : list(pages, page.next(), into);
        });
    }

    private <T> CompletableFuture<T> step(Function<IndexNode, CompletableFuture<T>> call) {
        return step(call, TRIES_OF_A_STEP);
    }

    private <T> CompletableFuture<T> step(Function<IndexNode, CompletableFuture<T>> call, int tries) {
        if (replaced) {
            return CompletableFuture.failedFuture(new Refusal(Refusal.Code.CONFLICT, "the cluster has been replaced"));
        }
        return replay.client()
                .anyServer()
                .callDirectly(SimClient.OPERATOR_TIMEOUT, (life, _) -> call.apply(life.node()))
                .exceptionallyCompose(failure -> tries > 1
                                && Futures.cause(failure) instanceof Refusal refusal
                                && refusal.code() == Refusal.Code.UNAVAILABLE
                        ? step(call, tries - 1)
                        : CompletableFuture.failedFuture(failure));
    }
}
