package org.harbinger.index.directory;

import static org.harbinger.index.directory.ClosedRows.RECOVERING;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.harbinger.api.ClusterVersion;
import org.harbinger.cluster.Versions;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.calls.RetryDeadline;
import org.harbinger.index.directory.wire.DirectoryCommand.Step;
import org.harbinger.index.directory.wire.Home;
import org.harbinger.index.directory.wire.Row;
import org.harbinger.index.metadata.MetadataCache;
import org.harbinger.index.metadata.Recoveries;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.shard.LocationEpochs;
import org.harbinger.index.shard.LostLedgers;
import org.harbinger.index.shard.old.ArmLiabilities;
import org.harbinger.index.shard.wire.Carried;
import org.harbinger.index.shard.wire.Command;
import org.harbinger.index.shard.wire.Depart;
import org.harbinger.index.shard.wire.Freeze;
import org.harbinger.index.shard.wire.Leaver;
import org.harbinger.index.shard.wire.Place;
import org.harbinger.index.shard.wire.Point;
import org.harbinger.index.shard.wire.Registration;
import org.harbinger.index.shard.wire.RowResult;
import org.harbinger.index.shard.wire.RowStatus;
import org.harbinger.index.time.ServerClock;
import org.jspecify.annotations.Nullable;

/**
 * Carries out recorded intents, so that a sensor has at most one shard that may read it at every moment.
 *
 * <ol>
 *   <li>Freeze the sensor at its old home, if it leaves that. It is read no more, and gives up its ledger, open charge,
 *       sequence number and model.
 *   <li>Save those: at its new home, or in the directory as a tombstone.
 *   <li>Depart from the old home. Until then both list it, and searches keep the higher version.
 *   <li>Finish the intent. Where commits are slow, the writer of a single sensor that stays in its shard does not wait for this.
 *       The intent and the shard both have the write by then, and every reader of an open intent finishes it.
 * </ol>
 *
 * <p>Every step names the intent's epoch and is ignored once overtaken. So any number of servers may carry out one
 * intent at once, from the start, however late: the writer, a reader that finds it, and the partition's leader.
 */
final class Handover {
    private static final RowResult OUTDATED =
            RowResult.newBuilder().setStatus(RowStatus.ROW_STATUS_OUTDATED).build();

    /** A quicker write waits for its last step, since a request that meets an open intent takes far longer than that step. */
    private static final long SLOW_WRITE_MILLIS = 25;

    private final DirectoryCalls directory;
    private final ShardCalls shards;
    private final MetadataCache metadata;
    private final ServerClock clock;
    private final Versions versions;

    Handover(
            DirectoryCalls directory, ShardCalls shards, MetadataCache metadata, ServerClock clock, Versions versions) {
        this.versions = versions;
        this.directory = directory;
        this.shards = shards;
        this.metadata = metadata;
        this.clock = clock;
    }

    /**
     * Finishes the intents of those {@code rows} that have one. If a forced recovery has closed any of the rows, it fails in a
     * way that is repeated, and so makes their callers wait.
     */
    CompletableFuture<Void> finish(List<Row> rows, RetryDeadline deadline) {
        Topology topology = metadata.topology();
        new ClosedRows(topology).requireOpen(rows);
        long floor = Recoveries.versionFloor(topology.epoch());
        List<Row> open = rows.stream().filter(Row::hasIntent).toList();
        List<Row> outdated = open.stream().filter(row -> row.getEpoch() < floor).toList();
        return outdated.isEmpty()
                ? finish(open, topology.epoch(), _ -> false, false, deadline)
                : directory.leap(outdated, floor, deadline).thenCompose(_ -> finishAsTheyAreNow(open, deadline));
    }

    /** The same, with a look at the directory less, for the writer, who had the metadata {@code before} the intents were recorded. */
    CompletableFuture<Void> finish(List<Row> rows, Topology before, RetryDeadline deadline) {
        boolean mayLeaveOpen = rows.size() == 1 && mayStayOpen(rows.getFirst());
        return finish(rows, before.epoch(), group -> before.group(group) != null, mayLeaveOpen, deadline);
    }

    /** Nothing else may wait for the row to settle, as the old shard does after a move. */
    private static boolean mayStayOpen(Row row) {
        return row.getIntent().hasTarget() && !leavesHome(row);
    }

    private CompletableFuture<Void> finishAsTheyAreNow(List<Row> rows, RetryDeadline deadline) {
        return directory
                .rows(rows.stream().map(Row::getId).toList(), deadline)
                .thenCompose(now -> finish(now, deadline));
    }

