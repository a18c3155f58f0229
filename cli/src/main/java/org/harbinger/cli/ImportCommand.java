package org.harbinger.cli;

import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.harbinger.api.Kind;
import org.harbinger.api.StationCounts;
import org.harbinger.client.Operator;
import org.harbinger.transfer.HistoryImport;
import org.harbinger.transfer.ImportReport;
import org.harbinger.transfer.RemoteRegistry;
import org.harbinger.transfer.SensorImport;
import org.harbinger.transfer.Source;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "import",
        description = {
            "Loads sensors from CSV, GBFS, GeoJSON or JSON Lines, or fits their models from past readings.",
            "It is safe to run again. It exits with 3 if some rows were refused."
        },
        footer = {
            "  harbinger import station_information.json --kind bike-dock --gateway north",
            "  harbinger import readings.csv --history --zone Europe/Paris"
        })
final class ImportCommand implements Callable<Integer> {
    private static final int SOME_REFUSED = 3;

    @Mixin
    ClusterOptions cluster = new ClusterOptions();

    @Parameters(paramLabel = "FILE", showDefaultValue = Visibility.NEVER)
    Path file = Path.of("");

    @Option(
            names = "--kind",
            paramLabel = "KIND",
            description = "For rows that name no kind. With --history, the only kind to take.")
    @Nullable
    String kind;

    @Option(names = "--gateway", paramLabel = "ID", description = "For rows that name no gateway.")
    @Nullable
    String gateway;

    @Option(
            names = "--counts",
            paramLabel = "LIST",
            description = "For bike-share stations: some of bikes, docks and ebikes. Each row gets a sensor for each.")
    String counts = "bikes";

    @Mixin
    FileOptions reading = new FileOptions();

    @Option(
            names = "--attributes",
            arity = "0..1",
            split = ",",
            paramLabel = "NAME",
            description = "The other columns to keep as attributes; by default, all. Give no name to keep none.")
    @Nullable
    List<String> attributes;

    // Admits a sensor at 0,0; the gain was not measured. Off, since files write that for an unknown place. Turn it on
    // for a sensor that is really there. No journal entry covers it.
    @Option(names = "--allow-origin", description = "Take 0,0 as a real place.")
    boolean allowOrigin;

    // Admits an id that looks like none; the gain was not measured. Off, since files write NA or NULL for a missing id.
    // Turn it on for a sensor that really has such a one. See journal/bugs/missing-feature-id.md.
    @Option(
            names = "--allow-id",
            paramLabel = "ID",
            showDefaultValue = Visibility.NEVER,
            description = "Take this as a real id, though it seems to be none, as NA does.")
    List<String> allowedIds = new ArrayList<>();

    @Option(
            names = "--positive",
            paramLabel = "NE|NW|SE|SW",
            description = "The hemispheres in which positive coordinates lie, if the file leaves that in doubt.")
    @Nullable
    String positive;

    // Lets a file move sensors far or change their kind; the gain was not measured. Off, since another feed with the
    // same ids would overwrite them. Turn it on when they really changed. See journal/bugs/overlapping-feeds.md.
    @Option(
            names = "--allow-replace",
            description = "Let rows move a sensor over 1 km, change its kind, or shorten what it has.")
    boolean allowReplace;

    // Saves editing the rows that look swapped, as 1 of 88 was in a real file. Off, since turning them round unasked is
    // a guess. Turn it on once the reported rows prove to be swapped. See journal/import.md.
    @Option(names = "--fix-swapped", description = "Exchange lat and lon in the rows that are reported as swapped.")
    boolean fixSwapped;

    // Admits a real outlier that looks swapped; the gain was not measured. Off, since a swapped row lands in the wrong
    // country. Turn it on once the reported rows prove to be right. See journal/import.md.
    @Option(names = "--allow-swapped", description = "Take those rows as written.")
    boolean allowSwapped;

    // Shows a file's effect before it has one; the gain was not measured. Off, since an import is meant to load. Turn
    // it on for a file from a new source. No journal entry covers it.
    @Option(names = "--dry-run", description = "Report what would happen, and change nothing.")
    boolean dryRun;

    @Option(
            names = "--refused",
            paramLabel = "FILE",
            description = "Where to list refused rows; otherwise a temporary file.")
    @Nullable
    Path refusedFile;

    // Trains forecasts before any sensor is read: from a log of bays, 442 of 447 predicted matches were true. Off,
    // since it selects another kind of file. Turn it on for a file of past readings. See journal/history.md.
    @Option(names = "--history", description = "The rows are past readings: id, time and value.")
    boolean history;

