package org.harbinger.cli;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.harbinger.api.Gateway;
import org.harbinger.api.Kind;
import org.harbinger.api.Refusal;
import org.harbinger.cli.BackupFile.Catalog;
import org.harbinger.client.Operator;
import org.harbinger.index.directory.SavedKindModels;
import org.harbinger.index.metadata.Settings;
import org.harbinger.wire.Json;
import org.harbinger.wire.Model;
import org.harbinger.wire.RestoreBasis;
import org.harbinger.wire.Url;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.util.RawValue;

/**
 * Restores everything but the sensors, and says what it left out. It undoes nothing that the operator did here: a cluster
 * keeps its keys, settings and kinds against its own backup, and takes another's only where it has made no choice.
 */
final class CatalogRestore {
    private static final int MOST_NAMED = 10;
    private static final String PAUSED = "No sensor is read behind these gateways, which are paused";
    private static final String SILENT =
            "These gateways do not answer this cluster, so they are paused, and no sensor is read behind them";

    /** A server opens a connection to each, and waits only seconds for all the handshakes. */
    private static final int MOST_CALLED_AT_ONCE = 1_000;

    private final Operator operator;
    private final BackupFile.Head head;
    private final Catalog saved;
    private final RestoreBasis basis;
    private final boolean keepsChoices;
    private final Set<String> notes = new LinkedHashSet<>();
    private final List<String> restoredKinds = new ArrayList<>();

    CatalogRestore(Operator operator, BackupFile.Head head, RestoreBasis basis) {
        this.operator = operator;
        this.head = head;
        this.saved = head.catalog();
        this.basis = basis;
        // A cluster that 0.1.0 created has no id, and neither have its backups. One in use keeps its choices against
        // those.
        this.keepsChoices = basis.cluster().equals(head.origin().cluster()) && (isOwn() || hasSensors());
    }

    /** Whether the backup is known to be of this very cluster. */
    boolean isOwn() {
        return head.origin().is(basis);
    }

    /**
     * Gives lines for the operator. After a failure it can be run again.
     *
     * @param used the gateways that the backup's sensors are behind
     */
    List<String> run(Set<String> used, boolean oldClusterStopped) {
        Catalog present = BackupCommand.catalogOf(operator);
        restoreSettings(present);
        restoreKinds(present);
        restoreGateways(present, used, oldClusterStopped);
        addPlaceholders(used);
        return List.copyOf(notes);
    }