    private CompletableFuture<Void> finish(
            List<Row> rows, long epoch, LongPredicate olderGroups, boolean mayLeaveOpen, RetryDeadline deadline) {
        requireNoRecovery(epoch);
        List<Row> arriving =
                rows.stream().filter(row -> row.getIntent().hasTarget()).toList();
        List<Row> removed = rows.stream()
                .filter(row -> leavesHome(row) && !row.getIntent().hasTarget())
                .toList();
        return freeze(rows.stream().filter(Handover::leavesHome).toList(), deadline)
                .thenCompose(carried -> place(arriving, carried, olderGroups, deadline)
                        .thenCombine(keep(removed, carried, deadline), (overtaken, _) -> overtaken))
                .thenCompose(overtaken -> {
                    requireNoRecovery(epoch);
                    if (mayLeaveOpen
                            && overtaken.isEmpty()
                            && deadline.arrival().waitedMillis() >= SLOW_WRITE_MILLIS) {
                        directory.finishLater(nameOf(rows.getFirst()).build(), deadline);
                        return Futures.done();
                    }
                    return complete(
                                    rows.stream()
                                            .filter(row -> !overtaken.containsKey(row))
                                            .toList(),
                                    deadline)
                            .thenCompose(_ -> overtaken.isEmpty() ? Futures.done() : renumber(overtaken, deadline));
                })
                .thenRun(() -> requireNoRecovery(epoch));
    }

    private CompletableFuture<?> complete(List<Row> rows, RetryDeadline deadline) {
        return write(
                        rows.stream().filter(Handover::leavesHome).toList(),
                        Row::getHome,
                        batch -> Command.newBuilder()
                                .setDepart(Depart.newBuilder().addAllRows(leavers(batch))),
                        deadline)
                .thenCompose(_ -> directory.commit(
                        Step.STEP_FINISH,
                        rows.stream().map(row -> nameOf(row).build()).toList(),
                        deadline));
    }

    /**
     * A shard that did not place a row has seen a later version. Usually the intent was finished by others, and this does
     * nothing. If it is still open, the directory lost versions in the recovery of an older release, and now gets past them.
     */
    private CompletableFuture<Void> renumber(Map<Row, Long> overtaken, RetryDeadline deadline) {
        List<Row> raised = new ArrayList<>();
        overtaken.forEach((row, version) -> raised.add(
                row.toBuilder().setEpoch(Math.max(version, row.getEpoch() + 2)).build()));
        return directory
                .commit(Step.STEP_RELEARN, raised, deadline)
                .thenCompose(_ -> finishAsTheyAreNow(raised, deadline));
    }

    /** A recovery may decide by itself what becomes of a change that it meets, so the writer must look again. */
    private void requireNoRecovery(long sinceEpoch) {
        if (metadata.topology().epoch() != sinceEpoch) {
            throw RetryDeadline.notYet(RECOVERING);
        }
    }

    private CompletableFuture<List<RowResult>> write(
            List<Row> rows,
            Function<Row, Home> homeOf,
            Function<List<Row>, Command.Builder> command,
            RetryDeadline deadline) {
        return shards.write(rows, homeOf, command, deadline).thenApply(Handover::noneOutdated);
    }

    private static List<RowResult> noneOutdated(List<RowResult> results) {
        if (results.stream().anyMatch(result -> result.getStatus() == RowStatus.ROW_STATUS_OUTDATED)) {
            throw RetryDeadline.notYet(RECOVERING);
        }
        return results;
    }

    private CompletableFuture<Map<String, Carried>> freeze(List<Row> rows, RetryDeadline deadline) {
        return write(
                        rows,
                        Row::getHome,
                        batch -> Command.newBuilder()
                                .setFreeze(Freeze.newBuilder().addAllRows(leavers(batch))),
                        deadline)
                .thenApply(results -> {
                    Map<String, Carried> carried = new HashMap<>();
                    for (int i = 0; i < rows.size(); i++) {
                        if (results.get(i).hasCarried()) {
                            carried.put(rows.get(i).getId(), results.get(i).getCarried());
                        }
                    }
                    return carried;
                });
    }

