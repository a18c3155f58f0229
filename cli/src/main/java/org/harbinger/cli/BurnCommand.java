package org.harbinger.cli;

import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.harbinger.lab.burn.Campaign;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "burn",
        description =
                "Checks the promises under random faults on a virtual clock, one run for each seed. Exits 1 if any fails.",
        footer = "  harbinger burn --seeds 1..100 --threads 4")
@SuppressWarnings("NullAway.Init") // Set by picocli.
final class BurnCommand implements Callable<Integer> {
    private static final Pattern SEEDS = Pattern.compile("([0-9]{1,18})(?:\\.\\.([0-9]{1,18}))?");

    @Spec
    CommandSpec spec;

    @Option(names = "--seeds", paramLabel = "A..B", description = "One seed, or a range with both ends included.")
    String seeds = "1..10";

    @Option(names = "--threads", description = "How many seeds to run at a time.")
    int threads = Runtime.getRuntime().availableProcessors();

    @Option(
            names = "--trace",
            description = "Print each fault and each step of the operator among the servers' logs, one seed at a time.")
    boolean traced;

    @Override
    public Integer call() {
        Matcher range = SEEDS.matcher(seeds);
        if (!range.matches()) {
            throw new IllegalArgumentException("--seeds must be like 7 or 1..100, not '" + seeds + "'");
        }
        long first = Long.parseLong(range.group(1));
        long last = range.group(2) == null ? first : Long.parseLong(range.group(2));
        if (last < first) {
            throw new IllegalArgumentException("--seeds ends before it begins");
        }
        if (threads < 1 || threads > 1_024) {
            throw new IllegalArgumentException("--threads must be from 1 to 1024");
        }
        if (!traced) {
            // The servers would log every fault that they are put through.
            System.setProperty("org.slf4j.simpleLogger.defaultLogLevel", "off");
        }
        boolean passed = new Campaign(spec.commandLine().getOut(), traced).run(first, last, traced ? 1 : threads);
        return passed ? ExitCode.OK : ExitCode.SOFTWARE;
    }
}
