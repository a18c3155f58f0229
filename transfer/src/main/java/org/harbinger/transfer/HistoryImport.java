package org.harbinger.transfer;

import java.io.IOException;
import java.io.Writer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.harbinger.api.Kind;
import org.harbinger.api.Names;
import org.harbinger.api.PushedReading;
import org.harbinger.api.Refusal;
import org.harbinger.api.Sensor;
import org.harbinger.client.Operator;
import org.harbinger.core.forecast.model.Fitter;
import org.harbinger.core.forecast.model.Habits;
import org.harbinger.core.forecast.model.History;
import org.harbinger.core.forecast.model.Sampling;
import org.harbinger.wire.Model;
import org.jspecify.annotations.Nullable;

/**
 * Fits models to one file of past readings, once. It checks and groups the whole file, then trains and uploads each
 * kind's model from a sample of its sensors, and then fits and uploads the sensors' own.
 */
public final class HistoryImport {
    private static final List<Column> COLUMNS = List.of(Column.ID, Column.TIME, Column.VALUE);
    private static final long LEAST_TRAINING_SPAN_MILLIS = Duration.ofDays(1).toMillis();

    /** Shards learn a kind's model as they run. An upload replaces that, so a scrap of history must not make one. */
    private static final long LEAST_TRAINING_HOURS = 1000;

    private static final int BATCH_MODELS = 2000;

    /** Fixed, so that a rerun gives the same models. */
    private static final long SEED = 1;

    /**
     * The operator's choices.
     *
     * @param kind that the file's sensors must be of, if not null
     * @param decimalMark settles values such as 1,234
     * @param rows "samples" or "changes", or null to tell that from the file
     * @param retrain whether to replace a kind's model. All its sensors share it, and the file may cover only a few.
     */
    public record Options(
            @Nullable String kind,
            Times times,
            Units units,
            @Nullable Character decimalMark,
            @Nullable String rows,
            boolean retrain,
            boolean dryRun) {
        public Options(Times times, @Nullable Character decimalMark, boolean retrain, boolean dryRun) {
            this(null, times, new Units(List.of()), decimalMark, null, retrain, dryRun);
        }
    }

    /** A uniform sample of a kind's histories, by reservoir. */
    private static final class Sample {
        final List<History> histories = new ArrayList<>();
        final SplittableRandom random = new SplittableRandom(SEED);
        final Sampling sampling;
        long offered;
        long spanMillis;

        Sample(Sampling sampling) {
            this.sampling = sampling;
        }

        void offer(History history) {
            long place = random.nextLong(++offered);
            if (histories.size() < Fitter.SAMPLE_SENSORS) {
                histories.add(history);
            } else if (place < Fitter.SAMPLE_SENSORS) {
                histories.set((int) place, history);
            }
        }
    }

    private final ClusterRegistry registry;
    private final Options options;
    private final ImportReport report;
    private final Progress progress;
    private final Map<Kind, Sample> samples = new LinkedHashMap<>();
    private final List<PushedReading> closures = new ArrayList<>();
    private final Meanings meanings;
    private final Sampling.@Nullable Rows declaredRows;
    private long rows;
    private long closedRows;
    private long readings;
    private long sensors;

    public HistoryImport(ClusterRegistry registry, Options options, ImportReport report, Progress progress) {
        this.registry = registry;
        this.options = options;
        this.report = report;
        this.progress = progress;
        this.meanings = new Meanings(options.units(), options.times());
        this.declaredRows = switch (options.rows()) {
            case null -> null;
            case "samples" -> Sampling.Rows.SAMPLES;
            case "changes" -> Sampling.Rows.CHANGES;
            default -> throw Refusal.invalid("--rows", "must be samples or changes");
        };
    }

    /** Hears of each sensor's usable rows. */
    public interface Reader {
        /** The times rise, and NaN starts a gap. {@code sampling} is its kind's, and is complete once the whole file is read. */
        void take(String id, long[] timesMillis, double[] values, Sampling sampling);
    }

    public void run(Source source) throws IOException {
        run(source, (_, _, _, _) -> {});
    }

