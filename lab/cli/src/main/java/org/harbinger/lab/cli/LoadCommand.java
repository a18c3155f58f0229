package org.harbinger.lab.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.harbinger.api.Refusal;
import org.harbinger.api.WireNames;
import org.harbinger.field.world.Timeline;
import org.harbinger.field.world.World;
import org.harbinger.lab.traffic.Slot;
import org.harbinger.lab.trial.LoadSteps;
import org.harbinger.lab.trial.Stage;
import org.harbinger.lab.trial.Trial;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "load",
        description = {
            "Drives a scenario against a running cluster, and records what it sees for `check`.",
            "The steps are city, then traffic, then read-back. Writes need HARBINGER_TOKEN."
        },
        footer = {
            "  harbinger load peak.yaml --url http://index1:8080 --step city --field field1 --origin $T",
            "  harbinger load peak.yaml --url http://index1:8080 --origin $T --part 0 --parts 2 --out run"
        })
@SuppressWarnings("NullAway.Init") // Set by picocli.
final class LoadCommand implements Callable<Integer> {
    private enum Step {
        CITY,
        SETTLE,
        TRAFFIC,
        READ_BACK
    }

    @Mixin
    WorldOptions worldOptions;

    @Option(names = "--url", required = true, split = ",", paramLabel = "URL", description = "The servers. Repeat it.")
    List<String> urls;

    @Option(names = "--step", description = "city, settle (after a city step in several parts), traffic or read-back.")
    String step = "traffic";

    @Option(
            names = "--origin",
            paramLabel = "UNIX_MS",
            description = "When measuring starts, as the fields were told. For the city step, a guess will do.")
    @Nullable
    Long originUnixMillis;

    @Option(
            names = "--field",
            split = ",",
            paramLabel = "HOST",
            showDefaultValue = Visibility.NEVER,
            description = "City step: the fields' hosts. With G gateways and n hosts, gateway g is on host g * n / G.")
    List<String> fieldHosts = new ArrayList<>();

    @Option(names = "--base-port", description = "City step: gateway g listens on this port plus g.")
    int basePort = 9000;

    @Option(names = "--part", description = "This process's number, from 0. Part 0 also carries out the events.")
    int part;

    @Option(names = "--parts", description = "How many processes share the step.")
    int parts = 1;

    // Picks the faults' victims from the cluster as it is just before the run; the gain was not measured. Off, since
    // only one load may do it. Turn it on for part 0 of a scenario with faults. See journal/scale.md.
    @Option(
            names = "--plan-faults",
            description = "Part 0: 15 s before the origin, picks the faults' victims and writes faults.csv.")
    boolean planFaults;

    @Option(names = "--out", paramLabel = "DIR", description = "Where the evidence goes, and where read-back finds it.")
    Path folder = Path.of("evidence");

    @Option(
            names = "--most-settling",
            paramLabel = "SECONDS",
            description = "The longest wait for shards to stop moving.")
    int mostSettlingSeconds = 300;

    @Option(
            names = "--stages",
            paramLabel = "FILE",
            description = "Traffic to follow the scenario. Each line has seconds, servers, java or plain, and a rate.")
    @Nullable
    Path stagesFile;

    @Mixin
    LoadOptions loadOptions;

    @Override
    public Integer call() throws IOException {
        Step chosen = WireNames.parse(Step.class, "--step", step);
        Refusal.require(
                chosen == Step.READ_BACK || chosen == Step.SETTLE || originUnixMillis != null,
                "--origin",
                "is needed for this step");
        Refusal.require(chosen != Step.CITY || !fieldHosts.isEmpty(), "--field", "is needed for the city step");
        Timeline timeline = new Timeline(Objects.requireNonNullElse(originUnixMillis, 0L));
        Slot slot = new Slot(part, parts);
        Trial.Options options = loadOptions.options(false, false);
        World world = loadOptions.applyTo(worldOptions.world());
        String token = System.getenv().getOrDefault("HARBINGER_TOKEN", "");
        List<Stage> stages = stagesFile == null ? List.of() : Stage.read(stagesFile);
        Consumer<String> progress = System.out::println;
        try (LoadSteps steps = new LoadSteps(world, urls, token, stages, options, progress)) {
            switch (chosen) {
                case CITY -> {
                    steps.city(timeline, slot, fieldHosts, basePort);
                    if (parts == 1) {
                        steps.settle(mostSettlingSeconds);
                    }
                }
                case SETTLE -> steps.settle(mostSettlingSeconds);
                case TRAFFIC -> steps.traffic(timeline, slot, planFaults, folder);
                case READ_BACK -> steps.readBack(slot, folder);
            }
        }
        return 0;
    }
}
