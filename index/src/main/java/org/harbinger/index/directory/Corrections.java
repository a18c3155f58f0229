package org.harbinger.index.directory;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.calls.RetryDeadline;
import org.harbinger.index.directory.Verdict.Fate;
import org.harbinger.index.directory.Verdict.Sighting;
import org.harbinger.index.directory.wire.DirectoryCommand.Step;
import org.harbinger.index.directory.wire.Home;
import org.harbinger.index.directory.wire.Row;
import org.harbinger.index.directory.wire.ShardRead;
import org.harbinger.index.metadata.Recoveries;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.shard.LocationEpochs;
import org.harbinger.index.shard.LostLedgers;
import org.harbinger.index.shard.wire.AskTraces;
import org.harbinger.index.shard.wire.Command;
import org.harbinger.index.shard.wire.Depart;
import org.harbinger.index.shard.wire.Freeze;
import org.harbinger.index.shard.wire.Leaver;
import org.harbinger.index.shard.wire.Place;
import org.harbinger.index.shard.wire.Recover;
import org.harbinger.index.shard.wire.Registration;
import org.harbinger.index.shard.wire.RowResult;
import org.harbinger.index.shard.wire.RowStatus;
import org.harbinger.index.time.ServerClock;

/**
 * Carries out {@link Verdict}s, each as one change with the first version of the recovery's epoch: places the sensor, takes
 * every other copy away, and then writes its row. Wherever that is cut short, the next run comes to the same end.
 *
 * <p>A sensor that changes shards is frozen first, as in a {@link Handover}. Both shards may be giving complete answers, and those
 * rely on it to list the sensor once.
 */