    public void run(Source source, Reader reader) throws IOException {
        try (Spill spill = new Spill(source.unpackedBytes())) {
            Source.Contents contents = check(source, spill);
            for (int part = 0; part < spill.parts(); part++) {
                progress.at("Grouping", part, spill.parts());
                for (Series.Usable sensor : usable(spill.read(part), report, closures::add)) {
                    reader.take(sensor.id(), sensor.timesMillis(), sensor.values(), sample(sensor).sampling);
                }
            }
            report.note(
                    "%,d rows: %,d readings of %,d sensors, %,d refused.", rows, readings, sensors, report.refused());
            if (closedRows > 0) {
                report.note("%,d rows say that their sensor was out of service, and are no readings.", closedRows);
            }
            if (readings > 0) {
                contents.describeEnd(report);
            }
            samples.forEach(this::describeSampling);
            if (!options.dryRun()) {
                Map<Kind, Fitter> fitters = new HashMap<>();
                samples.forEach((kind, sample) -> fitters.put(kind, fitKind(kind, sample)));
                fitSensors(spill, fitters);
                report.note("Saved the models of %,d sensors.", report.accepted());
                pushClosures();
            }
        }
    }

    private Source.Contents check(Source source, Spill spill) throws IOException {
        RowNumbers rowNumbers = new RowNumbers();
        Source.Contents contents = source.read(COLUMNS, List.of(), row -> {
            rowNumbers.add(row, source.idPrefix().length());
            take(row, spill);
        });
        if (!source.choices().columns().containsKey(Column.ID)) {
            rowNumbers.requireNone(contents);
        }
        meanings.finish(contents.prose());
        contents.describe(report);
        if (!options.times().zoneColumns().isEmpty()) {
            report.note(
                    "Zones of times: from %s.",
                    CellText.printable(String.join(", ", options.times().zoneColumns()), 400));
        }
        if (!contents.others().isEmpty()) {
            report.note("Other columns: %s.", CellText.printable(String.join(", ", contents.others()), 400));
        }
        return contents;
    }

    private void take(Row row, Spill spill) {
        progress.at("Checking", ++rows, 0);
        try {
            row.requireSound();
            Names.requireId("id", row.text(Column.ID));
            long timeMillis = options.times().millisOf(row, meanings.zoneOf(row));
            int meaning = meanings.of(row);
            closedRows += meaning == Meanings.CLOSED ? 1 : 0;
            double value = meaning == Meanings.CLOSED ? Double.NaN : valueOf(row);
            spill.add(row.text(Column.ID), row.line(), timeMillis, value, meaning, meanings.labels.of(row));
        } catch (Refusal why) {
            report.refuse(row, why);
        }
    }

    /** NaN if there is none. The row still counts, since it ends a value that a log of changes would hold. */
    private double valueOf(Row row) {
        try {
            return Numbers.value(row, options.decimalMark());
        } catch (Refusal why) {
            report.refuse(row, why);
            return Double.NaN;
        }
    }

    private List<Series.Usable> usable(
            Map<String, Series> part, ImportReport refusals, Consumer<PushedReading> closed) {
        Map<String, Sensor> registered = registry.find(List.copyOf(part.keySet()));
        Map<String, Kind> kinds = registry.kinds().stream().collect(Collectors.toMap(Kind::name, kind -> kind));
        List<Series.Usable> usable = new ArrayList<>();
        part.forEach((id, series) -> {
            Sensor sensor = registered.get(id);
            Kind kind = sensor == null ? null : kinds.get(sensor.kind());
            if (sensor == null || kind == null) {
                series.refuseAll(id, "id is not registered; import the sensors first", refusals);
            } else if (options.kind() != null && !options.kind().equals(kind.name())) {
                series.refuseAll(id, "id is that of a " + kind.name() + ", and not of the --kind given", refusals);
            } else {
                series.clean(sensor, kind, meanings, refusals, closed).ifPresent(usable::add);
            }
        });
        return usable;
    }

    private Sample sample(Series.Usable sensor) {
        sensors++;
        readings += sensor.readings();
        Sample sample =
                samples.computeIfAbsent(sensor.kind(), kind -> new Sample(new Sampling(kind.family(), declaredRows)));
        sample.sampling.note(sensor.history());
        if (sensor.spanMillis() >= LEAST_TRAINING_SPAN_MILLIS) {
            sample.offer(sensor.history());
            sample.spanMillis += sensor.spanMillis();
        }
        return sample;
    }

