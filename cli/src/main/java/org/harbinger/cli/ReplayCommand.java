package org.harbinger.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.harbinger.core.forecast.Fitter;
import org.harbinger.field.scenario.Durations;
import org.harbinger.field.scenario.Scenario;
import org.harbinger.field.world.Timeline;
import org.harbinger.field.world.World;
import org.harbinger.lab.load.ModelCache;
import org.harbinger.lab.replay.Replay;
import org.harbinger.lab.report.Report;
import org.harbinger.lab.report.ReportFiles;
import org.jspecify.annotations.Nullable;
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
    @Spec
    CommandSpec spec;

    @Mixin
    WorldOptions worldOptions;

    @Option(names = "--out", paramLabel = "DIR", required = true, description = "Where report.json and summary.txt go.")
    Path out;

    @Option(names = "--servers", description = "How many index servers to run.")
    int servers = 3;

    @Option(names = "--warm-up", description = "How long the cluster is under load before measuring starts.")
    String warmUp = "1h";

    @Option(
            names = "--sample",
            paramLabel = "SHARE",
            description =
                    "The share of the clients whose answers are checked and scored. By default 40 clients or 5%%, whichever is more.")
    @Nullable
    Double sampleShare;

    @Option(
            names = "--model-cache",
            paramLabel = "DIR",
            description = "Keeps the models fitted from history, for later runs.")
    @Nullable
    Path modelCache;

    @Option(names = "--effort", description = "How long to train each kind's model: quick or thorough.")
    Fitter.Effort effort = Fitter.Effort.THOROUGH;

    @Override
    public Integer call() throws IOException {
        Scenario scenario = worldOptions.scenario();
        double share = sampleShare == null ? Replay.Setup.usualSampleShare(scenario) : sampleShare;
        Replay.Setup setup = Replay.Setup.production(servers, Duration.ofMillis(Durations.parseMillis(warmUp)), share);
        World world = worldOptions.world();
        Files.createDirectories(out);
        Replay replay = new Replay(world, new ModelCache(world, Timeline.virtual(scenario), effort, modelCache), setup);
        Report report = replay.run();
        PrintWriter console = spec.commandLine().getOut();
        console.print(replay.describe(new ReportFiles(report)).write(out));
        console.flush();
        return report.failures().isEmpty() ? ExitCode.OK : ExitCode.SOFTWARE;
    }
}