record Corrections(
        DirectoryCalls directory, ShardCalls shards, Topology held, ServerClock clock, RetryDeadline deadline) {
    static final int MOST_AT_ONCE = 5_000;

    /** With the largest models, a batch still fits in one command. */
    private static final int BATCH_ROWS = 500;

    /** A listed copy, and the verdict that it gives way to. */
    private record Stale(Sighting copy, Verdict verdict) {
        long group() {
            return copy.group();
        }
    }

    CompletableFuture<List<Boolean>> apply(List<Verdict> verdicts) {
        List<Verdict> placed = verdicts.stream().filter(Verdict::places).toList();
        List<Stale> strays = stale(verdicts, fate -> fate == Fate.STRAYED);
        List<Stale> stale =
                stale(verdicts, fate -> fate != Fate.STRAYED && fate != Fate.RELEARNT && fate != Fate.CONFIRMED);
        List<Stale> moving = stale.stream()
                .filter(one -> one.verdict.places() && one.group() != ownerOf(one.verdict))
                .toList();
        List<Row> confirmed = verdicts.stream()
                .filter(verdict -> verdict.fate() == Fate.CONFIRMED)
                .map(Verdict::row)
                .toList();
        List<Row> rows = verdicts.stream()
                .filter(verdict -> verdict.fate() != Fate.STRAYED && verdict.fate() != Fate.CONFIRMED)
                .map(this::rowAfter)
                .toList();
        return submit(strays, Stale::group, this::dropStrays)
                .thenCompose(_ -> submit(moving, Stale::group, this::freeze))
                .thenCompose(_ -> copies(placed))
                .thenCompose(copies -> submit(placed, this::ownerOf, batch -> mend(batch, copies))
                        .thenCompose(_ -> submit(stale, Stale::group, batch -> depart(batch, copies))))
                .thenCompose(
                        _ -> directory.finishBelowFloor(confirmed, Recoveries.versionFloor(held.epoch()), deadline))
                .thenCompose(_ -> directory.commit(Step.STEP_RELEARN, rows, deadline));
    }

    private static List<Stale> stale(List<Verdict> verdicts, Predicate<Fate> test) {
        return verdicts.stream()
                .filter(verdict -> test.test(verdict.fate()))
                .flatMap(verdict ->
                        verdict.sightings().stream().filter(Sighting::isListed).map(copy -> new Stale(copy, verdict)))
                .toList();
    }

    private CompletableFuture<Map<String, Registration>> copies(List<Verdict> placed) {
        List<Sighting> sources =
                placed.stream().map(Verdict::best).filter(Objects::nonNull).toList();
        return Futures.scatter(sources, Sighting::group, BATCH_ROWS, (group, batch) -> {
                    AskTraces.Builder ask = AskTraces.newBuilder();
                    batch.forEach(source -> ask.addCopies(source.trace().getId()));
                    return deadline.retry(() ->
                                    shards.read(group, ShardRead.newBuilder().setTraces(ask)))
                            .thenApply(
                                    reply -> oneForEach(batch, reply.getTraces().getCopiesList()));
                })
                .thenApply(found -> {
                    Map<String, Registration> byId = new HashMap<>();
                    found.forEach(copy -> byId.put(copy.getId(), copy));
                    return byId;
                });
    }

    private Command.Builder mend(List<Verdict> batch, Map<String, Registration> copies) {
        Place.Builder place = Registrations.placing(clock);
        for (Verdict verdict : batch) {
            Registration copy = copies.get(verdict.row().getId());
            Registration.Builder sensor = placed(verdict, copies).toBuilder();
            if (copy != null) {
                sensor.setCarried(copy.getCarried());
                sensor.getCarriedBuilder()
                        .getPlaceBuilder()
                        .setLat(copy.getLat())
                        .setLon(copy.getLon());
            } else if (!sensor.hasCarried()) {
                sensor.setCarried(LocationEpochs.leftBy(verdict.row().getTombstone()));
            }
            sensor.getCarriedBuilder().setLastSeq(Math.max(sensor.getCarried().getLastSeq(), seqAbove(verdict)));
            place.addRows(sensor.setId(verdict.row().getId()).setVersion(version()));
        }
        return step(Recover.newBuilder().setMend(place).setRecoveredAtMs(Recoveries.startMillis(held.epoch())));
    }

    private static Registration placed(Verdict verdict, Map<String, Registration> copies) {
        return verdict.fate() == Fate.FINISHED
                ? verdict.row().getIntent().getSensor()
                : Objects.requireNonNull(copies.get(verdict.row().getId()));
    }

    private Command.Builder dropStrays(List<Stale> batch) {
        Depart.Builder strays = Depart.newBuilder();
        batch.forEach(one -> strays.addRows(leaver(one)));
        return step(Recover.newBuilder().setDropStrays(strays));
    }

    private Command.Builder freeze(List<Stale> batch) {
        Freeze.Builder freeze = Freeze.newBuilder();
        batch.forEach(one -> freeze.addRows(leaver(one)));
        return Command.newBuilder().setFreeze(freeze);
    }

    private Command.Builder depart(List<Stale> batch, Map<String, Registration> copies) {
        Depart.Builder depart = Depart.newBuilder();
        for (Stale one : batch) {
            Leaver.Builder leaver = leaver(one);
            if (one.verdict.places() && homeOf(one.verdict).getKind().equals(one.copy.kind())) {
                Registration target = placed(one.verdict, copies);
                leaver.getDestinationBuilder().setLat(target.getLat()).setLon(target.getLon());
            }
            depart.addRows(leaver);
        }
        return Command.newBuilder().setDepart(depart);
    }

    private Leaver.Builder leaver(Stale one) {
        return Leaver.newBuilder()
                .setId(one.copy.trace().getId())
                .setVersion(version())
                .setCell(one.copy.trace().getCell())
                .setMoves(one.verdict.places());
    }

    private Command.Builder step(Recover.Builder step) {
        return Command.newBuilder().setRecover(step.setVersionFloor(version() - 1));
    }

    private Row rowAfter(Verdict verdict) {
        Row.Builder row = verdict.row().toBuilder().clearIntent().clearHome().clearTombstone();
        row.setEpoch(
                verdict.fate() == Fate.RELEARNT
                        ? Objects.requireNonNull(verdict.best()).version()
                        : version());
        if (verdict.fate() == Fate.REMOVED || verdict.fate() == Fate.MISSING) {
            return row.setTombstone(LocationEpochs.leftBy(verdict.row().getTombstone())
                            .setLedgerLost(true)
                            .setLastSeq(seqAbove(verdict))
                            .setMissingEpoch(verdict.fate() == Fate.MISSING ? held.epoch() : 0))
                    .build();
        }
        return row.setHome(homeOf(verdict)).build();
    }

    private <T> CompletableFuture<List<RowResult>> submit(
            List<T> items, ToLongFunction<T> groupOf, Function<List<T>, Command.Builder> command) {
        return Futures.scatter(
                items,
                groupOf,
                BATCH_ROWS,
                (group, batch) -> deadline.retry(() -> shards.submit(group, command.apply(batch)))
                        .thenApply(applied -> oneForEach(
                                batch,
                                applied.getRowsList().stream()
                                        .filter(row -> row.getStatus() == RowStatus.ROW_STATUS_OK)
                                        .toList())));
    }

    /** Only a later run changes a shard that this one holds. */
    private static <R> List<R> oneForEach(List<?> asked, List<R> replies) {
        if (replies.size() != asked.size()) {
            throw Recoveries.overtaken();
        }
        return replies;
    }

    private long ownerOf(Verdict verdict) {
        Home home = homeOf(verdict);
        return held.shardAt(home.getKind(), home.getCell()).group();
    }

    private static Home homeOf(Verdict verdict) {
        return verdict.fate() == Fate.FINISHED
                ? verdict.row().getIntent().getTarget()
                : Objects.requireNonNull(verdict.best()).home();
    }

    private long seqAbove(Verdict verdict) {
        return Math.max(
                verdict.lastSeq() + LostLedgers.LOST_CHARGES, held.cluster().getSeqFloor());
    }

    private long version() {
        return Recoveries.versionFloor(held.epoch()) + 1;
    }
}