    private void describeSampling(Kind kind, Sample sample) {
        Refusal.require(
                !sample.sampling.isAmbiguous(),
                "--rows",
                "is needed: the " + kind.name() + " rows could be samples or a log of changes."
                        + " Give --rows changes if each was written when the value changed, or else --rows samples");
        if (sample.sampling.isLog()) {
            report.note("The %s rows are a log of changes, so each value holds until the next row.", kind.name());
        }
    }

    private Fitter fitKind(Kind kind, Sample all) {
        byte[] current = registry.kindModel(kind.name());
        if (current.length > 0 && !options.retrain()) {
            report.note("Kept the model that %s sensors share; --retrain replaces it.", kind.name());
            return Fitter.of(kind, current);
        }
        if (Duration.ofMillis(all.spanMillis).toHours() < LEAST_TRAINING_HOURS && !options.retrain()) {
            report.note(
                    "Trained no shared model for %s: that takes %,d sensor-hours of history, or --retrain.",
                    kind.name(), LEAST_TRAINING_HOURS);
            return Fitter.train(kind, List.of(), Fitter.Effort.THOROUGH, SEED);
        }
        List<History> sample =
                all.histories.parallelStream().map(all.sampling::interpret).toList();
        progress.at("Training " + kind.name(), sample.size(), 0);
        Fitter fitter = Fitter.train(kind, sample, Fitter.Effort.THOROUGH, SEED);
        if (sample.isEmpty()) {
            report.note("Trained no shared model for %s: no sensor has a day of history.", kind.name());
        } else {
            registry.putKindModel(kind.name(), fitter.kindModel());
            report.note("Trained the model that %s sensors share on %,d of them.", kind.name(), sample.size());
        }
        return fitter;
    }

    private void fitSensors(Spill spill, Map<Kind, Fitter> fitters) throws IOException {
        ImportReport alreadyTold = new ImportReport(Writer.nullWriter());
        try (Pipeline pipeline = new Pipeline()) {
            for (int part = 0; part < spill.parts(); part++) {
                List<Series.Usable> all = usable(spill.read(part), alreadyTold, _ -> {}).stream()
                        .filter(sensor -> fitters.containsKey(sensor.kind()))
                        .toList();
                for (int from = 0; from < all.size(); from += BATCH_MODELS) {
                    List<Series.Usable> batch = all.subList(from, Math.min(all.size(), from + BATCH_MODELS));
                    pipeline.submit(() -> registry.putModels(fit(batch, fitters)), verdict -> {
                        report.add(
                                verdict,
                                batch.stream().mapToLong(Series.Usable::line).toArray());
                        progress.at("Fitting", report.accepted(), sensors);
                    });
                }
            }
            pipeline.finish();
        }
    }

    /** A closure that is too old to count, or that a later reading has ended, changes nothing and is no error. */
    private void pushClosures() {
        long saved = 0;
        for (int from = 0; from < closures.size(); from += Operator.BATCH_ROWS) {
            saved += registry.push(closures.subList(from, Math.min(closures.size(), from + Operator.BATCH_ROWS)))
                    .created();
        }
        if (saved > 0) {
            report.note("%,d sensors are out of service as of their last row.", saved);
        }
    }

    private List<Model> fit(List<Series.Usable> batch, Map<Kind, Fitter> fitters) {
        return batch.parallelStream().map(sensor -> fit(sensor, fitters)).toList();
    }

    /** A sensor that was last out of service keeps its habits, but what it read before says nothing of now. */
    private Model fit(Series.Usable sensor, Map<Kind, Fitter> fitters) {
        Sampling sampling = Objects.requireNonNull(samples.get(sensor.kind())).sampling;
        byte[] model =
                Objects.requireNonNull(fitters.get(sensor.kind())).fitSensor(sampling.interpret(sensor.history()));
        return Model.of(sensor.id(), sensor.closed() ? Habits.alone(sensor.kind(), model) : model);
    }
}
