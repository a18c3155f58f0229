package org.harbinger.index.directory;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.harbinger.api.Refusal;
import org.harbinger.index.calls.Patience;
import org.harbinger.index.directory.BulkRows.Outcome;
import org.harbinger.index.directory.Registry.Change;
import org.harbinger.index.directory.Registry.Registered;
import org.harbinger.index.directory.Registry.Saved;
import org.harbinger.index.directory.Resolver.Found;
import org.harbinger.index.directory.wire.Home;
import org.harbinger.index.map.Entries;
import org.harbinger.index.map.MapCache;
import org.harbinger.index.shard.wire.Command;
import org.harbinger.index.shard.wire.ModelUpload;
import org.harbinger.index.shard.wire.RowResult;
import org.harbinger.index.shard.wire.RowStatus;
import org.harbinger.index.shard.wire.UploadKindModel;
import org.harbinger.index.shard.wire.UploadModels;

/**
 * Uploads models. They need no intent, since they go to one shard, and one that has frozen the sensor turns them away.
 * Each upload carries a version, so a late copy cannot replace a newer model.
 */
final class ModelWriter {
    private final Resolver resolver;
    private final ShardCalls shards;
    private final MapCache map;

    private record Addressed(Home home, ModelUpload upload) {}

    ModelWriter(Resolver resolver, ShardCalls shards, MapCache map) {
        this.resolver = resolver;
        this.shards = shards;
        this.map = map;
    }

    CompletableFuture<List<Outcome>> put(List<Registry.ModelUpload> uploads, Patience patience) {
        return patience.untilAll(
                uploads,
                "the sensor is moving, or its shard is being split",
                open -> resolver.resolve(
                                open.stream().map(Registry.ModelUpload::id).toList(), false, patience)
                        .thenCompose(found -> {
                            patience.requireStillWanted();
                            return shards.tryWrite(address(open, found), Addressed::home, ModelWriter::command)
                                    .thenApply(results -> outcomes(found, results.iterator()));
                        }));
    }

    /** Rewriting the kind's entry in the map gives the upload a version above every earlier one's. */
    CompletableFuture<Void> putShared(String kind, ByteString model, Patience patience) {
        return map.edit(patience, seen -> List.of(Entries.of(seen.requireKind(kind))))
                .thenCompose(topology -> shards.submitToAll(
                        kind,
                        Command.newBuilder()
                                .setUploadKindModel(UploadKindModel.newBuilder()
                                        .setModel(model)
                                        .setVersion(topology.version())),
                        patience))
                .thenAccept(replies -> replies.stream()
                        .flatMap(reply -> reply.getRowsList().stream())
                        .filter(row -> row.getStatus() == RowStatus.ROW_STATUS_INVALID)
                        .forEach(row -> {
                            throw invalid(row);
                        }));
    }

    private static List<Addressed> address(List<Registry.ModelUpload> uploads, List<Found> found) {
        List<Addressed> addressed = new ArrayList<>();
        for (int i = 0; i < uploads.size(); i++) {
            Registered sensor = found.get(i).sensor();
            Home home = found.get(i).row().getHome();
            if (sensor != null) {
                addressed.add(new Addressed(
                        home,
                        ModelUpload.newBuilder()
                                .setId(uploads.get(i).id())
                                .setCell(home.getCell())
                                .setModel(uploads.get(i).model())
                                .setVersion(Math.toIntExact(sensor.modelVersion() + 1))
                                .build()));
            }
        }
        return addressed;
    }

    private static Command.Builder command(List<Addressed> batch) {
        UploadModels.Builder models = UploadModels.newBuilder();
        batch.forEach(row -> models.addRows(row.upload()));
        return Command.newBuilder().setUploadModels(models);
    }

    private static List<Optional<Outcome>> outcomes(List<Found> found, Iterator<Optional<RowResult>> results) {
        List<Optional<Outcome>> outcomes = new ArrayList<>();
        for (Found one : found) {
            outcomes.add(
                    one.sensor() == null
                            ? Optional.of(
                                    Outcome.of(Resolver.noSuchSensor(one.row().getId())))
                            : results.next().flatMap(ModelWriter::outcome));
        }
        return outcomes;
    }

    private static Optional<Outcome> outcome(RowResult result) {
        return switch (result.getStatus()) {
            case ROW_STATUS_OK ->
                Optional.of(Outcome.of(new Saved(
                        result.getModelVersion() == 1 ? Change.CREATED : Change.UPDATED, result.getModelVersion())));
            case ROW_STATUS_INVALID -> Optional.of(Outcome.of(invalid(result)));
            default -> Optional.empty();
        };
    }

    private static Refusal invalid(RowResult result) {
        return new Refusal(Refusal.Code.INVALID, "model", result.getProblem());
    }
}
