package org.harbinger.lab.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import org.harbinger.field.world.World;
import org.harbinger.lab.baseline.Baseline;
import org.harbinger.lab.baseline.Baselines;
import org.harbinger.lab.compare.BaselineReport;
import org.harbinger.lab.compare.Comparison;
import org.harbinger.lab.compare.Tuning;
import org.harbinger.lab.harness.Harness;
import org.harbinger.lab.load.CityModels;
import org.harbinger.lab.replay.Replay;
import org.harbinger.lab.report.Report;
import org.harbinger.lab.report.ReportFiles;
import org.harbinger.sim.TaskProfiler;
import org.harbinger.sim.TaskProfiler.LongTask;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "replay",
        description =
                "Runs a scenario against the servers' own code on a virtual clock, checks the promises and scores the answers. A seed repeats exactly. Exits 1 if the run fails.",
        footer = "  harbinger replay scenarios/every-fault.yaml --servers 5 --out out/every-fault")
@SuppressWarnings("NullAway.Init") // Set by picocli.
final class ReplayCommand implements Callable<Integer> {
    private static final int LONGEST_TASKS = 20;

    @Spec
    CommandSpec spec;

    @Mixin
    ReplayOptions options;

    @Option(
            names = "--policy",
            paramLabel = "NAME",
            description = "Tunes and scores a baseline in place of the servers: poll, poll-tuned, cache, demand-poll,"
                    + " demand-cache, band, band-gated, rank, report-all, report-demand, naive, never or oracle.")
    String policy = Comparison.PRODUCT;

    @Override
    public Integer call() throws IOException {
        Baseline baseline = policy.equals(Comparison.PRODUCT) ? null : Baseline.named(policy);
        Replay.Setup setup = options.setup();
        World world = options.worldOptions.world();
        Files.createDirectories(options.out);
        PrintWriter console = spec.commandLine().getOut();
        if (baseline != null) {
            CityModels models = baseline.usesModels() ? options.models(world).models() : null;
            Baselines baselines =
                    new Baselines(new Harness(world, setup.sampleShare()), () -> Objects.requireNonNull(models));
            var tuned = Tuning.inParallel(
                    baselines,
                    options.cache,
                    List.of(baseline),
                    spec.commandLine().getErr()::println);
            console.print(BaselineReport.write(world, baseline, tuned, options.out));
            console.flush();
            return ExitCode.OK;
        }
        Replay replay = new Replay(world, options.models(world), setup);
        try (TaskProfiler profiler =
                new TaskProfiler(replay.rig().simulation(), Executors.newSingleThreadScheduledExecutor())) {
            Report report = replay.run();
            console.print(replay.describe(new ReportFiles(report)).write(options.out));
            console.flush();
            printLongest(profiler.longest());
            return report.failures().isEmpty() ? ExitCode.OK : ExitCode.SOFTWARE;
        }
    }

    /** These depend on the machine, so they stay out of the report, which a seed repeats exactly. */
    private void printLongest(List<LongTask> tasks) {
        PrintWriter console = spec.commandLine().getErr();
        console.println("The longest tasks, in real CPU time:");
        tasks.stream()
                .limit(LONGEST_TASKS)
                .forEach(task -> console.printf(
                        Locale.ROOT,
                        "%6d ms %s at %d s, and %d times over 10 ms: %s%n",
                        task.cpu().toMillis(),
                        task.onLoop() ? "on a loop" : "in the background",
                        task.at().toSeconds(),
                        task.count(),
                        task.name()));
        console.flush();
    }
}