    /** Gives the rows that were not placed, each with the version that was in its way. */
    private CompletableFuture<Map<Row, Long>> place(
            List<Row> rows, Map<String, Carried> carried, LongPredicate olderGroups, RetryDeadline deadline) {
        Map<String, Carried> offered = new HashMap<>(carried);
        return deadline.untilAll(
                        rows,
                        ShardCalls.SPLITTING,
                        open -> tryPlace(open, offered, olderGroups, deadline)
                                .thenApply(results -> IntStream.range(0, open.size())
                                        .mapToObj(i ->
                                                results.get(i).filter(result -> isFinal(result, open.get(i), offered)))
                                        .toList()))
                .thenApply(Handover::noneOutdated)
                .thenApply(results -> {
                    Map<Row, Long> overtaken = new LinkedHashMap<>();
                    for (int i = 0; i < rows.size(); i++) {
                        if (results.get(i).getOvertakenBy() != 0) {
                            overtaken.put(rows.get(i), results.get(i).getOvertakenBy());
                        }
                    }
                    return overtaken;
                });
    }

    /**
     * A shard refuses a model of another family, as a backup's is if the kind was replaced just before the intent. The row is
     * then offered again, without its values. No refused row counts as placed.
     */
    private boolean isFinal(RowResult result, Row row, Map<String, Carried> offered) {
        if (result.getStatus() != RowStatus.ROW_STATUS_INVALID) {
            return true;
        }
        Carried refused = registration(row, offered.get(row.getId())).getCarried();
        if (refused.getModel().isEmpty()) {
            throw new IllegalStateException("a shard refused sensor " + row.getId() + ": " + result.getProblem());
        }
        offered.put(
                row.getId(),
                refused.toBuilder()
                        .clearModel()
                        .clearModelVersion()
                        .clearModelOutdated()
                        .clearReading()
                        .build());
        return false;
    }

    /**
     * A kind that is deleted takes its fences with it, and its heir's shards would place a row however late. So a row goes
     * only to a group that was there while its intent was still open, and the kind therefore in use.
     */
    private CompletableFuture<List<Optional<RowResult>>> tryPlace(
            List<Row> rows, Map<String, Carried> carried, LongPredicate olderGroups, RetryDeadline deadline) {
        Topology topology = metadata.topology();
        List<Row> doubted = rows.stream()
                .filter(row ->
                        !olderGroups.test(ShardCalls.ownerOf(row.getIntent().getTarget(), topology)))
                .toList();
        return closedAmong(doubted, deadline)
                .thenCompose(closed -> shards.tryWrite(
                                topology,
                                rows.stream()
                                        .filter(row -> !closed.containsKey(row))
                                        .toList(),
                                row -> row.getIntent().getTarget(),
                                batch -> {
                                    Place.Builder place = Registrations.placing(clock);
                                    batch.forEach(row -> place.addRows(registration(row, carried.get(row.getId()))));
                                    return Command.newBuilder().setPlace(place);
                                })
                        .thenApply(results -> {
                            Iterator<Optional<RowResult>> next = results.iterator();
                            return rows.stream()
                                    .map(row -> closed.containsKey(row) ? Optional.of(closed.get(row)) : next.next())
                                    .toList();
                        }));
    }

    /** The result for each row whose intent is no longer open. Unless others have carried it out, its writer must look again. */
    private CompletableFuture<Map<Row, RowResult>> closedAmong(List<Row> rows, RetryDeadline deadline) {
        return directory.rows(rows.stream().map(Row::getId).toList(), deadline).thenApply(current -> {
            Map<Row, RowResult> closed = new HashMap<>();
            for (int i = 0; i < rows.size(); i++) {
                Row row = rows.get(i);
                Row now = current.get(i);
                if (!now.hasIntent() || now.getEpoch() != row.getEpoch()) {
                    boolean finished = now.getEpoch() > row.getEpoch()
                            && !now.getIntent().equals(row.getIntent())
                            && Recoveries.epochOf(now.getEpoch()) == Recoveries.epochOf(row.getEpoch());
                    closed.put(row, finished ? RowResult.getDefaultInstance() : OUTDATED);
                }
            }
            return closed;
        });
    }

    private CompletableFuture<List<Boolean>> keep(
            List<Row> rows, Map<String, Carried> carried, RetryDeadline deadline) {
        List<Row> tombstones = rows.stream()
                .map(row -> {
                    Carried left = carried.getOrDefault(row.getId(), unknownPast());
                    Carried.Builder tombstone = LocationEpochs.leftBy(left)
                            .setDebtMs(left.getDebtMs())
                            .setLastSeq(left.getLastSeq())
                            .setFeedStamp(left.getFeedStamp())
                            .setLedgerLost(left.getLedgerLost()
                                    || row.getIntent().getSensor().getWasShared());
                    if (left.getPushed().getNumbers() > 0) {
                        tombstone.getPushedBuilder().setNumbers(left.getPushed().getNumbers());
                    }
                    // A repeat of a push whose clock is ahead would seem to be from after the removal.
                    if (left.getPushed().getLastMs() > clock.wallMillis()) {
                        tombstone.getPushedBuilder().setLastMs(left.getPushed().getLastMs());
                    }
                    if (left.hasOpenCharge()) {
                        tombstone.setOpenCharge(left.getOpenCharge().toBuilder().setSuperseded(true));
                    }
                    return nameOf(row).setTombstone(tombstone).build();
                })
                .toList();
        return directory.commit(Step.STEP_KEEP, tombstones, deadline);
    }

