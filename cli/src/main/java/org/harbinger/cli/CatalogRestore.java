package org.harbinger.cli;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.harbinger.api.Gateway;
import org.harbinger.api.Kind;
import org.harbinger.api.Refusal;
import org.harbinger.cli.BackupFile.Catalog;
import org.harbinger.client.Operator;
import org.harbinger.index.directory.SavedKindModels;
import org.harbinger.index.map.Settings;
import org.harbinger.wire.Json;
import org.harbinger.wire.Model;
import org.harbinger.wire.RestoreBasis;
import org.harbinger.wire.Url;
import tools.jackson.databind.JsonNode;

/**
 * Restores everything but the sensors, and says what it left out. It undoes nothing that the operator did here: a cluster
 * keeps its keys, settings and kinds against its own backup, and takes another's only where it has made no choice.
 */
final class CatalogRestore {
    private static final int MOST_NAMED = 10;

    private final Operator operator;
    private final BackupFile.Head head;
    private final Catalog saved;
    private final Catalog present;
    private final RestoreBasis basis;
    private final boolean keepsChoices;
    private final List<String> notes = new ArrayList<>();

    CatalogRestore(Operator operator, BackupFile.Head head, RestoreBasis basis) {
        this.operator = operator;
        this.head = head;
        this.saved = head.catalog();
        this.present = BackupCommand.catalogOf(operator);
        this.basis = basis;
        // A cluster that 0.1.0 created has no id, and neither have its backups. One in use keeps its choices against
        // those.
        this.keepsChoices = basis.cluster().equals(head.origin().cluster()) && (isOwn() || hasSensors());
    }

    /** Whether the backup is known to be of this very cluster. */
    boolean isOwn() {
        return !basis.cluster().isEmpty()
                && basis.cluster().equals(head.origin().cluster());
    }

    /**
     * Gives lines for the operator.
     *
     * @param used the gateways that the backup's sensors are behind
     */
    List<String> run(Set<String> used, boolean oldClusterStopped) {
        restoreSettings();
        restoreKeys();
        restoreKinds();
        restoreGateways(oldClusterStopped);
        addPlaceholders(used);
        return notes;
    }

    private void restoreSettings() {
        JsonNode defaults = Json.MAPPER.valueToTree(Settings.DEFAULT);
        Map<String, Number> taken = new TreeMap<>();
        List<String> kept = new ArrayList<>();
        saved.settings().forEach((name, value) -> {
            double here = present.settings().getOrDefault(name, value).doubleValue();
            if (here == value.doubleValue()) {
                return;
            }
            if (!keepsChoices && here == defaults.path(name).asDouble()) {
                taken.put(name, value);
            } else {
                kept.add(name);
            }
        });
        if (!taken.isEmpty()) {
            operator.changeSettings(taken).join();
        }
        note("Restored the settings", List.copyOf(taken.keySet()));
        note("Kept this cluster's own value of the settings", kept);
    }

    private void restoreKeys() {
        Predicate<BackupFile.Key> revoked = key -> isOwn()
                || basis.revokedKeys().contains(key.name())
                || basis.revokedKeys().contains(key.secretHash());
        List<BackupFile.Key> lacking = lacking(saved.keys(), present.keys(), BackupFile.Key::name);
        List<BackupFile.Key> taken = lacking.stream().filter(revoked.negate()).toList();
        taken.forEach(key -> operator.call(
                        "PUT",
                        "/v1/keys/" + Url.encode(key.name()),
                        Map.of("queries_per_s", key.queriesPerSecond(), "secret_hash", key.secretHash()))
                .join());
        note("Restored the keys", taken.stream().map(BackupFile.Key::name).toList());
        note(
                "Left out the keys that were revoked here",
                lacking.stream().filter(revoked).map(BackupFile.Key::name).toList());
    }

    private void restoreKinds() {
        Map<String, Kind> here = present.kinds().stream()
                .map(kind -> basis.kindsWithMaxAge().contains(kind.name()) ? kind : kind.withMaxAgeSeconds(null))
                .collect(Collectors.toMap(Kind::name, Function.identity()));
        List<String> kept = new ArrayList<>();
        List<String> ofOtherFamily = new ArrayList<>();
        for (Kind shown : saved.kinds()) {
            Kind kind = hasOwnMaxAge(shown) ? shown : shown.withMaxAgeSeconds(null);
            Kind old = here.get(kind.name());
            if (kind.equals(old)) {
                continue;
            }
            if (old == null || (!keepsChoices && Kind.BUILT_IN.contains(old) && makeWay(old, kind))) {
                operator.putKind(kind).join();
            } else {
                (old.family() == kind.family() ? kept : ofOtherFamily).add(kind.name());
            }
        }
        note("Kept this cluster's own definition of the kinds", kept);
        note("Left out the models and readings of the kinds that have another family here", ofOtherFamily);
        Map<String, byte[]> own = present.kindModels().stream().collect(Collectors.toMap(Model::id, Model::model));
        saved.kindModels().stream()
                .filter(model ->
                        SavedKindModels.isWorthRestoring(model.model(), own.getOrDefault(model.id(), new byte[0])))
                .filter(model -> !ofOtherFamily.contains(model.id()))
                .forEach(model ->
                        operator.putKindModel(model.id(), model.model()).join());
    }

