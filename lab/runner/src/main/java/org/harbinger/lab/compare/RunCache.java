package org.harbinger.lab.compare;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.harbinger.lab.report.ReportFiles.JSON;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.UUID;
import java.util.function.DoubleFunction;
import org.harbinger.field.world.World;
import org.harbinger.lab.baseline.Baseline;
import org.harbinger.lab.baseline.Baselines;
import org.harbinger.lab.harness.Harness;
import org.harbinger.lab.harness.Result;
import org.jspecify.annotations.Nullable;

/**
 * The runs of the baselines that use no forecast, kept in a folder if one is given. Thread-safe.
 *
 * <p>Entries go by a fingerprint of two results that are never cached. The whole run of {@code poll} changes with the
 * city, the traces, the traffic and the scoring, and a short run of the baseline itself changes with its code.
 */
final class RunCache {
    private static final String SHORT_RUN = "10m";

    private final Baselines baselines;
    private final @Nullable Path folder;

    RunCache(Baselines baselines, @Nullable Path folder) {
        this.baselines = baselines;
        this.folder = folder;
    }

    /** One baseline's run on one kind, for each setting. */
    DoubleFunction<Result> runs(Baseline baseline, String kind, Result poll) {
        if (baseline == Baseline.POLL) {
            return _ -> poll;
        }
        DoubleFunction<Result> afresh = setting -> baselines.run(baseline, kind, setting);
        if (folder == null || baseline.usesModels()) {
            return afresh;
        }
        Path entries = folder.resolve(baseline.label() + "-" + fingerprint(baseline, kind, poll));
        return setting -> {
            try {
                Path file = entries.resolve(setting + ".json");
                return Files.exists(file)
                        ? JSON.readValue(file.toFile(), Result.class)
                        : keep(file, afresh.apply(setting));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        };
    }

    private static Result keep(Path file, Result result) throws IOException {
        Path draft = Files.createTempFile(Files.createDirectories(file.getParent()), "run", ".part");
        JSON.writeValue(draft.toFile(), result);
        Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
        return result;
    }

    private UUID fingerprint(Baseline baseline, String kind, Result poll) {
        Harness whole = baselines.harness();
        World brief = World.of(
                whole.scenario().overridden(null, SHORT_RUN), whole.field().traces());
        Result sample = new Baselines(new Harness(brief, whole.sampleShare()), baselines.models())
                .run(baseline, kind, baseline.knob().firstGuess());
        return UUID.nameUUIDFromBytes((whole.scenario() + " " + poll + " " + sample).getBytes(UTF_8));
    }
}
