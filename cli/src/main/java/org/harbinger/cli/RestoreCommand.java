package org.harbinger.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.harbinger.api.ClusterVersion;
import org.harbinger.api.Kind;
import org.harbinger.api.Refusal;
import org.harbinger.client.Operator;
import org.harbinger.index.metadata.LoadedBackups;
import org.harbinger.server.routes.RestoreRoutes;
import org.harbinger.transfer.Pipeline;
import org.harbinger.transfer.RemoteRegistry;
import org.harbinger.wire.BulkReport;
import org.harbinger.wire.RestoreBasis;
import org.harbinger.wire.Url;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@Command(
        name = "restore",
        description = "Adds whatever a backup has and the cluster lacks, and replaces nothing."
                + " No answer is complete until it has finished. It is safe to run again.",
        footer = "  harbinger restore monday.jsonl.gz")
final class RestoreCommand implements Runnable {
    static final String WAY_TO_COMPLETE_RESCUE =
            "A new cluster that restores it calls no answer complete. Restore your last regular backup after it, to add the"
                    + " sensors that it has. Then give up on the rest with: harbinger restore --abandon";

    private static final String CURRENT = "/v1/restores/current";

    @Mixin
    ClusterOptions cluster = new ClusterOptions();

    @Parameters(paramLabel = "FILE", arity = "0..1", description = "A file that `backup` or `rescue` wrote.")
    @Nullable
    Path file;

    // Makes answers complete again without the missing sensors; the gain was not measured. Off, since it gives them up.
    // Turn it on when no backup holds them. See journal/bugs/empty-survivor.md and journal/bugs/partial-backup.md.
    @Option(
            names = "--abandon",
            description =
                    "Give up on an unfinished restore, or on the sensors that a recovery lost, and go on without them.")
    boolean abandon;

    // Resumes another cluster's gateways with no further step; the gain was not measured. Off, since two live clusters
    // made 56 contacts in an hour with one sensor. Turn it on once the old one has stopped for good. See
    // journal/bugs/second-cluster.md.
    @Option(
            names = "--old-cluster-stopped",
            description =
                    "The cluster that was backed up has stopped for good, so this one may read its sensors."
                            + " It resumes the gateways that answer, and names the rest. Without it, another cluster's gateways are paused.")
    boolean oldClusterStopped;

    @Override
    public void run() {
        BadUsage.unless(abandon == (file == null), "FILE", "or --abandon is needed, and not both");
        if (abandon) {
            System.out.println(
                    switch (cluster.asOperator(
                            operator -> operator.remove(CURRENT).join())) {
                        case REMOVED -> "The restore is abandoned. Answers no longer say that sensors are missing.";
                        case THERE_WAS_NONE -> "No restore was under way.";
                        case UNKNOWN ->
                            "No restore is under way now. Either a try that failed to answer abandoned it, or there was none.";
                    });
            return;
        }
        cluster.asOperator(operator -> restore(operator, Objects.requireNonNull(file), oldClusterStopped));
    }

    static long restore(Operator operator, Path file) {
        return restore(operator, file, false);
    }

    /** Gives the number of sensors added. The file is read through once first, so a damaged one changes nothing. */
    static long restore(Operator operator, Path file, boolean oldClusterStopped) {
        String name = nameOf(file);
        String ofFile = queryFor(name);
        boolean begun = false;
        // Another restore's batches may leave a server no room for any step of this one.
        try (Pipeline steps = new Pipeline()) {
            RestoredAccess access = new RestoredAccess(operator, headOf(file));
            steps.run(() -> {
                RestoreBasis basis = Wholeness.basisOf(operator);
                access.requireAllowed(basis);
                checkSensorsHere(basis, access.head().origin(), name, oldClusterStopped);
                return access;
            });
            boolean resumed = steps.run(() -> mark(operator, "PUT", ofFile));
            begun = true;
            List<Kind> kinds = steps.run(() -> operator.kinds().join());
            BackupSurvey survey;
            try {
                survey = new BackupSurvey(file, kinds);
            } catch (IllegalArgumentException unusable) {
                if (!resumed) {
                    steps.run(() -> mark(operator, "DELETE", ofFile));
                }
                throw unusable;
            }
            return load(operator, file, name, survey, oldClusterStopped, steps);
        } catch (CompletionException | UncheckedIOException | Refusal stopped) {
            if (begun || (stopped.getCause() instanceof Refusal why && why.code() == Refusal.Code.UNAVAILABLE)) {
                System.err.println("The restore may be unfinished, and then no answer is complete. Run the same command"
                        + " again to finish, or give it up with: harbinger restore --abandon");
            }
            throw stopped;
        }
    }