    /** A family is fixed, so a kind with another must be deleted first. False if it has sensors or a model. */
    private boolean makeWay(Kind old, Kind kind) {
        if (old.family() == kind.family()) {
            return true;
        }
        if (present.kindModels().stream().anyMatch(model -> model.id().equals(old.name()))) {
            return false;
        }
        try {
            operator.deleteKind(old.name()).join();
            return true;
        } catch (CompletionException failure) {
            if (failure.getCause() instanceof Refusal refusal && refusal.code() == Refusal.Code.CONFLICT) {
                return false;
            }
            throw failure;
        }
    }

    /** A backup shows the age in force. An older one does not say whether that was only the default. */
    private boolean hasOwnMaxAge(Kind kind) {
        List<String> named = head.origin().kindsWithMaxAge();
        double pollSeconds = saved.settings()
                .getOrDefault("quality_poll_s", Kind.FASTEST_POLL_SECONDS)
                .doubleValue();
        return named != null
                ? named.contains(kind.name())
                : kind.maxAgeSecondsAt(pollSeconds)
                        != kind.withMaxAgeSeconds(null).maxAgeSecondsAt(pollSeconds);
    }

    /** The cluster adds them paused. They run only where no other cluster can be reading the same sensors. */
    private void restoreGateways(boolean oldClusterStopped) {
        List<Gateway> added = lacking(saved.gateways(), present.gateways(), Gateway::id);
        put(added);
        if (oldClusterStopped && !isOwn()) {
            return;
        }
        Set<String> ran = running();
        if (isOwn()) {
            put(added);
        } else if (!hasSensors()) {
            setPaused(ran, true);
        }
        List<String> paused = operator.gateways().join().stream()
                .filter(gateway -> gateway.paused() && ran.contains(gateway.id()))
                .map(Gateway::id)
                .toList();
        note("No sensor is read behind these gateways, which are paused", paused);
        if (!paused.isEmpty() && !isOwn()) {
            notes.add(
                    "Two clusters must not read the same sensors. Once the one that was backed up has stopped for good,"
                            + " run this again with --old-cluster-stopped.");
        }
    }

    /** Resumes the gateways that ran in another cluster's backup. Every budget must have been counted as spent first. */
    void takeOver() {
        if (!isOwn()) {
            setPaused(running(), false);
        }
    }

    private Set<String> running() {
        return saved.gateways().stream()
                .filter(gateway -> !gateway.paused())
                .map(Gateway::id)
                .collect(Collectors.toSet());
    }

    /** An older release could remove a gateway as its first sensor was registered. */
    private void addPlaceholders(Set<String> used) {
        Set<String> known = operator.gateways().join().stream().map(Gateway::id).collect(Collectors.toSet());
        List<String> unknown =
                used.stream().filter(id -> !known.contains(id)).sorted().toList();
        put(unknown.stream()
                .map(id -> new Gateway(id, "unknown.invalid:1", 1, true))
                .toList());
        note("The backup has sensors behind gateways that it lacks. Give an address to, and resume", unknown);
    }

    private boolean hasSensors() {
        return operator.status().join().path("sensors").asLong() > 0;
    }

    private void setPaused(Set<String> ids, boolean paused) {
        put(operator.gateways().join().stream()
                .filter(one -> ids.contains(one.id()) && one.paused() != paused)
                .map(one -> new Gateway(one.id(), one.address(), one.readsPerSecond(), paused))
                .toList());
    }

    private void put(List<Gateway> gateways) {
        if (!gateways.isEmpty()) {
            operator.putGateways(gateways).join();
        }
    }

    private void note(String what, List<String> names) {
        if (!names.isEmpty()) {
            String more = names.size() > MOST_NAMED ? " and " + (names.size() - MOST_NAMED) + " more." : ".";
            notes.add(names.stream().limit(MOST_NAMED).collect(Collectors.joining(", ", what + ": ", more)));
        }
    }

    private static <T> List<T> lacking(List<T> saved, List<T> present, Function<T, String> nameOf) {
        Set<String> names = present.stream().map(nameOf).collect(Collectors.toSet());
        return saved.stream()
                .filter(item -> !names.contains(nameOf.apply(item)))
                .toList();
    }
}
