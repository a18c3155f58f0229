package org.harbinger.index.directory;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.harbinger.index.calls.RetryDeadline;
import org.harbinger.index.directory.Registry.Registered;
import org.harbinger.index.directory.wire.Intent;
import org.harbinger.index.directory.wire.Row;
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

    /** A row without an intent, its sensor if it is registered, and the ledger of that or of its tombstone. */
    record Found(Row row, @Nullable Registered sensor, Carried carried) {
        /** The row with an intent that changes nothing but the version. No other write can then take that version. */
        Row rewritten() {
            return row.toBuilder()
                    .setKeepsLastWrite(true)
                    .setIntent(sensor == null ? Intent.getDefaultInstance() : Registrations.intentFor(sensor.sensor()))
                    .build();
        }
    }

    Resolver(DirectoryCalls directory, ShardCalls shards, Handover handover) {
        this.directory = directory;
        this.shards = shards;
        this.handover = handover;
    }

    CompletableFuture<List<Found>> resolve(List<String> ids, boolean withModels, RetryDeadline deadline) {
        Map<String, Found> doubted = new HashMap<>();
        return deadline.untilAll(
                ids,
                "the sensor keeps changing, or recovery is unfinished",
                open -> directory
                        .rows(open, deadline)
                        .thenCompose(rows -> handover.finish(rows, deadline)
                                .thenCompose(_ -> shards.details(
                                        rows.stream().filter(Resolver::isAtHome).toList(), withModels, deadline))
                                .thenApply(details -> compare(rows, details.iterator(), doubted))));
    }

    private static List<Optional<Found>> compare(
            List<Row> rows, Iterator<SensorDetail> details, Map<String, Found> doubted) {
        List<Optional<Found>> results = new ArrayList<>(rows.size());
        for (Row row : rows) {
            if (!isAtHome(row)) {
                results.add(row.hasIntent() ? Optional.empty() : Optional.of(new Found(row, null, row.getTombstone())));
                continue;
            }
            SensorDetail detail = details.next();
            Found found = new Found(
                    row,
                    detail.hasRegistration()
                            ? Registrations.registered(row.getHome().getKind(), detail)
                            : null,
                    detail.getRegistration().getCarried());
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
