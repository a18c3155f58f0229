package org.harbinger.index.directory;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.harbinger.index.calls.RetryDeadline;
import org.harbinger.index.directory.Registry.Registered;
import org.harbinger.index.directory.wire.Intent;
import org.harbinger.index.directory.wire.Row;
import org.harbinger.index.metadata.MetadataCache;
import org.harbinger.index.shard.wire.Carried;
import org.harbinger.index.shard.wire.SensorDetail;
import org.jspecify.annotations.Nullable;

/**
 * Finds the current state of ids: the directory's row, settled, and what the shard at its home holds.
 *
 * <p>An intent that it meets is finished first. When the shard's version is not the row's, a change has usually come
 * between the two reads, so it looks again. If the row then proves not to have changed, the shard lost entries in a
 * forced recovery, and what it holds is all there is; registering the sensor again repairs that.
 */
final class Resolver {
    private final DirectoryCalls directory;
    private final ShardCalls shards;
    private final Handover handover;
    private final UnfinishedWrites unfinished;

    /** A row without an intent, its sensor if it is registered, and the ledger of that or of its tombstone. */
    record Found(Row row, @Nullable Registered sensor, Carried carried) {
        /** From what the shard at the row's home holds. */
        static Found at(Row row, SensorDetail detail) {
            return new Found(
                    row,
                    detail.hasRegistration()
                            ? Registrations.registered(row.getHome().getKind(), detail)
                            : null,
                    detail.getRegistration().getCarried());
        }

        /** The row with an intent that changes nothing but the version. No other write can then take that version. */
        Row rewritten() {
            return row.toBuilder()
                    .setKeepsLastWrite(true)
                    .setIntent(sensor == null ? Intent.getDefaultInstance() : Registrations.intentFor(sensor.sensor()))
                    .build();
        }
    }

    Resolver(DirectoryCalls directory, ShardCalls shards, Handover handover, MetadataCache metadata) {
        this.directory = directory;
        this.shards = shards;
        this.handover = handover;
        this.unfinished = new UnfinishedWrites(directory, shards, handover, metadata);
    }

    CompletableFuture<List<Found>> resolve(List<String> ids, boolean withModels, RetryDeadline deadline) {
        return resolve(ids, withModels, rows -> handover.finish(rows, deadline).thenApply(_ -> Map.of()), deadline);
    }

    /** The registered ones among {@code ids}. It works even where nothing can be written: see {@link UnfinishedWrites}. */
    CompletableFuture<List<Registered>> list(List<String> ids, boolean withModels, RetryDeadline deadline) {
        return resolve(ids, withModels, rows -> unfinished.finishOrRead(rows, withModels, deadline), deadline)
                .thenApply(Resolver::sensorsOf);
    }

    static List<Registered> sensorsOf(List<Found> found) {
        return found.stream().map(Found::sensor).filter(Objects::nonNull).toList();
    }

    /** {@code settle} finishes the rows' intents, and gives what is to count for any that it leaves. */
    private CompletableFuture<List<Found>> resolve(
            List<String> ids,
            boolean withModels,
            Function<List<Row>, CompletableFuture<Map<String, Found>>> settle,
            RetryDeadline deadline) {
        Map<String, Found> doubted = new HashMap<>();
        return deadline.untilAll(
                ids,
                "the sensor keeps changing, or recovery is unfinished",
                open -> directory
                        .rows(open, deadline)
                        .thenCompose(rows -> settle.apply(rows)
                                .thenCompose(left -> shards.details(
                                                rows.stream()
                                                        .filter(Resolver::isAtHome)
                                                        .toList(),
                                                withModels,
                                                deadline)
                                        .thenApply(details -> compare(rows, details.iterator(), left, doubted)))));
    }

    private static List<Optional<Found>> compare(
            List<Row> rows, Iterator<SensorDetail> details, Map<String, Found> left, Map<String, Found> doubted) {
        List<Optional<Found>> results = new ArrayList<>(rows.size());
        for (Row row : rows) {
            if (!isAtHome(row)) {
                results.add(
                        row.hasIntent()
                                ? Optional.ofNullable(left.get(row.getId()))
                                : Optional.of(new Found(row, null, row.getTombstone())));
                continue;
            }
            SensorDetail detail = details.next();
            Found found = Found.at(row, detail);
            long version = detail.getRegistration().getVersion();
            if (version == row.getEpoch()) {
                results.add(Optional.of(found));
            } else {
                Found earlier = version < row.getEpoch() ? doubted.put(row.getId(), found) : null;
                results.add(Optional.ofNullable(earlier)
                        .filter(before -> before.row().equals(row)));
            }
        }
        return results;
    }

    private static boolean isAtHome(Row row) {
        return row.hasHome() && !row.hasIntent();
    }
}
