package org.harbinger.lab.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.harbinger.api.Kind;
import org.harbinger.api.Range;
import org.harbinger.cli.BadUsage;
import org.harbinger.cli.ProgressBar;
import org.harbinger.core.forecast.model.Fitter;
import org.harbinger.lab.savings.Fleet;
import org.harbinger.lab.savings.Savings;
import org.harbinger.lab.savings.SavingsPage;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "savings",
        description =
                "Replays your own history with no cluster, and sets Harbinger's contacts and wrong answers beside those of your polling.",
        footer = "  harbinger savings readings.csv --sensors docks.csv --kind bike-dock --gte 5")
@SuppressWarnings("NullAway.Init") // Set by picocli.
final class SavingsCommand implements Callable<Integer> {
    /** Searches an hour for each sensor. */
    private static final double LIGHT = 0.2;

    private static final double HEAVY = 10;

    @Spec
    CommandSpec spec;

    @Option(names = "--gte", paramLabel = "VALUE", description = "Searches ask for at least this.")
    @Nullable
    Double gte;

    @Option(names = "--gt", paramLabel = "VALUE", description = "Above.")
    @Nullable
    Double gt;

    @Option(names = "--lte", paramLabel = "VALUE", description = "At most.")
    @Nullable
    Double lte;

    @Option(names = "--lt", paramLabel = "VALUE", description = "Below.")
    @Nullable
    Double lt;

    @Option(
            names = "--poll-s",
            paramLabel = "SECONDS",
            description = "How often you poll today. By default, as often as the history's samples come.")
    @Nullable
    Long pollSeconds;

    @Option(
            names = "--radius-m",
            paramLabel = "METRES",
            description = "Of a search. By default, one that holds about ten sensors.")
    @Nullable
    Long radiusMeters;

    @Option(
            names = "--searches-per-hour",
            paramLabel = "N",
            split = ",",
            description = "Up to four levels of demand on the whole fleet. By default, 0.2 and 10 for each sensor.")
    @Nullable
    List<Double> searchesPerHour;

    @Option(names = "--plot", paramLabel = "FILE", description = "Where to write the plot, as SVG.")
    Path plot = Path.of("savings.svg");

    @Option(names = "--effort", description = "How long to train the kind's model: quick or thorough.")
    Fitter.Effort effort = Fitter.Effort.THOROUGH;

    @Mixin
    FleetOptions files;

    @Override
    public Integer call() throws IOException {
        Range range = range();
        checkOptions();
        PrintWriter notes = spec.commandLine().getErr();
        SavingsPage page;
        try (ProgressBar bar = new ProgressBar()) {
            Fleet fleet = files.read(bar, text -> {
                bar.close();
                notes.print(text);
                notes.flush();
            });
            int sensors = fleet.sensors().size();
            List<Double> levels = searchesPerHour != null
                    ? searchesPerHour.stream().sorted().toList()
                    : List.of(Math.ceil(LIGHT * sensors), HEAVY * sensors);
            Savings savings = new Savings(
                    fleet,
                    new Savings.Question(
                            range, presentPollSeconds(fleet), radiusMeters == null ? 0 : radiusMeters, levels, effort));
            page = new SavingsPage(savings, savings.run(bar::at));
            if (pollSeconds == null && fleet.recordedPollSeconds() == 0) {
                bar.close();
                notes.println(
                        "The history does not show how often you poll, so this takes 121 s. Give --poll-s to change that.");
            }
        }
        PrintWriter console = spec.commandLine().getOut();
        console.print("\n" + page.text());
        console.flush();
        Files.writeString(plot, page.plot());
        console.println("The plot is in " + plot);
        return ExitCode.OK;
    }

    private long presentPollSeconds(Fleet fleet) {
        long recordedSeconds = fleet.recordedPollSeconds();
        return pollSeconds != null ? pollSeconds : recordedSeconds > 0 ? recordedSeconds : Kind.FASTEST_POLL_SECONDS;
    }

    private Range range() {
        BadUsage.unless(
                gte != null || gt != null || lte != null || lt != null,
                "--gte",
                "or --gt, --lte or --lt is required: say what your searches ask for");
        BadUsage.unless(gte == null || gt == null, "--gt", "cannot be used together with --gte");
        BadUsage.unless(lte == null || lt == null, "--lt", "cannot be used together with --lte");
        double min = gt != null ? Math.nextUp(gt) : gte != null ? gte : Double.NEGATIVE_INFINITY;
        double max = lt != null ? Math.nextDown(lt) : lte != null ? lte : Double.POSITIVE_INFINITY;
        BadUsage.unless(min <= max, "the range", "leaves no value that could match");
        return new Range(min, max);
    }

    private void checkOptions() throws IOException {
        BadUsage.unless(
                pollSeconds == null || (pollSeconds >= 1 && pollSeconds <= 86_400),
                "--poll-s",
                "must be from 1 to 86400");
        BadUsage.unless(
                radiusMeters == null || (radiusMeters >= 1 && radiusMeters <= 1_000_000),
                "--radius-m",
                "must be from 1 to 1000000");
        BadUsage.unless(
                searchesPerHour == null
                        || (searchesPerHour.size() <= 4
                                && searchesPerHour.stream().allMatch(n -> n >= 1 && n <= 100_000)),
                "--searches-per-hour",
                "takes up to four numbers from 1 to 100000");
        Path folder = plot.toAbsolutePath().getParent();
        BadUsage.unless(
                folder != null && Files.isWritable(folder) && !Files.isDirectory(plot),
                "--plot",
                "must be a file in a folder that you can write to");
        for (Path input : List.of(files.history, files.list)) {
            BadUsage.unless(
                    !Files.exists(plot) || !Files.isSameFile(plot, input),
                    "--plot",
                    "must not be one of the files to read");
        }
    }
}
