package org.harbinger.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.harbinger.api.Gateway;
import org.harbinger.api.Kind;
import org.harbinger.client.Operator;
import org.harbinger.transfer.Pages;
import org.harbinger.wire.Json;
import org.harbinger.wire.Model;
import org.harbinger.wire.SensorState;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import tools.jackson.core.type.TypeReference;

@Command(
        name = "backup",
        description = "Saves a running cluster's sensors, models, kinds, gateways, keys and settings in one file.",
        footer = "  harbinger backup monday.jsonl.gz")
final class BackupCommand implements Runnable {
    @Mixin
    ClusterOptions cluster = new ClusterOptions();

    @Parameters(paramLabel = "FILE", description = "A new file.")
    @Nullable
    Path file;

    @Override
    public void run() {
        long sensors = cluster.asOperator(operator -> save(operator, Objects.requireNonNull(file)));
        System.out.println("Saved " + sensors + " sensors in " + file + ".");
    }

    /** Gives the number of sensors saved: all that stayed registered, each as it was at some moment of the call. */
    static long save(Operator operator, Path file) {
        BackupFile.Catalog catalog = catalogOf(operator);
        Pages<BackupFile.Lines> pages = new Pages<>(Pages.Fetch.from(operator, "&models=true"), sensors -> {
            requireCovered(catalog, sensors);
            return BackupFile.Lines.of(sensors);
        });
        try {
            return BackupFile.write(file, catalog, pages);
        } catch (IOException e) {
            throw new UncheckedIOException(e.getMessage(), e);
        }
    }

    static BackupFile.Catalog catalogOf(Operator operator) {
        List<Kind> kinds = operator.kinds().join();
        return new BackupFile.Catalog(
                BackupFile.FORMAT,
                Json.MAPPER.treeToValue(
                        operator.call("GET", "/v1/settings", null).join(), new TypeReference<Map<String, Number>>() {}),
                kinds,
                kinds.stream()
                        .map(kind -> Model.of(
                                kind.name(), operator.kindModel(kind.name()).join()))
                        .filter(model -> model.model().length > 0)
                        .toList(),
                operator.gateways().join(),
                Json.MAPPER.treeToValue(
                        operator.call("GET", "/v1/keys?hashes=true", null)
                                .join()
                                .path("keys"),
                        new TypeReference<List<BackupFile.Key>>() {}));
    }

    /** Refuses to write a backup that could not be restored. */
    private static void requireCovered(BackupFile.Catalog catalog, List<SensorState> sensors) {
        Set<String> kinds = catalog.kinds().stream().map(Kind::name).collect(Collectors.toSet());
        Set<String> gateways = catalog.gateways().stream().map(Gateway::id).collect(Collectors.toSet());
        for (SensorState state : sensors) {
            if (!kinds.contains(state.sensor().kind())
                    || !gateways.contains(state.sensor().gateway())) {
                throw new IllegalArgumentException(
                        "the kind or gateway of sensor " + state.sensor().id()
                                + " was added or removed during the backup; nothing was saved, so run it again");
            }
        }
    }
}
