package org.harbinger.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.harbinger.api.Gateway;
import org.harbinger.api.Kind;
import org.harbinger.api.Sensor;
import org.harbinger.cli.BackupFile.Catalog;
import org.harbinger.client.Operator;
import org.harbinger.transfer.Pipeline;
import org.harbinger.wire.BulkReport;
import org.harbinger.wire.Model;
import org.harbinger.wire.SensorState;
import org.harbinger.wire.Url;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "restore",
        description = "Adds whatever a backup has and the cluster lacks, and replaces nothing. Stop the old cluster"
                + " first. Budgets count as spent, and sequence numbers jump ahead. It is safe to run again.",
        footer = "  harbinger restore monday.jsonl.gz")
final class RestoreCommand implements Runnable {
    @Mixin
    ClusterOptions cluster = new ClusterOptions();

    @Parameters(paramLabel = "FILE", description = "A file that `backup` wrote.")
    @Nullable
    Path file;

    @Override
    public void run() {
        long added = cluster.asOperator(operator -> restore(operator, Objects.requireNonNull(file)));
        System.out.println("Restored " + added + " sensors that the cluster lacked.");
    }

    /** Gives the number of sensors added. The file is read through once first, so a damaged one changes nothing. */
    static long restore(Operator operator, Path file) {
        AtomicLong highestSeq = new AtomicLong();
        AtomicLong added = new AtomicLong();
        try {
            Catalog saved = BackupFile.read(
                    file,
                    batch -> batch.stream()
                            .map(SensorState::reading)
                            .filter(Objects::nonNull)
                            .forEach(reading -> highestSeq.accumulateAndGet(reading.seq(), Math::max)));
            operator.call("POST", "/v1/restores", Map.of("highest_seq", highestSeq.get()))
                    .join();
            restoreCatalog(operator, saved);
            try (Pipeline pipeline = new Pipeline()) {
                BackupFile.read(
                        file, batch -> pipeline.submit(() -> restoreSensors(operator, batch), added::addAndGet));
                pipeline.finish();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e.getMessage(), e);
        }
        return added.get();
    }

    private static void restoreCatalog(Operator operator, Catalog saved) {
        Catalog present = BackupCommand.catalogOf(operator);
        // A cluster with sensors is in use. It keeps its settings, and a key that it lacks has been revoked.
        if (operator.status().join().path("sensors").asLong() == 0) {
            operator.changeSettings(saved.settings()).join();
            for (BackupFile.Key key : lacking(saved.keys(), present.keys(), BackupFile.Key::name)) {
                operator.call(
                                "PUT",
                                "/v1/keys/" + Url.encode(key.name()),
                                Map.of("queries_per_s", key.queriesPerSecond(), "secret_hash", key.secretHash()))
                        .join();
            }
        }
        lacking(saved.kinds(), present.kinds(), Kind::name)
                .forEach(kind -> operator.putKind(kind).join());
        lacking(saved.kindModels(), present.kindModels(), Model::id)
                .forEach(model ->
                        operator.putKindModel(model.id(), model.model()).join());
        List<Gateway> gateways = lacking(saved.gateways(), present.gateways(), Gateway::id);
        if (!gateways.isEmpty()) {
            operator.putGateways(gateways).join();
        }
    }

    private static long restoreSensors(Operator operator, List<SensorState> batch) {
        Map<String, SensorState> present = new HashMap<>();
        operator.sensors(batch.stream().map(state -> state.sensor().id()).toList(), false)
                .join()
                .forEach(state -> present.put(state.sensor().id(), state));
        List<Sensor> sensors = new ArrayList<>();
        List<Model> models = new ArrayList<>();
        for (SensorState saved : batch) {
            SensorState now = present.get(saved.sensor().id());
            if (now == null) {
                sensors.add(saved.sensor());
            }
            if (saved.model() != null && (now == null || awaitsModel(now, saved))) {
                models.add(Model.of(saved.sensor().id(), saved.model()));
            }
        }
        if (!sensors.isEmpty()) {
            requireAllSaved(operator.putSensors(sensors, false).join());
        }
        if (!models.isEmpty()) {
            requireAllSaved(operator.putModels(models).join());
        }
        return sensors.size();
    }

    /** Whether an interrupted restore added the sensor, and stopped before its model. */
    private static boolean awaitsModel(SensorState now, SensorState saved) {
        return now.modelVersion() == 0 && now.reading() == null && now.sensor().equals(saved.sensor());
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
