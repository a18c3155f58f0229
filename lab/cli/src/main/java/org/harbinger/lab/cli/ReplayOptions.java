package org.harbinger.lab.cli;

import java.nio.file.Path;
import java.time.Duration;
import org.harbinger.core.forecast.model.Fitter;
import org.harbinger.field.scenario.Durations;
import org.harbinger.field.scenario.Scenario;
import org.harbinger.field.world.Timeline;
import org.harbinger.field.world.World;
import org.harbinger.index.metadata.Settings;
import org.harbinger.lab.load.ModelCache;
import org.harbinger.lab.replay.Replay;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The arguments of a run on the virtual clock, shared by {@code replay} and {@code compare}. */
@SuppressWarnings("NullAway.Init") // Set by picocli.
final class ReplayOptions {
    @Mixin
    WorldOptions worldOptions;

    @Option(names = "--out", paramLabel = "DIR", required = true, description = "Where report.json and summary.txt go.")
    Path out;

    @Option(names = "--servers", description = "How many index servers to run.")
    int servers = 3;

    @Option(names = "--shard-sensors", paramLabel = "N", description = "The usual size of a shard.")
    int shardSensors = Settings.DEFAULT.shardSensors();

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
            names = {"--cache", "--model-cache"},
            paramLabel = "DIR",
            description =
                    "Keeps the models fitted from history, and the runs of baselines that use no forecast, for later.")
    @Nullable
    Path cache;

    @Option(names = "--effort", description = "How long to train each kind's model: quick or thorough.")
    Fitter.Effort effort = Fitter.Effort.THOROUGH;

    Replay.Setup setup() {
        Scenario scenario = worldOptions.scenario();
        double share = sampleShare == null ? Replay.Setup.usualSampleShare(scenario) : sampleShare;
        return Replay.Setup.production(servers, Duration.ofMillis(Durations.parseMillis(warmUp)), share)
                .withShardSensors(shardSensors)
                .sizedFor(scenario);
    }

    /** Fits the city's models, or finds them in the cache. */
    ModelCache models(World world) {
        return new ModelCache(world, Timeline.virtual(world.scenario()), effort, cache);
    }
}
