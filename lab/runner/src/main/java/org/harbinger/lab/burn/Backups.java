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
import org.harbinger.api.Gateway;
import org.harbinger.api.Kind;
import org.harbinger.api.Refusal;
import org.harbinger.index.IndexNode;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.directory.BackedUp;
import org.harbinger.index.directory.Registry.Registered;
import org.harbinger.index.directory.SavedKindModels;
import org.harbinger.index.metadata.BackupMark;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.metadata.wire.Loss;
import org.harbinger.lab.replay.Replay;
import org.harbinger.lab.replay.SimClient;
import org.jspecify.annotations.Nullable;

/** Takes the steps of the {@code backup} and {@code restore} commands, each on any server. */
final class Backups {
    private static final int PAGE_SENSORS = 100;
    private static final Duration BEFORE_REPEATING = Duration.ofSeconds(1);

    /** The client goes on to another server when one is unavailable. */
    private static final int TRIES_OF_A_STEP = 6;

    private record Backup(Topology metadata, long mark, Map<String, ByteString> kindModels, List<Registered> sensors) {
        long highestSeq() {
            return sensors.stream()
                    .mapToLong(one -> one.reading() == null ? 0 : one.reading().seq())
                    .max()
                    .orElse(0);
        }

        List<BackedUp> lines() {
            return sensors.stream().map(BackedUp::of).toList();
        }
    }

    private final Replay replay;
    private final Readiness readiness;
    private final Consumer<String> log;
    private @Nullable Backup latest;
    private boolean restoring;
    private boolean metadataWasForced;

    Backups(Replay replay, Readiness readiness, Consumer<String> log) {
        this.replay = replay;
        this.readiness = readiness;
        this.log = log;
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
                        .thenCompose(_ -> list(null, sensors))
                        .thenCompose(_ -> wholeMetadata())
                        .thenAccept(after -> {
                            if (after.epoch() != before.epoch() || after.clusterId() != before.clusterId()) {
                                throw new Refusal(Refusal.Code.CONFLICT, "a recovery came between");
                            }
                            latest = new Backup(before, mark.get(), kindModels, sensors);
                            metadataWasForced = false;
                        }))
                .handle((_, failure) -> {
                    log.accept(failure == null ? "backed up " + sensors.size() + " sensors" : "no backup: " + failure);
                    return failure == null;
                });
    }

    /** Restores the latest backup, if there is one, and runs that again until it has ended. */
    void restore() {
        if (!restoring && latest != null) {
            restoring = true;
            replay.judge().restoreBegins();
            restore(latest);
        }
    }

    private void restore(Backup backup) {
        log.accept("the operator restores " + backup.sensors().size() + " sensors");
        step(node -> node.admin().markRestore(true))
                .thenCompose(_ -> step(node -> node.admin().currentTopology()))
                .thenCompose(present -> restoreCatalog(backup, present)
                        .thenCompose(_ -> step(node -> node.admin().beginRestore(backup.highestSeq()))
                                .whenComplete((_, _) -> readiness.budgetsSpent()))
                        .thenRun(() -> replay.rig().servers().forEach(server -> server.setPublished(true)))
                        .thenCompose(_ -> step(node -> node.admin().restoreSensors(backup.lines())))
                        .thenAccept(SimClient::requireAllSaved)
                        .thenCompose(_ -> step(node -> node.admin().endRestore(backup.mark()))))
                .thenCompose(missing -> abandonWhatCannotBeShown(missing).thenApply(_ -> missing))
                .whenComplete((missing, failure) -> {
                    if (failure == null) {
                        restoring = false;
                        replay.judge().restoreEnds(replay.rig().simulation().nowMillis());
                        log.accept("the restore ended " + missing);
                    } else {
                        log.accept("the restore failed: " + failure);
                        replay.rig().simulation().after(BEFORE_REPEATING, () -> restore(backup));
                    }
                });
    }

    /** No backup covers unnamed sensors once the metadata has been forced, so the manual has the operator give them up. */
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
    private CompletableFuture<?> restoreCatalog(Backup backup, Topology present) {
        List<Gateway> gateways = List.copyOf(backup.metadata().gateways());
        return Futures.inTurn(backup.metadata().kinds(), kind -> restoreKind(kind, backup, present))
                .thenCompose(_ -> step(node -> node.admin().putGateways(gateways)))
                .thenCompose(_ -> step(node -> node.admin().putGateways(gateways)));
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

    private CompletableFuture<Void> list(@Nullable String cursor, List<Registered> into) {
        return step(node -> node.registry().list(cursor, PAGE_SENSORS, true)).thenCompose(page -> {
            into.addAll(page.sensors());
            return page.next() == null ? Futures.done() : list(page.next(), into);
        });
    }

    private <T> CompletableFuture<T> step(Function<IndexNode, CompletableFuture<T>> call) {
        return step(call, TRIES_OF_A_STEP);
    }

    private <T> CompletableFuture<T> step(Function<IndexNode, CompletableFuture<T>> call, int tries) {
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
