package org.harbinger.index.directory;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.harbinger.api.Kind;
import org.harbinger.api.Refusal;
import org.harbinger.core.forecast.Forecaster;
import org.harbinger.index.calls.RetryDeadline;
import org.harbinger.index.directory.BulkRows.Outcome;
import org.harbinger.index.directory.Registry.Change;
import org.harbinger.index.directory.Registry.Registered;
import org.harbinger.index.directory.Registry.Saved;
import org.harbinger.index.directory.Resolver.Found;
import org.harbinger.index.directory.wire.Home;
import org.harbinger.index.metadata.ClosedParts;
import org.harbinger.index.metadata.Entries;
import org.harbinger.index.metadata.MetadataWriter;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.shard.wire.Applied;
import org.harbinger.index.shard.wire.Command;
import org.harbinger.index.shard.wire.ModelUpload;
import org.harbinger.index.shard.wire.RowResult;
import org.harbinger.index.shard.wire.RowStatus;
import org.harbinger.index.shard.wire.UploadKindModel;
import org.harbinger.index.shard.wire.UploadModels;
import org.harbinger.index.shard.wire.Uploader;

/**
 * Uploads models. They need no intent, since they go to one shard, and one that has frozen the sensor turns them away.
 * Each is first stamped on the sensor's row like any write, and carries a version, so a late copy cannot replace a newer
 * model.
 */
final class ModelWriter {
    private static final String UNSETTLED = "the sensor is changing, or its shard is being split";

    private final Resolver resolver;
    private final SensorWriter sensors;
    private final ShardCalls shards;
    private final MetadataWriter writer;
    private final Executor background;

    private record Addressed(Home home, ModelUpload upload) {}

    ModelWriter(
            Resolver resolver, SensorWriter sensors, ShardCalls shards, MetadataWriter writer, Executor background) {
        this.background = background;
        this.resolver = resolver;
        this.sensors = sensors;
        this.shards = shards;
        this.writer = writer;
    }

    CompletableFuture<List<Outcome>> put(List<Registry.ModelUpload> uploads, RetryDeadline deadline) {
        writer.tickets().prepare(deadline);
        Set<String> sent = new HashSet<>();
        return deadline.untilAll(
                uploads,
                UNSETTLED,
                open -> resolver.resolve(
                                open.stream().map(Registry.ModelUpload::id).toList(), false, deadline)
                        .thenCompose(found -> writer.metadata()
                                .refresh()
                                .thenComposeAsync(_ -> tryAll(open, found, sent, deadline), background)));
    }

    /** {@code sent} collects the ids whose uploads have left for their shards. */
    private CompletableFuture<List<Optional<Outcome>>> tryAll(
            List<Registry.ModelUpload> uploads, List<Found> found, Set<String> sent, RetryDeadline deadline) {
        List<Optional<Refusal>> refusals = IntStream.range(0, uploads.size())
                .mapToObj(i -> refusalOf(uploads.get(i), found.get(i)))
                .toList();
        List<Found> sound = IntStream.range(0, found.size())
                .filter(i -> refusals.get(i).isEmpty())
                .mapToObj(found::get)
                .toList();
        return sensors.stamp(sound, deadline).thenCompose(stamps -> {
            List<Optional<Outcome>> stamped = stamped(found, refusals.iterator(), stamps.iterator(), sent);
            List<Addressed> addressed = address(uploads, found, stamped);
            Command.Builder signed = signedFor(deadline);
            addressed.forEach(row -> sent.add(row.upload.getId()));
            return shards.tryWrite(
                            addressed, Addressed::home, batch -> signed.clone().setUploadModels(rowsOf(batch)))
                    .thenApply(results -> outcomes(stamped, results.iterator()));
        });
    }

    /** An upload is judged before it is stamped, since a refused one must overtake no other write. */
    private Optional<Refusal> refusalOf(Registry.ModelUpload upload, Found found) {
        Topology topology = writer.metadata().topology();
        if (found.sensor() == null) {
            return Optional.of(new MissingSensors(topology).absenceOf(found.row()));
        }
        return refusalBy(() -> Forecaster.validateModel(
                topology.requireKind(found.row().getHome().getKind()),
                upload.model().toByteArray()));
    }

    private static Optional<Refusal> refusalBy(Runnable validation) {
        try {
            validation.run();
            return Optional.empty();
        } catch (Refusal | IllegalArgumentException problem) {
            return Optional.of(new Refusal(Refusal.Code.INVALID, "model", String.valueOf(problem.getMessage())));
        }
    }