    /** Refuses a take-over by a cluster whose sensors may be older than the backup's, and warns a spare that has those. */
    private static void checkSensorsHere(RestoreBasis basis, BackupFile.Origin origin, String name, boolean takesOver) {
        List<RestoreBasis.Loaded> loaded = basis.loadedBackups();
        if (loaded == null
                || basis.cluster().equals(origin.cluster())
                || !LoadedBackups.keepOut(
                        RestoreRoutes.stored(origin.named(name)),
                        loaded.stream().map(RestoreRoutes::stored).toList(),
                        Boolean.TRUE.equals(basis.tookOver()))) {
            return;
        }
        String why =
                "This cluster holds the sensors of another backup, which may be older. A restore replaces no sensor,"
                        + " so they would keep their old budgets, pauses and places.";
        String wayOn = "create a new cluster on empty data folders, and restore this file there first.";
        if (takesOver) {
            throw new IllegalArgumentException(why + " Nothing was restored. To take over, " + wayOn);
        }
        System.out.println(why + " To test all of this backup, or to take over with it, " + wayOn);
    }

    private static long load(
            Operator operator, Path file, String name, BackupSurvey survey, boolean oldClusterStopped, Pipeline steps) {
        RestoreBasis basis = steps.run(() -> Wholeness.basisOf(operator));
        CatalogRestore catalog = steps.run(() -> new CatalogRestore(operator, survey.head, basis));
        // A cluster without an id may be restoring its own backup.
        boolean replacesAnother = oldClusterStopped
                && !basis.cluster().equals(survey.head.origin().cluster());
        steps.run(() -> new RestoredAccess(operator, survey.head).endSecrets(replacesAnother))
                .forEach(System.out::println);
        steps.run(() -> catalog.run(survey.gateways, oldClusterStopped)).forEach(System.out::println);
        Map<String, Object> highest = new TreeMap<>(Map.of("highest_seq", survey.highestSeq()));
        // Until an upgrade is finalized, some servers may refuse the newer fields.
        int version =
                steps.run(() -> operator.status().join().path("cluster_version").asInt());
        boolean caps = !catalog.isOwn() && version >= ClusterVersion.RELEASE_0_5.number();
        if (!catalog.isOwn()) {
            highest.put("highest_version", survey.highestVersion());
            highest.put("takes_over", oldClusterStopped);
        }
        if (replacesAnother && version >= ClusterVersion.RELEASE_0_5.number()) {
            highest.put("follows", survey.head.origin().generationOrFirst());
        }
        BackupFile.Origin origin = survey.head.origin();
        boolean keepsRecord = !catalog.isOwn() && version >= ClusterVersion.RELEASE_0_6.number();
        if (keepsRecord) {
            steps.run(() -> operator.call("POST", CURRENT + "/origin", origin.named(name))
                    .join());
        }
        steps.run(() -> operator.call("POST", "/v1/restores", highest).join());
        if (oldClusterStopped) {
            steps.run(catalog::pauseSilent);
        }
        if (keepsRecord || (version >= ClusterVersion.RELEASE_0_6.number() && basis.epoch() != 0)) {
            RemovedCaps.restore(operator, origin.removedCapsOrNone(), steps);
        }
        survey.arrivals.announce(new RemoteRegistry(operator));
        Set<String> inAnotherUnit = steps.run(() -> kindsInAnotherUnit(operator, survey.head));
        long added = restoreSensors(operator, file, catalog.isOwn(), batch -> {
            BackupFile.Lines bounded = survey.bounded(batch);
            return (caps ? survey.arms.capped(bounded) : bounded).withoutValuesOf(inAnotherUnit);
        });
        // Only now has each sensor that was imported here got its pause and its limits back.
        if (oldClusterStopped) {
            steps.run(catalog::takeOver).forEach(System.out::println);
        }
        if (!catalog.isOwn()) {
            leapVersions(operator, steps);
        }
        Map<String, Object> end =
                new TreeMap<>(Map.of("backup_mark", survey.head.origin().markOrNone(), "epoch", basis.epoch()));
        // The cluster that the folders are from knows better what it lacks.
        boolean leavesGaps = survey.head.origin().lacksSensors() && !catalog.isOwn();
        if (leavesGaps) {
            end.put("lacks_sensors", true);
        }
        JsonNode missing = steps.run(() -> operator.call("POST", CURRENT + "/end" + queryFor(name), end)
                        .join())
                .path("missing");
        System.out.println("Restored " + added + " sensors that the cluster lacked.");
        if (added < survey.sensors()) {
            System.out.println("The backup's other " + (survey.sensors() - added)
                    + " were here already, or were saved by a try whose reply was lost.");
        }
        steps.run(catalog::aboutKeys).forEach(System.out::println);
        if (leavesGaps) {
            throw new IllegalArgumentException(
                    file + " is from a rescue that lacks sensors. " + WAY_TO_COMPLETE_RESCUE);
        }
        if (!missing.isEmpty()) {
            throw new IllegalArgumentException(
                    missing.valueStream().map(JsonNode::asString).collect(Collectors.joining("\n")));
        }
        return added;
    }