    @Mixin
    HistoryOptions past = new HistoryOptions();

    // Lets a short history replace a kind's model; the gain was not measured. Off, since three sensors would replace
    // what thousands taught it. Turn it on when that model is wrong and the history is typical of the kind. See
    // journal/import.md and journal/interfaces.md.
    @Option(names = "--retrain", description = "Replace the model that a kind's sensors share, if it has one.")
    boolean retrain;

    @Override
    public Integer call() throws IOException {
        checkOptions();
        Path list = refusedFile != null ? refusedFile : Files.createTempFile("harbinger-refused-", ".csv");
        boolean listed = false;
        try (Writer out =
                new BufferedWriter(new OutputStreamWriter(Files.newOutputStream(list), StandardCharsets.UTF_8))) {
            ImportReport report = new ImportReport(out);
            cluster.asOperator(operator -> {
                addKinds(operator);
                return load(new RemoteRegistry(operator), report);
            });
            System.out.print((dryRun ? "Dry run: nothing was changed.\n" : "") + report.summary());
            listed = report.refused() > 0;
            System.out.print(listed ? "Every refused row is listed in " + list + "\n" : "");
            return listed ? SOME_REFUSED : 0;
        } finally {
            if (!listed && refusedFile == null) {
                Files.delete(list);
            }
        }
    }

    private void checkOptions() throws IOException {
        if (!Files.exists(file)) {
            throw new NoSuchFileException(file.toString());
        }
        BadUsage.unless(
                refusedFile == null || !Files.exists(refusedFile) || !Files.isSameFile(file, refusedFile),
                "--refused",
                "must not be the file to import");
        var _ = past.forImport(kind, retrain, dryRun);
        BadUsage.unless(
                positive == null || List.of("NE", "NW", "SE", "SW").contains(positive),
                "--positive",
                "must be NE, NW, SE or SW");
        BadUsage.unless(
                history || (past.zone == null && past.timeFormat == null && past.conversions.isEmpty() && !retrain),
                "--history",
                "is needed for --zone, --time-format, --convert and --retrain");
        BadUsage.unless(history || past.rows == null, "--history", "is needed for --rows");
        BadUsage.unless(
                stationCounts().equals(StationCounts.BIKES) || !history,
                "--counts",
                "cannot be used with --history; import each count by itself, with an --id-prefix such as docks:");
    }

    private StationCounts stationCounts() {
        return BadUsage.unlessUnderstood(() -> StationCounts.parse(counts));
    }

    private void addKinds(Operator operator) {
        for (Kind extra : stationCounts().extraKinds()) {
            if (operator.kinds().join().stream().noneMatch(known -> known.name().equals(extra.name()))) {
                BadUsage.unless(
                        !dryRun,
                        "--dry-run",
                        "cannot check rows of the kind " + extra.name()
                                + ", which only a real import adds; leave out --counts to check the file");
                operator.putKind(extra).join();
            }
        }
    }

    private SensorImport.Swapped swapped() {
        BadUsage.unless(!(fixSwapped && allowSwapped), "--fix-swapped", "and --allow-swapped contradict each other");
        return fixSwapped
                ? SensorImport.Swapped.EXCHANGE
                : allowSwapped ? SensorImport.Swapped.KEEP : SensorImport.Swapped.REFUSE;
    }

    private ImportReport load(RemoteRegistry registry, ImportReport report) {
        Source source = reading.source(file);
        try (ProgressBar bar = new ProgressBar()) {
            if (history) {
                new HistoryImport(registry, past.forImport(kind, retrain, dryRun), report, bar).run(source);
            } else {
                new SensorImport(
                                registry,
                                new SensorImport.Options(
                                        kind,
                                        gateway,
                                        allowOrigin,
                                        allowReplace,
                                        swapped(),
                                        dryRun,
                                        attributes,
                                        allowedIds,
                                        positive),
                                report,
                                bar)
                        .counting(stationCounts())
                        .run(source);
            }
            return report;
        } catch (IOException | RuntimeException e) {
            if (registry.mayHaveSaved()) {
                System.err.printf(
                        Locale.ROOT,
                        "Stopped with at least %,d saved. Run the same command again to finish.%n",
                        report.accepted());
            }
            throw e instanceof IOException failure ? new UncheckedIOException(failure) : (RuntimeException) e;
        }
    }
}
