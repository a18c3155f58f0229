package org.harbinger.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.harbinger.api.Gateway;
import org.harbinger.api.Kind;
import org.harbinger.client.Operator;
import org.harbinger.transfer.Pages;
import org.harbinger.wire.Json;
import org.harbinger.wire.Model;
import org.harbinger.wire.RestoreBasis;
import org.harbinger.wire.SensorState;
import org.harbinger.wire.Url;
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
        return save(operator, file, UnaryOperator.identity());
    }

    /** The same, for a caller that knows the origin better than the servers do. */
    static long save(Operator operator, Path file, UnaryOperator<BackupFile.Origin> correction) {
        Wholeness whole = Wholeness.require(operator);
        String mark = operator.call("POST", "/v1/backups", null)
                .join()
                .path("backup_mark")
                .asString();
        BackupFile.Catalog catalog = catalogOf(operator);
        RestoreBasis basis = whole.basis();
        Long lastTicket = Wholeness.basisOf(operator).lastTicket();
        SecretHashes secrets = SecretHashes.of(operator);
        BackupFile.Origin origin = new BackupFile.Origin(
                basis.cluster(),
                basis.kindsWithMaxAge(),
                mark,
                basis.credentials(),
                basis.generation(),
                secrets.tokenHash(),
                secrets.endedHashes(),
                null,
                lastTicket == null ? null : new BackupFile.Moment(basis.epoch(), lastTicket),
                basis.loadedBackups() == null ? null : RemovedCaps.of(operator));
        Pages<BackupFile.Lines> pages = new Pages<>(Pages.Fetch.from(operator, "&models=true"), sensors -> {
            requireCovered(operator, catalog, sensors);
            return BackupFile.Lines.of(sensors);
        });
        try {
            return BackupFile.write(
                    file, new BackupFile.Head(catalog, correction.apply(origin)), pages, whole::requireStill);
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
                        .map(kind -> Json.MAPPER.treeToValue(
                                operator.call(
                                                "GET",
                                                "/v1/kinds/" + Url.encode(kind.name()) + "/model?learnt=true",
                                                null)
                                        .join(),
                                Model.class))
                        .filter(model -> model.model().length > 0)
                        .toList(),
                operator.gateways().join(),
                keysOf(operator));
    }

    static List<BackupFile.Key> keysOf(Operator operator) {
        return SecretHashes.of(operator).keys();
    }

    /** Refuses to write a backup that lacks a kind, or a gateway that the cluster has. */
    private static void requireCovered(Operator operator, BackupFile.Catalog catalog, List<SensorState> sensors) {
        Set<String> kinds = catalog.kinds().stream().map(Kind::name).collect(Collectors.toSet());
        Set<String> gateways =
                catalog.gateways().stream().map(Gateway::id).collect(Collectors.toCollection(HashSet::new));
        for (SensorState state : sensors) {
            String gateway = state.sensor().gateway();
            boolean addedSince = gateways.add(gateway)
                    && operator.gateways().join().stream()
                            .anyMatch(now -> now.id().equals(gateway));
            if (!kinds.contains(state.sensor().kind()) || addedSince) {
                throw new IllegalArgumentException(
                        "the kind or gateway of sensor " + state.sensor().id()
                                + " was added or removed during the backup; nothing was saved, so run it again");
            }
        }
    }
}
