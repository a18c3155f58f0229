package org.harbinger.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.harbinger.api.Gateway;
import org.harbinger.api.Kind;
import org.harbinger.api.Refusal;
import org.harbinger.cli.BackupFile.Catalog;
import org.harbinger.client.Operator;
import org.harbinger.transfer.Arrivals;
import org.harbinger.transfer.Pipeline;
import org.harbinger.transfer.RemoteRegistry;
import org.harbinger.wire.BulkReport;
import org.harbinger.wire.Model;
import org.harbinger.wire.SensorState;
import org.harbinger.wire.Url;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "restore",
        description = "Adds whatever a backup has and the cluster lacks, and replaces nothing. Stop the old cluster"
                + " first. No answer is complete until it has finished. It is safe to run again.",
        footer = "  harbinger restore monday.jsonl.gz")
final class RestoreCommand implements Runnable {
    private static final String CURRENT = "/v1/restores/current";

    @Mixin
    ClusterOptions cluster = new ClusterOptions();

    @Parameters(paramLabel = "FILE", arity = "0..1", description = "A file that `backup` wrote.")
    @Nullable
    Path file;

    @Option(
            names = "--abandon",
            description = "Give up on an unfinished restore, and go on with the sensors that it added.")
    boolean abandon;

    @Override
    public void run() {
        Refusal.require(abandon == (file == null), "FILE", "or --abandon is needed, and not both");
        if (abandon) {
            System.out.println(
                    cluster.asOperator(operator -> mark(operator, "DELETE"))
                            ? "The restore is abandoned. Answers no longer say that sensors are missing."
                            : "No restore was under way.");
            return;
        }
        long added = cluster.asOperator(operator -> restore(operator, Objects.requireNonNull(file)));
        System.out.println("Restored " + added + " sensors that the cluster lacked.");
    }

    /** Gives the number of sensors added. The file is read through once first, so a damaged one changes nothing. */
    static long restore(Operator operator, Path file) {
        boolean resumed = mark(operator, "PUT");
        AtomicLong highestSeq = new AtomicLong();
        Arrivals arrivals = new Arrivals();
        Catalog saved;
        try (Pipeline pipeline = new Pipeline()) {
            saved = BackupFile.read(
                    file,
                    batch -> pipeline.submit(batch::parse, states -> {
                        for (SensorState state : states) {
                            arrivals.add(
                                    state.sensor().kind(),
                                    state.sensor().lat(),
                                    state.sensor().lon());
                            highestSeq.accumulateAndGet(
                                    state.reading() == null
                                            ? 0
                                            : state.reading().seq(),
                                    Math::max);
                        }
                    }));
            pipeline.finish();
        } catch (IOException | CompletionException e) {
            if (!resumed) {
                mark(operator, "DELETE");
            }
            throw new IllegalArgumentException(
                    e instanceof IOException ? e.getMessage() : file + " is not a backup", e);
        }
        restoreCatalog(operator, saved);
        operator.call("POST", "/v1/restores", Map.of("highest_seq", highestSeq.get()))
                .join();
        arrivals.announce(new RemoteRegistry(operator));
        long added = restoreSensors(operator, file);
        mark(operator, "DELETE");
        return added;
    }

    /** Says whether a restore was under way before. */
    private static boolean mark(Operator operator, String method) {
        return operator.call(method, CURRENT, null).join().path("existed").asBoolean();
    }

    private static void restoreCatalog(Operator operator, Catalog saved) {
        Catalog present = BackupCommand.catalogOf(operator);
        // A cluster with sensors is in use. It keeps its settings and kinds, and a key that it lacks has been revoked.
        boolean unused = operator.status().join().path("sensors").asLong() == 0;
        if (unused) {
            operator.changeSettings(saved.settings()).join();
            for (BackupFile.Key key : lacking(saved.keys(), present.keys(), BackupFile.Key::name)) {
                operator.call(
                                "PUT",
                                "/v1/keys/" + Url.encode(key.name()),
                                Map.of("queries_per_s", key.queriesPerSecond(), "secret_hash", key.secretHash()))
                        .join();
            }
        }
        (unused ? saved.kinds() : lacking(saved.kinds(), present.kinds(), Kind::name))
                .forEach(kind -> operator.putKind(asPut(kind, saved)).join());
        lacking(saved.kindModels(), present.kindModels(), Model::id)
                .forEach(model ->
                        operator.putKindModel(model.id(), model.model()).join());
        List<Gateway> gateways = lacking(saved.gateways(), present.gateways(), Gateway::id);
        if (!gateways.isEmpty()) {
            operator.putGateways(gateways).join();
        }
    }

    /** A backup shows the age in force. One that was only the default must go on following the settings. */
    private static Kind asPut(Kind kind, Catalog saved) {
        Kind usual = kind.withMaxAgeSeconds(null);
        double pollSeconds = saved.settings()
                .getOrDefault("quality_poll_s", Kind.FASTEST_POLL_SECONDS)
                .doubleValue();
        return kind.maxAgeSecondsAt(pollSeconds) == usual.maxAgeSecondsAt(pollSeconds) ? usual : kind;
    }

    private static long restoreSensors(Operator operator, Path file) {
        AtomicLong added = new AtomicLong();
        try (Pipeline pipeline = new Pipeline()) {
            BackupFile.read(
                    file,
                    batch -> pipeline.submit(
                            () -> operator.restoreSensors(batch.json()).join(), report -> {
                                requireAllSaved(report);
                                added.addAndGet(report.created());
                            }));
            pipeline.finish();
        } catch (IOException e) {
            throw new UncheckedIOException(e.getMessage(), e);
        }
        return added.get();
    }

    private static void requireAllSaved(BulkReport report) {
        if (!report.refused().isEmpty()) {
            BulkReport.RefusedLine first = report.refused().getFirst();
            throw new IllegalArgumentException("the restore stopped at sensor " + first.id() + ": " + first.detail());
        }
    }

    private static <T> List<T> lacking(List<T> saved, List<T> present, Function<T, String> nameOf) {
        Set<String> names = present.stream().map(nameOf).collect(Collectors.toSet());
        return saved.stream()
                .filter(item -> !names.contains(nameOf.apply(item)))
                .toList();
    }
}
