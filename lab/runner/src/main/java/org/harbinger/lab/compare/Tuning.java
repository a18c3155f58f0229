package org.harbinger.lab.compare;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.DoubleFunction;
import java.util.stream.IntStream;
import org.harbinger.field.world.City;
import org.harbinger.lab.baseline.Baseline;
import org.harbinger.lab.baseline.Baselines;
import org.harbinger.lab.harness.Result;
import org.harbinger.lab.score.Gates;
import org.harbinger.lab.score.Limit;
import org.harbinger.lab.score.Score;
import org.harbinger.lab.score.Slice;
import org.jspecify.annotations.Nullable;

/** Tunes baselines kind by kind, many at once. The outcome does not depend on the number of threads. */
public final class Tuning {
    private static final long BYTES_A_RUN = 100L << 20;
    private static final long BYTES_A_SENSOR = 2_000;

    /** The hourly rule lets an hour fail by a tenth. */
    private static final double HOUR_SLACK = 1.1;

    private final RunCache cache;
    private final Executor executor;
    private final Consumer<String> progress;
    private final Map<String, CompletableFuture<Result>> polls = new LinkedHashMap<>();

    /**
     * One baseline, tuned.
     *
     * @param curves its runs for each kind
     * @param result the best run of each kind, pooled
     */
    public record Tuned(Map<String, TuningCurve> curves, Result result) {}

    /** Starts the runs of {@code poll}, which every other is judged by. {@code progress} gets a line for each run. */
    public Tuning(Baselines baselines, @Nullable Path cacheFolder, Executor executor, Consumer<String> progress) {
        this.cache = new RunCache(baselines, cacheFolder);
        this.executor = executor;
        this.progress = progress;
        City city = baselines.harness().field().city();
        for (String kind : baselines.harness().scenario().kinds()) {
            if (IntStream.range(0, city.initialSensors())
                    .anyMatch(sensor -> city.kindName(sensor).equals(kind))) {
                polls.put(kind, CompletableFuture.supplyAsync(() -> baselines.poll(kind), executor));
            }
        }
    }

    /**
     * Tunes on threads of its own: one for each core, or as many as the heap has room for.
     *
     * @param cacheFolder keeps the runs for later calls; null to keep none
     */
    public static Map<Baseline, Tuned> inParallel(
            Baselines baselines, @Nullable Path cacheFolder, Collection<Baseline> wanted, Consumer<String> progress) {
        Runtime runtime = Runtime.getRuntime();
        long runBytes = BYTES_A_RUN
                + BYTES_A_SENSOR * baselines.harness().field().city().sensors();
        int threads = Math.clamp(runtime.maxMemory() / runBytes, 1, runtime.availableProcessors());
        ExecutorService pool = Executors.newFixedThreadPool(threads);
        try {
            return new Tuning(baselines, cacheFolder, pool, progress).tune(wanted);
        } finally {
            pool.shutdownNow();
        }
    }

    /** Tunes these baselines and {@code poll}, and waits for them. */
    public Map<Baseline, Tuned> tune(Collection<Baseline> wanted) {
        Map<Baseline, List<CompletableFuture<Tuned>>> started = new EnumMap<>(Baseline.class);
        for (Baseline baseline : Baseline.values()) {
            if (baseline == Baseline.POLL || wanted.contains(baseline)) {
                List<CompletableFuture<Tuned>> kinds = new ArrayList<>();
                polls.forEach((kind, poll) ->
                        kinds.add(poll.thenApplyAsync(reference -> tune(baseline, kind, reference), executor)));
                started.put(baseline, kinds);
            }
        }
        Map<Baseline, Tuned> tuned = new EnumMap<>(Baseline.class);
        started.forEach((baseline, kinds) -> tuned.put(
                baseline,
                kinds.stream().map(CompletableFuture::join).reduce(Tuning::pool).orElseThrow()));
        return tuned;
    }

    private Tuned tune(Baseline baseline, String kind, Result poll) {
        Map<Point, Result> results = new HashMap<>();
        DoubleFunction<Result> runs = cache.runs(baseline, kind, poll);
        TuningCurve curve = Tuner.tune(baseline.knob(), setting -> {
            Result result = runs.apply(setting);
            Point point = Point.of(
                    setting,
                    result.perSensorHour(),
                    result.score().errorsOf(kind),
                    limits(baseline, kind, result.score(), poll.score()));
            results.put(point, result);
            progress.accept(String.format(
                    Locale.ROOT,
                    "%s on %s at %s %.4g: %.2f contacts a sensor-hour, error %.3f of the allowance",
                    baseline.label(),
                    kind,
                    baseline.knob().name(),
                    setting,
                    point.contacts(),
                    point.strain()));
            return point;
        });
        return new Tuned(Map.of(kind, curve), Objects.requireNonNull(results.get(curve.best())));
    }

    /** What a baseline must pass. The gates that a forecast alone decides are left out, since no setting could mend them. */
    private static List<Limit> limits(Baseline baseline, String kind, Score score, Score poll) {
        List<Limit> limits = new ArrayList<>(Gates.quality(kind, score, poll));
        if (baseline == Baseline.BAND_GATED) {
            limits.addAll(Gates.slicesOtherThanHours(score, poll));
            Gates.slices(Slice.Part.HOUR, score, poll)
                    .forEach(hour -> limits.add(
                            new Limit(hour.subject(), hour.figure(), hour.value(), HOUR_SLACK * hour.allowed())));
            limits.add(Gates.unchecked(kind, score.unchecked()));
        }
        return limits;
    }

    private static Tuned pool(Tuned first, Tuned second) {
        Map<String, TuningCurve> curves = new LinkedHashMap<>(first.curves());
        curves.putAll(second.curves());
        return new Tuned(curves, first.result().plus(second.result()));
    }
}