    /** What became of each stamp, with its refusal for an upload that got none. */
    private static List<Optional<Outcome>> stamped(
            List<Found> found,
            Iterator<Optional<Refusal>> refusals,
            Iterator<Optional<Outcome>> stamps,
            Set<String> sent) {
        List<Optional<Outcome>> stamped = new ArrayList<>();
        for (Found one : found) {
            String id = one.row().getId();
            Optional<Outcome> outcome = refusals.next().map(Outcome::of).or(stamps::next);
            Refusal refusal = outcome.map(Outcome::refusal).orElse(null);
            if (refusal != null && sent.contains(id)) {
                throw refusal.inDoubt();
            }
            stamped.add(outcome);
        }
        return stamped;
    }

    private static boolean isStamped(Optional<Outcome> stamp) {
        return stamp.map(Outcome::saved).isPresent();
    }

    /**
     * The upload's version is one above that of the metadata on which its write was conditional. The next upload must see
     * that write, so it gets a higher one.
     */
    CompletableFuture<Void> putShared(String kind, ByteString model, RetryDeadline deadline) {
        AtomicReference<Topology> basis = new AtomicReference<>();
        return writer.edit(deadline, MetadataWriter.kind(kind), seen -> {
                    if (new ClosedParts(seen).includesSomeOf(kind)) {
                        throw RetryDeadline.notYet(ClosedRows.RECOVERING);
                    }
                    Kind known = seen.requireKind(kind);
                    if (seen.cluster().containsClosedKinds(kind)) {
                        throw SensorWriter.beingDeleted("kind", kind);
                    }
                    refusalBy(() -> Forecaster.validateKindModel(known, model.toByteArray()))
                            .ifPresent(refusal -> {
                                throw refusal;
                            });
                    basis.set(seen);
                    return List.of(Entries.of(known));
                })
                .thenCompose(_ -> shards.submitToAll(
                        kind,
                        group -> submitShared(group, kind, model, Objects.requireNonNull(basis.get()), deadline),
                        deadline))
                .thenAccept(replies -> replies.stream()
                        .flatMap(reply -> reply.getRowsList().stream())
                        .filter(row -> row.getStatus() == RowStatus.ROW_STATUS_INVALID)
                        .forEach(row -> {
                            throw invalid(row);
                        }));
    }

    /** A kind keeps its first shard for life, so another one means that the kind was deleted and put again. */
    private CompletableFuture<Applied> submitShared(
            long group, String kind, ByteString model, Topology basis, RetryDeadline deadline) {
        if (writer.metadata().topology().group(basis.shardAt(kind, 0).group()) == null) {
            throw new Refusal(Refusal.Code.UNAVAILABLE, "kind " + kind + " was deleted meanwhile");
        }
        UploadKindModel.Builder upload =
                UploadKindModel.newBuilder().setModel(model).setVersion(basis.version() + 1);
        return shards.submit(group, signedFor(deadline).setUploadKindModel(upload));
    }

    /** Judges the request's token, and begins a command that names it, for the shard's leader to judge too. */
    private Command.Builder signedFor(RetryDeadline deadline) {
        Topology topology = writer.metadata().topology();
        Uploader.Builder uploader = Uploader.newBuilder().setJudgedByVersion(topology.version());
        deadline.arrival().requireSecret(topology.operatorTokenHash()).ifPresent(uploader::setTokenHash);
        return Command.newBuilder().setUploader(uploader);
    }

    private static List<Addressed> address(
            List<Registry.ModelUpload> uploads, List<Found> found, List<Optional<Outcome>> stamped) {
        List<Addressed> addressed = new ArrayList<>();
        for (int i = 0; i < uploads.size(); i++) {
            Registered sensor = found.get(i).sensor();
            Home home = found.get(i).row().getHome();
            if (sensor != null && isStamped(stamped.get(i))) {
                addressed.add(new Addressed(
                        home,
                        ModelUpload.newBuilder()
                                .setId(uploads.get(i).id())
                                .setCell(home.getCell())
                                .setModel(uploads.get(i).model())
                                .setOrder(uploads.get(i).order())
                                .setVersion(Math.toIntExact(sensor.modelVersion() + 1))
                                .setSensorVersion(sensor.version())
                                .build()));
            }
        }
        return addressed;
    }

    private static UploadModels.Builder rowsOf(List<Addressed> batch) {
        UploadModels.Builder models = UploadModels.newBuilder().setSparesUndated(true);
        batch.forEach(row -> models.addRows(row.upload()));
        return models;
    }

    private static List<Optional<Outcome>> outcomes(
            List<Optional<Outcome>> stamped, Iterator<Optional<RowResult>> results) {
        List<Optional<Outcome>> outcomes = new ArrayList<>();
        for (Optional<Outcome> stamp : stamped) {
            outcomes.add(isStamped(stamp) ? results.next().flatMap(ModelWriter::outcome) : stamp);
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
