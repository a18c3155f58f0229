package org.harbinger.peers;

import java.nio.file.Path;
import java.util.List;
import org.harbinger.field.scenario.Scenario;
import org.harbinger.field.world.World;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The two processes that {@code lab/peers/run} starts for each peer, and the plot that it draws at the end. */
@Command(
        name = "peers",
        subcommands = {Front.class, PeerRun.class, LatencyPlot.class})
public final class Peers {
    private Peers() {}

    public static void main(String[] arguments) {
        System.setProperty("io.netty.leakDetection.level", "disabled"); // It takes stack traces all day.
        System.exit(new CommandLine(new Peers())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .execute(arguments));
    }

    /** The arguments that pick the city. */
    @SuppressWarnings("NullAway.Init") // Set by picocli.
    static final class CityOptions {
        @Parameters(paramLabel = "SCENARIO")
        Path file;

        @Option(names = "--traces")
        @Nullable
        Path tracesFolder;

        @Option(names = "--seed")
        @Nullable
        Long seed;

        ReadingStream readings() {
            Scenario scenario = Scenario.read(file).overridden(seed, null);
            return new ReadingStream(World.load(scenario.withEvents(List.of()), tracesFolder));
        }
    }
}