    private void restoreSettings(Catalog present) {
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

    /** Lines about the backup's keys that the cluster lacks. {@link #run} adds none: see {@link KeyRestore}. */
    List<String> aboutKeys() {
        List<BackupFile.Key> present = BackupCommand.keysOf(operator);
        if (!isOwn()) {
            return new KeyRestore(operator, saved.keys()).unconfirmed(present);
        }
        List<String> ended = lacking(saved.keys(), present, BackupFile.Key::secretHash).stream()
                .map(BackupFile.Key::name)
                .toList();
        return ended.isEmpty()
                ? List.of()
                : List.of(line("Left out the keys that were revoked or replaced here", ended));
    }

    private void restoreKinds(Catalog present) {
        Map<String, Kind> here = present.kinds().stream()
                .map(kind -> basis.kindsWithMaxAge().contains(kind.name()) ? kind : kind.withMaxAgeSeconds(null))
                .collect(Collectors.toMap(Kind::name, Function.identity()));
        List<String> kept = new ArrayList<>();
        List<String> ofOtherFamily = new ArrayList<>();
        Set<String> inOtherUnit = new HashSet<>();
        for (Kind shown : saved.kinds()) {
            Kind kind = hasOwnMaxAge(shown) ? shown : shown.withMaxAgeSeconds(null);
            Kind old = here.get(kind.name());
            if (kind.equals(old)) {
                continue;
            }
            boolean mayChange = old != null && !keepsChoices && Kind.BUILT_IN.contains(old);
            if (old == null || (mayChange && old.equals(kind.withMaxAgeSeconds(null)))) {
                operator.putKind(kind).join();
                restoredKinds.add(kind.name());
            } else if (mayChange && replace(kind, present)) {
                restoredKinds.add(kind.name());
            } else {
                (old.family() == kind.family() ? kept : ofOtherFamily).add(kind.name());
                if (!old.unit().equals(kind.unit())) {
                    inOtherUnit.add(kind.name());
                }
            }
        }
        note("Restored the kinds", restoredKinds);
        note("Kept this cluster's own definition of the kinds", kept);
        note("Left out the models and readings of the kinds that have another family here", ofOtherFamily);
        Map<String, byte[]> own = present.kindModels().stream().collect(Collectors.toMap(Model::id, Model::model));
        List<String> keptModels = new ArrayList<>();
        for (Model model : saved.kindModels()) {
            byte[] ownModel = own.getOrDefault(model.id(), new byte[0]);
            if (ofOtherFamily.contains(model.id())
                    || inOtherUnit.contains(model.id())
                    || model.model().length == 0
                    || Arrays.equals(model.model(), ownModel)) {
                continue;
            }
            if (SavedKindModels.isWorthRestoring(model.model(), ownModel)) {
                operator.putKindModel(model.id(), model.model()).join();
            } else {
                keptModels.add(model.id());
            }
        }
        note("Kept this cluster's own model of the kinds", keptModels);
    }

    /**
     * Another family, unit, range or fault code would change what the kind's values mean, so it must start afresh. False
     * if it has sensors or a model.
     */
    private boolean replace(Kind kind, Catalog present) {
        if (present.kindModels().stream().anyMatch(model -> model.id().equals(kind.name()))) {
            return false;
        }
        try {
            operator.call("PUT", "/v1/restores/current/kinds/" + Url.encode(kind.name()), kind)
                    .join();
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

    /** They run only where no other cluster can be reading the same sensors. */
    private void restoreGateways(Catalog present, Set<String> used, boolean oldClusterStopped) {
        restore(lacking(saved.gateways(), present.gateways(), Gateway::id), isOwn());
        if (oldClusterStopped && !isOwn()) {
            return;
        }
        Set<String> theirs = Stream.concat(
                        used.stream(), saved.gateways().stream().map(Gateway::id))
                .collect(Collectors.toSet());
        List<Gateway> shared = present.gateways().stream()
                .filter(here -> !isOwn() && theirs.contains(here.id()))
                .toList();
        restore(shared, false);
        List<String> paused = pausedThoughRan(shared);
        note(PAUSED, paused);
        if (!paused.isEmpty() && !isOwn()) {
            notes.add(
                    "Two clusters must not read the same sensors. Once the one that was backed up has stopped for good,"
                            + " run this again with --old-cluster-stopped.");
        }
    }

    /**
     * Resumes the gateways that ran in another cluster's backup, that a restore paused, and that answer this cluster. Gives lines for
     * the operator. Every budget must have been counted as spent first.
     */
    List<String> takeOver() {
        if (isOwn()) {
            return List.of();
        }
        List<String> silent = runIfTheyAnswer(saved.gateways());
        List<String> paused = lacking(pausedThoughRan(List.of()), silent, id -> id);
        List<String> lines = new ArrayList<>();
        if (!paused.isEmpty()) {
            lines.add(line(PAUSED, paused));
        }
        if (!silent.isEmpty()) {
            lines.add(line(SILENT, silent));
            lines.add(
                    "Restart each with this cluster's credentials. Then run this again, which also brings back any sensor that was"
                            + " removed meanwhile, or resume one with: harbinger gateways resume ID");
        }
        return lines;
    }

    /** Pauses the backup's gateways that run here and do not answer, and gives their ids. They may still serve the old cluster. */
    List<String> pauseSilent() {
        List<Gateway> paused =
                operator.gateways().join().stream().filter(Gateway::paused).toList();
        return isOwn() ? List.of() : runIfTheyAnswer(lacking(saved.gateways(), paused, Gateway::id));
    }

    private List<String> runIfTheyAnswer(List<Gateway> gateways) {
        return gateways.stream()
                .gather(Gatherers.windowFixed(MOST_CALLED_AT_ONCE))
                .flatMap(some -> restore(some, true).stream())
                .toList();
    }

    private List<String> pausedThoughRan(List<Gateway> hereBefore) {
        Set<String> ran = Stream.concat(saved.gateways().stream(), hereBefore.stream())
                .filter(gateway -> !gateway.paused())
                .map(Gateway::id)
                .collect(Collectors.toSet());
        return operator.gateways().join().stream()
                .filter(gateway -> gateway.paused() && ran.contains(gateway.id()))
                .map(Gateway::id)
                .toList();
    }

    /** Gives the ids of those that would run, if they answered this cluster. */
    private List<String> restore(List<Gateway> gateways, boolean mayRun) {
        if (gateways.isEmpty()) {
            return List.of();
        }
        RawValue lines = new RawValue(new String(Json.lines(gateways), StandardCharsets.UTF_8));
        return operator.call("POST", "/v1/restores/current/gateways?may_run=" + mayRun, lines)
                .join()
                .path("silent")
                .valueStream()
                .map(JsonNode::asString)
                .toList();
    }

    /** An older release could remove a gateway as its first sensor was registered. Only the operator resumes these. */
    private void addPlaceholders(Set<String> used) {
        Set<String> known = operator.gateways().join().stream().map(Gateway::id).collect(Collectors.toSet());
        List<String> unknown =
                used.stream().filter(id -> !known.contains(id)).sorted().toList();
        restore(
                unknown.stream()
                        .map(id -> new Gateway(id, "unknown.invalid:1", 1, true))
                        .toList(),
                true);
        note("The backup has sensors behind gateways that it lacks. Give an address to, and resume", unknown);
    }

    private boolean hasSensors() {
        return operator.status().join().path("sensors").asLong() > 0;
    }

    private void note(String what, List<String> names) {
        if (!names.isEmpty()) {
            notes.add(line(what, names));
        }
    }

    private static String line(String what, List<String> names) {
        String more = names.size() > MOST_NAMED ? " and " + (names.size() - MOST_NAMED) + " more." : ".";
        return names.stream().limit(MOST_NAMED).collect(Collectors.joining(", ", what + ": ", more));
    }

    private static <T> List<T> lacking(List<T> saved, List<T> present, Function<T, String> nameOf) {
        Set<String> names = present.stream().map(nameOf).collect(Collectors.toSet());
        return saved.stream()
                .filter(item -> !names.contains(nameOf.apply(item)))
                .toList();
    }
}
