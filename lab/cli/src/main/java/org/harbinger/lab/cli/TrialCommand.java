package org.harbinger.lab.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.harbinger.field.world.World;
import org.harbinger.lab.report.Report;
import org.harbinger.lab.trial.ClusterLayout;
import org.harbinger.lab.trial.Folders;
import org.harbinger.lab.trial.Spell;
import org.harbinger.lab.trial.Trial;
import org.harbinger.server.ClusterFolder;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "trial",
        description =
                "Runs a scenario on real processes in real time, then checks the promises and scores the answers.",
        footer = "  harbinger trial scenarios/every-fault.yaml --servers 5 --out runs/faults")
@SuppressWarnings("NullAway.Init") // Set by picocli.
final class TrialCommand implements Callable<Integer> {
    @Mixin
    WorldOptions worldOptions;

    @Option(
            names = "--out",
            required = true,
            paramLabel = "DIR",
            description = "For the report, the logs and the data.")
    Path folder;

    @Option(names = "--servers", paramLabel = "N", description = "How many index servers.")
    int servers = 3;

    @Mixin
    LoadOptions loadOptions;

    // Shows how a bulk load affects answers; there is no gain to measure. Off, since it changes the load that is timed.
    // Turn it on to try a cluster that grows in service. See journal/first-release.md.
    @Option(names = "--queries-while-loading", description = "Send the traffic while the sensors are registered too.")
    boolean queriesWhileLoading;

    // Finds the peak rate; there is no gain to measure. Off, since it lengthens the trial and ends in overload. Turn it
    // on to size a cluster, on idle cores. See journal/first-release.md.
    @Option(names = "--rising-rate", description = "Afterwards, find the highest rate inside the latency bounds.")
    boolean risingRate;

    @Option(
            names = "--then",
            split = ",",
            paramLabel = "RATE:SECONDS[:FORM]",
            description =
                    "Afterwards, warm the servers up and time each of these spells. FORM is json, gzip, packed or binary.")
    List<String> spells = List.of();

    @Option(
            names = "--watches",
            paramLabel = "N",
            description =
                    "Afterwards, time this many watches beside the traffic, and then asking their queries every 5 s.")
    int watches;

    @Option(
            names = "--pin",
            split = ",",
            paramLabel = "CORES",
            showDefaultValue = Visibility.NEVER,
            description = "Each server's cores, such as 0-3,4-7,8-11. Needs taskset.")
    List<String> pins = new ArrayList<>();

    @Option(
            names = "--jvm",
            paramLabel = "FLAG",
            showDefaultValue = Visibility.NEVER,
            description = "A flag for the servers' JVMs, such as --jvm=-Xmx4g. Repeat it.")
    List<String> jvmOptions = new ArrayList<>();

    @Option(
            names = "--index-option",
            paramLabel = "OPTION",
            showDefaultValue = Visibility.NEVER,
            description = "An option for every server, such as --index-option=--shard-sensors=5000. Repeat it.")
    List<String> indexOptions = new ArrayList<>();

    @Option(
            names = "--build",
            paramLabel = "DIR",
            description = "Run the servers from another checkout or unpacked release, to time it with this load.")
    @Nullable
    Path build;

    @Override
    public Integer call() throws IOException {
        Trial.Options options = loadOptions.options(queriesWhileLoading, risingRate);
        List<Spell> later = spells.stream().map(Spell::parse).toList();
        ClusterLayout layout = new ClusterLayout(
                folder,
                LabMain.class.getName(),
                worldOptions.arguments(),
                servers,
                0,
                pins,
                jvmOptions,
                indexOptions,
                build);
        World world = loadOptions.applyTo(worldOptions.world());
        try (var _ = Folders.lock(folder)) {
            Trial.prepare(folder);
            ClusterFolder.create(layout.credentials());
            Report report = new Trial(world, layout, options, later, watches, System.out::println)
                    .run(ClusterFolder.token(layout.credentials()));
            return report.failures().isEmpty() ? 0 : 1;
        }
    }
}