    /** A page at a time, since the cluster may have millions of sensors that the backup lacks. */
    private static void leapVersions(Operator operator, Pipeline steps) {
        String cursor = "";
        do {
            String target = CURRENT + "/versions" + (cursor.isEmpty() ? "" : "?cursor=" + Url.encode(cursor));
            cursor = steps.run(() -> operator.call("POST", target, null).join())
                    .path("next_cursor")
                    .asString("");
        } while (!cursor.isEmpty());
    }

    private static BackupFile.Head headOf(Path file) {
        try {
            return BackupFile.headOf(file);
        } catch (IOException e) {
            throw new IllegalArgumentException(e.getMessage(), e);
        }
    }

    /** Says whether a restore was under way before: of that backup, if one is named. */
    private static boolean mark(Operator operator, String method, String query) {
        return operator.call(method, CURRENT + query, null)
                .join()
                .path("existed")
                .asBoolean();
    }

    /** Names the backup, so that the restore of another cannot end this one's. */
    private static String queryFor(String name) {
        return "?backup=" + name;
    }

    private static String nameOf(Path file) {
        try {
            return BackupFile.nameOf(file);
        } catch (IOException e) {
            throw new IllegalArgumentException(e.getMessage(), e);
        }
    }

    /** A unit is only a name, so nothing says whether their values mean the same here. */
    private static Set<String> kindsInAnotherUnit(Operator operator, BackupFile.Head saved) {
        Set<String> kinds = operator.kinds().join().stream()
                .filter(here -> saved.catalog().kinds().stream()
                        .anyMatch(old ->
                                old.name().equals(here.name()) && !old.unit().equals(here.unit())))
                .map(Kind::name)
                .collect(Collectors.toCollection(TreeSet::new));
        if (!kinds.isEmpty()) {
            System.out.println("Left out the models and readings of the kinds that have another unit here: "
                    + String.join(", ", kinds)
                    + ". If one was only renamed, give it the backup's unit, and run this again for the models.");
        }
        return kinds;
    }

    private static long restoreSensors(
            Operator operator, Path file, boolean own, UnaryOperator<BackupFile.Lines> prepare) {
        AtomicLong added = new AtomicLong();
        try (Pipeline pipeline = new Pipeline()) {
            BackupFile.read(
                    file,
                    batch -> pipeline.submit(
                            () -> {
                                byte[] lines = prepare.apply(batch).json();
                                return (own ? operator.restoreOwnSensors(lines) : operator.restoreSensors(lines))
                                        .join();
                            },
                            report -> {
                                requireAllSaved(report);
                                added.addAndGet(report.created());
                            }));
            pipeline.finish();
        } catch (IOException e) {
            throw new UncheckedIOException(e.getMessage(), e);
        }
        return added.get();
    }

    /** The file was found sound, so the cluster has changed meanwhile, as when a gateway is removed. */
    private static void requireAllSaved(BulkReport report) {
        if (!report.refused().isEmpty()) {
            BulkReport.RefusedLine first = report.refused().getFirst();
            throw new Refusal(
                    Refusal.Code.CONFLICT, "the restore stopped at sensor " + first.id() + ": " + first.detail());
        }
    }
}
