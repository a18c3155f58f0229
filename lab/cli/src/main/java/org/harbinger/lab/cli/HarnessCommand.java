package org.harbinger.lab.cli;

import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import org.harbinger.core.forecast.Fitter;
import org.harbinger.field.world.Timeline;
import org.harbinger.field.world.World;
import org.harbinger.lab.baseline.Baselines;
import org.harbinger.lab.harness.Harness;
import org.harbinger.lab.harness.ProductPolicy;
import org.harbinger.lab.harness.Result;
import org.harbinger.lab.harness.Scorecard;
import org.harbinger.lab.load.CityModels;
import org.harbinger.lab.load.ModelCache;
import org.harbinger.lab.replay.Replay;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "harness",
        description = "Scores the forecaster and planner quickly, with no replication or faults. Prints contacts by"
                + " kind and purpose, errors in percent beside a poller's, and every gate.",
        footer = "  harbinger harness scenarios/harborline-day.yaml --duration 2h --kinds bike-dock")
@SuppressWarnings("NullAway.Init") // Set by picocli.
final class HarnessCommand implements Runnable {
    @Spec
    CommandSpec spec;

    @Mixin
    WorldOptions worldOptions;

    @Option(names = "--by-hour", description = "Also prints each hour's errors.")
    boolean byHour;

    @Option(names = "--model-cache", paramLabel = "DIR", description = "Keeps the fitted models, for later runs.")
    @Nullable
    Path modelCache;

    @Override
    public void run() {
        World world = worldOptions.world();
        List<String> chosen = world.scenario().kinds();
        CityModels models =
                new ModelCache(world, Timeline.virtual(world.scenario()), Fitter.Effort.THOROUGH, modelCache).models();
        Harness harness = new Harness(world, Replay.Setup.usualSampleShare(world.scenario()));
        Baselines baselines = new Baselines(harness, () -> models);
        Result poll = chosen.parallelStream()
                .map(baselines::poll)
                .reduce(Result::plus)
                .orElseThrow();
        Result ours = harness.run(chosen, _ -> ProductPolicy.factory(harness, models));
        PrintWriter out = spec.commandLine().getOut();
        out.print(Scorecard.of(ours, poll.score(), byHour));
        out.flush();
    }
}
