package org.harbinger.lab.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.util.concurrent.Callable;
import org.harbinger.field.world.World;
import org.harbinger.lab.replay.Replay;
import org.harbinger.lab.stress.Stress;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

@Command(
        name = "stress",
        description =
                "Replays a scenario beside the poller, and judges every gate and the targets of its storm, herd, jumps, outage or lost server. Exits 1 unless all hold.",
        footer = "  harbinger stress scenarios/threshold-herd.yaml --out out/herd")
@SuppressWarnings("NullAway.Init") // Set by picocli.
final class StressCommand implements Callable<Integer> {
    @Spec
    CommandSpec spec;

    @Mixin
    ReplayOptions options;

    @Override
    public Integer call() throws IOException {
        Replay.Setup setup = options.setup();
        World world = options.worldOptions.world();
        Files.createDirectories(options.out);
        Stress stress = Stress.run(
                world, options.models(world), setup, 1, spec.commandLine().getErr()::println);
        PrintWriter console = spec.commandLine().getOut();
        console.print(stress.write(options.out));
        console.flush();
        return stress.passed() ? ExitCode.OK : ExitCode.SOFTWARE;
    }
}