    private Registration registration(Row row, @Nullable Carried frozen) {
        Registration.Builder registration =
                row.getIntent().getSensor().toBuilder().setId(row.getId()).setVersion(row.getEpoch() + 1L);
        if (frozen != null) {
            registration.setCarried(frozen);
        } else if (!registration.hasCarried() && hasPast(row)) {
            Carried left = row.hasTombstone() ? LostLedgers.asOf(row.getTombstone(), seqFloor()) : unknownPast();
            registration.setCarried(
                    left.getLedgerLost() ? afterUnknownLife(spent(left, registration.build()), row) : left);
            if (left.getLedgerLost() && metadata.topology().epoch() != 0 && (!row.hasHome() || leavesHome(row))) {
                oweUnseenArm(registration);
            }
        }
        // This also reaches a sensor that was between two shards when the restore told them.
        if (Recoveries.restoredVersionFloor(metadata.topology().cluster()) > 0) {
            oweUnseenArm(registration);
        }
        // Where versions have not leapt, a shard knows a new sensor by its version of 1.
        registration.setIsNew(!row.hasHome()
                && !row.hasTombstone()
                && Recoveries.restoredVersionFloor(metadata.topology().cluster()) > 0);
        return registration.setHeedsFloor(frozen != null || !row.hasHome()).build();
    }

    private Carried.Builder spent(Carried left, Registration sensor) {
        return versions.has(ClusterVersion.RELEASE_0_5)
                ? LostLedgers.spent(left, sensor)
                : ArmLiabilities.assumed(left, sensor);
    }

    private void oweUnseenArm(Registration.Builder registration) {
        if (!registration.hasOwed() && !versions.has(ClusterVersion.RELEASE_0_5)) {
            registration.setOwed(ArmLiabilities.UNSEEN_ARM);
        }
    }

    /**
     * The safe assumption about a sensor that its home does not have. Usually its true state has been saved already, and
     * this one is ignored; it counts only after a forced recovery or a restore.
     */
    private Carried unknownPast() {
        return Carried.newBuilder().setLedgerLost(true).setLastSeq(seqFloor()).build();
    }

    /** The id may have been anywhere until the last restore or recovery, so no sample from before that counts. */
    private Carried afterUnknownLife(Carried.Builder carried, Row row) {
        if (!carried.hasPlace()) {
            carried.setKind(row.getIntent().getTarget().getKind());
        }
        Topology topology = metadata.topology();
        long recoveredMillis = topology.epoch() == 0 ? 0 : Recoveries.startMillis(topology.epoch());
        long untilMillis =
                Math.max(recoveredMillis, topology.cluster().getRepairs().getRestoredAtMs());
        return carried.setMovedAtMs(Math.min(untilMillis, clock.wallMillis())).build();
    }

    /** Once contacts may have been forgotten, even an id that looks new may have one. */
    private boolean hasPast(Row row) {
        return row.hasHome()
                || row.hasTombstone()
                || row.getEpoch() != Recoveries.versionFloor(metadata.topology().epoch())
                || seqFloor() > 0;
    }

    private long seqFloor() {
        return metadata.topology().cluster().getSeqFloor();
    }

    private static boolean leavesHome(Row row) {
        return row.hasHome() && !row.getHome().equals(row.getIntent().getTarget());
    }

    private static Row.Builder nameOf(Row row) {
        return Row.newBuilder().setId(row.getId()).setEpoch(row.getEpoch());
    }

    private static List<Leaver> leavers(List<Row> rows) {
        return rows.stream().map(Handover::leaver).toList();
    }

    private static Leaver leaver(Row row) {
        Leaver.Builder leaver = Leaver.newBuilder()
                .setId(row.getId())
                .setVersion(row.getEpoch() + 1L)
                .setCell(row.getHome().getCell())
                .setMoves(row.getIntent().hasTarget());
        if (row.getIntent().getTarget().getKind().equals(row.getHome().getKind())) {
            Registration target = row.getIntent().getSensor();
            leaver.setDestination(Point.newBuilder().setLat(target.getLat()).setLon(target.getLon()));
        }
        return leaver.build();
    }
}
