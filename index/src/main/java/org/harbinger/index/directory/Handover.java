package org.harbinger.index.directory;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.harbinger.core.ledger.Ledger;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.calls.Patience;
import org.harbinger.index.directory.wire.DirectoryCommand.Step;
import org.harbinger.index.directory.wire.Row;
import org.harbinger.index.map.MapCache;
import org.harbinger.index.shard.wire.Carried;
import org.harbinger.index.shard.wire.Command;
import org.harbinger.index.shard.wire.Depart;
import org.harbinger.index.shard.wire.Freeze;
import org.harbinger.index.shard.wire.Leaver;
import org.harbinger.index.shard.wire.Place;
import org.harbinger.index.shard.wire.Point;
import org.harbinger.index.shard.wire.Registration;
import org.harbinger.index.shard.wire.RowResult;
import org.jspecify.annotations.Nullable;

/**
 * Carries out recorded intents, so that a sensor has at most one shard that may read it at every moment.
 *
 * <ol>
 *   <li>Freeze the sensor at its old home, if it leaves that. It is read no more, and gives up its ledger, open charge,
 *       sequence number and model.
 *   <li>Save those: at its new home, or in the directory as a tombstone.
 *   <li>Depart from the old home. Until then both list it, and searches keep the higher version.
 *   <li>Finish the intent.
 * </ol>
 *
 * <p>Every step names the intent's epoch and is ignored once overtaken. So any number of servers may carry out one
 * intent at once, from the start, however late: the writer, a reader that finds it, and the partition's leader.
 */
final class Handover {
    private final DirectoryCalls directory;
    private final ShardCalls shards;
    private final MapCache map;

    Handover(DirectoryCalls directory, ShardCalls shards, MapCache map) {
        this.directory = directory;
        this.shards = shards;
        this.map = map;
    }

    /** Finishes the intent of each of {@code rows}. */
    CompletableFuture<Void> finish(List<Row> rows, Patience patience) {
        List<Row> leaving = rows.stream().filter(Handover::leavesHome).toList();
        List<Row> finished = rows.stream().map(row -> nameOf(row).build()).toList();
        return freeze(leaving, patience)
                .thenCompose(carried -> CompletableFuture.allOf(
                        place(
                                rows.stream()
                                        .filter(row -> row.getIntent().hasTarget())
                                        .toList(),
                                carried,
                                patience),
                        keep(
                                leaving.stream()
                                        .filter(row -> !row.getIntent().hasTarget())
                                        .toList(),
                                carried,
                                patience)))
                .thenCompose(_ -> depart(leaving, patience))
                .thenCompose(_ -> Futures.discard(directory.commit(Step.STEP_FINISH, finished, patience)));
    }

    /** Takes each row's sensor from its home, as the change after the row's epoch. */
    CompletableFuture<List<RowResult>> depart(List<Row> rows, Patience patience) {
        return shards.write(
                rows,
                Row::getHome,
                batch -> Command.newBuilder().setDepart(Depart.newBuilder().addAllRows(leavers(batch))),
                patience);
    }

    private CompletableFuture<Map<String, Carried>> freeze(List<Row> rows, Patience patience) {
        return shards.write(
                        rows,
                        Row::getHome,
                        batch -> Command.newBuilder()
                                .setFreeze(Freeze.newBuilder().addAllRows(leavers(batch))),
                        patience)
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

    private CompletableFuture<List<RowResult>> place(List<Row> rows, Map<String, Carried> carried, Patience patience) {
        return shards.write(
                rows,
                row -> row.getIntent().getTarget(),
                batch -> {
                    Place.Builder place = Place.newBuilder();
                    batch.forEach(row -> place.addRows(registration(row, carried.get(row.getId()))));
                    return Command.newBuilder().setPlace(place);
                },
                patience);
    }

    private CompletableFuture<List<Boolean>> keep(List<Row> rows, Map<String, Carried> carried, Patience patience) {
        List<Row> tombstones = rows.stream()
                .map(row -> {
                    Carried left = carried.getOrDefault(row.getId(), unknownPast(1));
                    Carried.Builder tombstone = Carried.newBuilder()
                            .setDebtMs(left.getDebtMs())
                            .setLastSeq(left.getLastSeq())
                            .setLedgerLost(left.getLedgerLost());
                    if (left.hasReporting()) {
                        tombstone.setReporting(left.getReporting().toBuilder().clearArm());
                    }
                    if (left.hasOpenCharge()) {
                        tombstone.setOpenCharge(left.getOpenCharge());
                    }
                    return nameOf(row).setTombstone(tombstone).build();
                })
                .toList();
        return directory.commit(Step.STEP_KEEP, tombstones, patience);
    }

    private Registration registration(Row row, @Nullable Carried frozen) {
        Registration.Builder registration =
                row.getIntent().getSensor().toBuilder().setId(row.getId()).setVersion(row.getEpoch() + 1L);
        if (frozen != null) {
            registration.setCarried(frozen);
        } else if (registration.hasCarried()) {
            return registration.build(); // From a backup.
        } else if (row.hasTombstone()) {
            registration.setCarried(row.getTombstone());
        } else if (row.getEpoch() > 0 || map.topology().cluster().getSeqFloor() > 0) {
            registration.setCarried(unknownPast(registration.getReadsPerHour()));
        }
        return registration.build();
    }

    /**
     * The safe assumption about a sensor that its home does not have. Usually its true state has been saved already, and
     * this one is ignored; it counts only after a forced recovery or a restore.
     */
    private Carried unknownPast(int readsPerHour) {
        return Carried.newBuilder()
                .setLedgerLost(true)
                .setDebtMs(Ledger.spentMillis(readsPerHour))
                .setLastSeq(map.topology().cluster().getSeqFloor())
                .build();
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
                .setCell(row.getHome().getCell());
        if (row.getIntent().getTarget().getKind().equals(row.getHome().getKind())) {
            Registration target = row.getIntent().getSensor();
            leaver.setDestination(Point.newBuilder().setLat(target.getLat()).setLon(target.getLon()));
        }
        return leaver.build();
    }
}
