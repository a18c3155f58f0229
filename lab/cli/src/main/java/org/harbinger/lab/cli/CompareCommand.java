package org.harbinger.lab.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.harbinger.field.world.World;
import org.harbinger.lab.baseline.Baseline;
import org.harbinger.lab.baseline.Baselines;
import org.harbinger.lab.compare.Comparison;
import org.harbinger.lab.compare.Tuning;
import org.harbinger.lab.harness.Harness;
import org.harbinger.lab.load.ModelCache;
import org.harbinger.lab.replay.Replay;
import org.harbinger.lab.report.Report;
import org.harbinger.lab.report.ReportFiles;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "compare",
        description =
                "Replays a scenario, tunes each baseline to the same quality, prints their contacts and draws error"
                        + " against contacts. Exits 1 if the replay fails.",
        footer = "  harbinger compare scenarios/harborline-day.yaml --duration 2h --out out/compare")
@SuppressWarnings("NullAway.Init") // Set by picocli.
final class CompareCommand implements Callable<Integer> {
    @Spec
    CommandSpec spec;

    @Mixin
    ReplayOptions options;

    @Option(
            names = "--baselines",
            paramLabel = "NAME",
            split = ",",
            description = "Tunes only these, and poll. The best baseline is then the best of these.")
    List<String> names = Arrays.stream(Baseline.values()).map(Baseline::label).toList();

    @Override
    public Integer call() throws IOException {
        List<Baseline> wanted = names.stream().map(Baseline::named).toList();
        Replay.Setup setup = options.setup();
        World world = options.worldOptions.world();
        Files.createDirectories(options.out);
        PrintWriter progress = spec.commandLine().getErr();
        progress.println("Fitting the models.");
        ModelCache models = options.models(world);
        Replay replay = new Replay(world, models, setup);
        CompletableFuture<Report> product = CompletableFuture.supplyAsync(
                replay::run, task -> Thread.ofPlatform().daemon().start(task));
        Baselines baselines = new Baselines(new Harness(world, setup.sampleShare()), models::models);
        var tuned = Tuning.inParallel(baselines, options.cache, wanted, progress::println);
        progress.println("The baselines are tuned. Waiting for the replay.");
        Report report = product.join();
        PrintWriter console = spec.commandLine().getOut();
        console.print(new Comparison(report, tuned).write(replay.describe(new ReportFiles(report)), options.out));
        console.flush();
        return report.failures().isEmpty() ? ExitCode.OK : ExitCode.SOFTWARE;
    }
}
