package org.harbinger.lab.cli;

import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.harbinger.api.Family;
import org.harbinger.api.Kind;
import org.harbinger.api.Refusal;
import org.harbinger.api.Sensor;
import org.harbinger.cli.BadUsage;
import org.harbinger.cli.FileOptions;
import org.harbinger.cli.HistoryOptions;
import org.harbinger.core.forecast.model.Sampling;
import org.harbinger.lab.savings.Fleet;
import org.harbinger.lab.savings.Recording;
import org.harbinger.transfer.BadFile;
import org.harbinger.transfer.HistoryImport;
import org.harbinger.transfer.ImportReport;
import org.harbinger.transfer.Progress;
import org.harbinger.transfer.SensorImport;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The two files that describe a user's fleet. The import reads both. */
@SuppressWarnings("NullAway.Init") // Set by picocli.
final class FleetOptions {
    private static final double LARGEST_VALUE = 1e9;
    private static final String GATEWAY = "any";

    @Parameters(paramLabel = "HISTORY", description = "Past readings, as for import --history: id, time and value.")
    Path history;

    @Option(
            names = "--sensors",
            paramLabel = "FLEET",
            required = true,
            description = "The list of sensors, as for import.")
    Path list;

    @Option(
            names = "--sensors-option",
            paramLabel = "OPTION",
            showDefaultValue = Visibility.NEVER,
            description =
                    "How to read FLEET, as in --sensors-option id-column=code. The other options about files are for HISTORY.")
    List<String> listOptions = new ArrayList<>();

    @Option(
            names = "--kind",
            paramLabel = "KIND",
            description = "For sensors that name no kind, and the only kind to take.")
    @Nullable
    String kind;

    @Option(
            names = "--family",
            paramLabel = "NAME",
            description = "For a kind that is not built in: two-state, count or continuous.")
    @Nullable
    String family;

    @Mixin
    FileOptions reading = new FileOptions();

    @Mixin
    HistoryOptions past = new HistoryOptions();

    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    private record Rows(Sensor sensor, long[] timesMillis, double[] values, Sampling sampling) {}

    /** Tells {@code notes} how each file was read, and which rows were refused. */
    Fleet read(Progress progress, Consumer<String> notes) throws IOException {
        for (Path file : List.of(history, list)) {
            if (!Files.exists(file)) {
                throw new NoSuchFileException(file.toString());
            }
        }
        HistoryImport.Options options = past.forImport(kind, false, true);
        ListedSensors registry = new ListedSensors(kinds());
        notes.accept(list.getFileName() + ":\n"
                + readList(registry, progress).summary().indent(2));

        ImportReport report = new ImportReport(Writer.nullWriter());
        List<Rows> found = new ArrayList<>();
        new HistoryImport(registry, options, report, progress)
                .run(reading.source(history), (id, timesMillis, values, sampling) -> {
                    BadUsage.unless(
                            found.size() < Fleet.MOST_SENSORS,
                            "--sensors",
                            "has over 5,000 sensors with a history; list those of one district");
                    found.add(new Rows(
                            Objects.requireNonNull(registry.find(List.of(id)).get(id)), timesMillis, values, sampling));
                });
        notes.accept(history.getFileName() + ":\n" + report.summary().indent(2));
        return fleetOf(found, registry.kinds());
    }

    private ImportReport readList(ListedSensors registry, Progress progress) throws IOException {
        FileOptions options = new FileOptions();
        try {
            new CommandLine(options)
                    .setCaseInsensitiveEnumValuesAllowed(true)
                    .parseArgs(listOptions.stream().map("--"::concat).toArray(String[]::new));
        } catch (CommandLine.ParameterException bad) {
            BadUsage.unless(false, "--sensors-option", "cannot be used: " + bad.getMessage());
        }
        ImportReport report = new ImportReport(Writer.nullWriter());
        try {
            new SensorImport(
                            registry,
                            new SensorImport.Options(
                                    kind, GATEWAY, false, false, SensorImport.Swapped.REFUSE, false, List.of()),
                            report,
                            progress)
                    .run(options.source(list));
        } catch (BadFile | Refusal bad) {
            throw new IllegalArgumentException(
                    "in the list of sensors: " + bad.getMessage()
                            + ". Apart from --kind, give an option for that file without its dashes, as in --sensors-option id-column=code",
                    bad);
        }
        return report;
    }

    private List<Kind> kinds() {
        if (kind == null
                || Kind.BUILT_IN.stream().anyMatch(known -> known.name().equals(kind))) {
            BadUsage.unless(family == null, "--family", "needs a --kind that is not built in");
            return Kind.BUILT_IN;
        }
        String name = kind;
        Kind own = BadUsage.unlessUnderstood(() -> switch (Objects.toString(family, "")) {
            case "two-state" -> new Kind(name, "", Family.TWO_STATE, 0, 1);
            case "count" -> new Kind(name, "", Family.COUNT, 0, LARGEST_VALUE);
            case "continuous" -> new Kind(name, "", Family.CONTINUOUS, -LARGEST_VALUE, LARGEST_VALUE);
            default ->
                throw new IllegalArgumentException(
                        "--family must be two-state, count or continuous, since " + name + " is not a built-in kind");
        });
        return Stream.concat(Kind.BUILT_IN.stream(), Stream.of(own)).toList();
    }

    /** Every sensor is taken to listen always and to have the full budget, whatever the list says of how it is connected today. */
    private static Fleet fleetOf(List<Rows> found, List<Kind> kinds) {
        List<Kind> present = kinds.stream()
                .filter(kind ->
                        found.stream().anyMatch(rows -> rows.sensor.kind().equals(kind.name())))
                .toList();
        if (present.isEmpty()) {
            throw new IllegalArgumentException("no sensor in the list has a usable reading in the history");
        }
        BadUsage.unless(
                present.size() == 1,
                "--kind",
                "must choose one of " + present.stream().map(Kind::name).toList());
        Sampling sampling = found.getFirst().sampling;
        List<Recording> recordings = found.stream()
                .sorted(Comparator.comparing(rows -> rows.sensor.id()))
                .map(rows -> {
                    Sensor own = rows.sensor;
                    Sensor plain = new Sensor(
                            own.id(),
                            own.kind(),
                            GATEWAY,
                            own.lat(),
                            own.lon(),
                            "",
                            own.capacity(),
                            Sensor.MAX_READS_PER_HOUR,
                            false);
                    return new Recording(plain, rows.timesMillis, rows.values, sampling.isLog());
                })
                .toList();
        return new Fleet(present.getFirst(), recordings, sampling);
    }
}
