package org.harbinger.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import org.harbinger.api.Gateway;
import org.harbinger.api.Kind;
import org.harbinger.api.Refusal;
import org.harbinger.api.Sensor;
import org.harbinger.core.forecast.Forecaster;
import org.harbinger.index.metadata.Recoveries;
import org.harbinger.index.metadata.Settings;
import org.harbinger.server.routes.ClusterRoutes;
import org.harbinger.server.routes.RestoreRoutes;
import org.harbinger.transfer.Arrivals;
import org.harbinger.transfer.Pipeline;
import org.harbinger.wire.Bodies;
import org.harbinger.wire.Fields;
import org.harbinger.wire.Json;
import org.harbinger.wire.Model;
import org.harbinger.wire.SensorState;
import tools.jackson.core.JacksonException;

/**
 * The first reading of a backup. It puts every entry through the checks that a server would, so that a file which cannot be
 * restored is refused before any of it has been.
 */
final class BackupSurvey {
    final BackupFile.Head head;
    final Arrivals arrivals = new Arrivals();

    /** Those that its sensors are behind. */
    final Set<String> gateways = new HashSet<>();

    private final Set<String> kinds = new TreeSet<>();
    final BackupArms arms = new BackupArms();

    private final BackupEnd end = new BackupEnd();
    private final Instant written;
    private long sensors;
    private long highestSeq;
    private long highestVersion = 1;

    /**
     * Throws an {@link IllegalArgumentException} unless the file is sound.
     *
     * @param kindsHere the cluster's, since an older backup may lack one that was added while it ran
     */
    BackupSurvey(Path file, List<Kind> kindsHere) {
        try (Pipeline pipeline = new Pipeline()) {
            head = BackupFile.read(
                    file, batch -> pipeline.submit(() -> checked(batch), all -> all.forEach(this::note)));
            pipeline.finish();
            written = Files.getLastModifiedTime(file).toInstant();
            check(head.catalog());
            BackupFile.Rescue rescue = head.origin().rescue();
            noteSeq(rescue == null ? 0 : rescue.seqFloor());
            head.origin().removedCapsOrNone().forEach(RestoreRoutes::removedCap);
            var _ = RestoreRoutes.markOf(head.origin().markOrNone());
            var _ = RestoreRoutes.generationOf("generation", head.origin().generationOrFirst());
            head.catalog().kinds().forEach(kind -> kinds.remove(kind.name()));
            kindsHere.forEach(kind -> kinds.remove(kind.name()));
            Refusal.require(kinds.isEmpty(), "kinds", "lacks " + kinds + ", of which it has sensors");
        } catch (IOException e) {
            throw new IllegalArgumentException(e.getMessage(), e);
        } catch (Refusal e) {
            throw damaged(file, e);
        } catch (CompletionException e) {
            throw damaged(file, e.getCause() == null ? e : e.getCause());
        }
    }

    /** See {@link BackupEnd}. */
    BackupFile.Lines bounded(BackupFile.Lines batch) {
        return end.bound(batch, written);
    }

    long sensors() {
        return sensors;
    }

    long highestSeq() {
        return highestSeq;
    }

    long highestVersion() {
        return highestVersion;
    }

    private static IllegalArgumentException damaged(Path file, Throwable cause) {
        String why = cause instanceof JacksonException json ? json.getOriginalMessage() : cause.getMessage();
        return new IllegalArgumentException(file + " is damaged, and nothing was restored: " + why, cause);
    }

    private static List<SensorState> checked(BackupFile.Lines batch) {
        RestoreRoutes.checkSensors(batch.json());
        return batch.parse();
    }

    private void note(SensorState state) {
        Sensor sensor = state.sensor();
        noteSeq(state.reading() == null ? 0 : state.reading().seq());
        Refusal.require(state.version() < Recoveries.MAX_SEQ, "version", "must be under 2^52");
        highestVersion = Math.max(highestVersion, state.version());
        if (!sensor.gateway().isEmpty()) {
            gateways.add(sensor.gateway());
        }
        kinds.add(sensor.kind());
        sensors++;
        end.note(state);
        arms.note(state);
        arrivals.add(sensor.kind(), sensor.lat(), sensor.lon());
    }

    private void noteSeq(long seq) {
        Refusal.require(seq < Recoveries.MAX_SEQ, "seq", "must be under 2^52");
        highestSeq = Math.max(highestSeq, seq);
    }

    private static void check(BackupFile.Catalog catalog) {
        // A setting that this version lacks is left out.
        Map<String, Number> settings = new TreeMap<>(catalog.settings());
        settings.keySet().retainAll(Json.MAPPER.valueToTree(Settings.DEFAULT).propertyNames());
        var _ = ClusterRoutes.changeOfSettings(fieldsOf(settings));
        Map<String, Kind> kinds = byName(
                "kinds",
                catalog.kinds(),
                kind -> Bodies.kind(fieldsOf(kind), kind.name()).name());
        byName("gateways", catalog.gateways(), Gateway::id);
        byName(
                "keys",
                catalog.keys(),
                key -> RestoreRoutes.keyOf(fieldsOf(key.confirmed())).name());
        byName("kind_models", catalog.kindModels(), model -> checkedKind(model, kinds));
    }

    private static String checkedKind(Model saved, Map<String, Kind> kinds) {
        Model model = Bodies.model(fieldsOf(saved), null);
        Kind kind = kinds.get(model.id());
        if (kind == null) {
            throw Refusal.invalid("kinds", "lacks " + model.id() + ", of which it has a model");
        }
        if (model.model().length > 0) {
            Forecaster.validateKindModel(kind, model.model());
        }
        return model.id();
    }

    private static <T> Map<String, T> byName(String part, List<T> entries, Function<T, String> nameOf) {
        Map<String, T> named = new HashMap<>();
        for (T entry : entries) {
            String name = nameOf.apply(entry);
            Refusal.require(named.put(name, entry) == null, part, "has " + name + " twice");
        }
        return named;
    }

    private static Fields fieldsOf(Object entry) {
        return Fields.parse(Json.MAPPER.writeValueAsBytes(entry));
    }
}
