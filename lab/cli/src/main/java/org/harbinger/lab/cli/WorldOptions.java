package org.harbinger.lab.cli;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.harbinger.field.scenario.Durations;
import org.harbinger.field.scenario.Event;
import org.harbinger.field.scenario.Scenario;
import org.harbinger.field.trace.Traces;
import org.harbinger.field.world.World;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The arguments that pick a simulated city, shared by every subcommand that builds one. */
@SuppressWarnings("NullAway.Init") // Set by picocli.
final class WorldOptions {
    @Parameters(index = "0", paramLabel = "SCENARIO", description = "The scenario file.")
    Path file;

    @Option(names = "--traces", paramLabel = "DIR", description = "Recorded traces. Without them, some are generated.")
    @Nullable
    Path tracesFolder;

    @Option(names = "--seed", description = "Overrides the scenario's seed.")
    @Nullable
    Long seed;

    @Option(names = "--duration", description = "Overrides the scenario's duration, such as 90s or 2h.")
    @Nullable
    String duration;

    @Option(names = "--sources", description = "Which source sensors to replay: all, tuning or held-out.")
    String sources = "all";

    @Option(
            names = "--kinds",
            paramLabel = "KIND",
            split = ",",
            description = "A quicker city with only these kinds, which have the gateways to themselves.")
    @Nullable
    List<String> kinds;

    @Option(
            names = "--max-age",
            paramLabel = "AGE",
            description = "Overrides every kind's max_age_s, such as 30m; 365d is as good as none.")
    @Nullable
    String maxAge;

    Scenario scenario() {
        Scenario whole = Scenario.read(file).overridden(seed, duration);
        Scenario part = kinds == null ? whole : whole.only(kinds);
        return maxAge == null
                ? part
                : part.withMaxAgeSeconds(Math.clamp(Durations.parseMillis(maxAge) / 1000, 0, Integer.MAX_VALUE));
    }

    World world() {
        return world(seed);
    }

    World world(@Nullable Long chosenSeed) {
        Scenario scenario = scenario().overridden(chosenSeed, null);
        Traces.Part part = part();
        return World.of(scenario, Traces.load(scenario, tracesFolder).only(part));
    }

    /** The arguments with which another process builds the same world. */
    List<String> arguments() {
        List<String> arguments = new ArrayList<>(List.of(file.toAbsolutePath().toString(), "--sources=" + sources));
        if (tracesFolder != null) {
            arguments.add("--traces=" + tracesFolder.toAbsolutePath());
        }
        if (seed != null) {
            arguments.add("--seed=" + seed);
        }
        if (duration != null) {
            arguments.add("--duration=" + duration);
        }
        if (kinds != null) {
            arguments.add("--kinds=" + String.join(",", kinds));
        }
        if (maxAge != null) {
            arguments.add("--max-age=" + maxAge);
        }
        return arguments;
    }

    private Traces.Part part() {
        for (Traces.Part part : Traces.Part.values()) {
            if (Event.spelling(part).equals(sources.toLowerCase(Locale.ROOT))) {
                return part;
            }
        }
        throw new IllegalArgumentException("--sources must be all, tuning or held-out, not '" + sources + "'");
    }
}
