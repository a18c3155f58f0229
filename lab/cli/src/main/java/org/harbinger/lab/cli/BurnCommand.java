package org.harbinger.lab.cli;

import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import java.util.stream.Stream;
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

    private static final int LONGEST_RANGE = 1_000_000;

    @Spec
    CommandSpec spec;

    @Option(
            names = "--seeds",
            paramLabel = "A..B",
            description = "Seeds, and ranges with both ends included, such as 7,20..30.")
    String seeds = "1..10";

    @Option(names = "--threads", description = "How many seeds to run at a time.")
    int threads = Runtime.getRuntime().availableProcessors();

    // Shows what led to a failure; the gain was not measured. Off, since it prints much and runs one seed at a time.
    // Turn it on for a seed that failed. No journal entry covers it.
    @Option(
            names = "--trace",
            description = "Print each fault and each step of the operator among the servers' logs, one seed at a time.")
    boolean traced;

    @Override
    public Integer call() {
        long[] chosen = Stream.of(seeds.split(",", -1))
                .flatMapToLong(BurnCommand::parseRange)
                .toArray();
        if (threads < 1 || threads > 1_024) {
            throw new IllegalArgumentException("--threads must be from 1 to 1024");
        }
        boolean passed = new Campaign(spec.commandLine().getOut(), traced).run(chosen, traced ? 1 : threads);
        return passed ? ExitCode.OK : ExitCode.SOFTWARE;
    }

    private static LongStream parseRange(String text) {
        Matcher range = SEEDS.matcher(text.strip());
        if (!range.matches()) {
            throw new IllegalArgumentException("--seeds must be like 7 or 1..100, not '" + text + "'");
        }
        long first = Long.parseLong(range.group(1));
        long last = range.group(2) == null ? first : Long.parseLong(range.group(2));
        if (last < first || last - first >= LONGEST_RANGE) {
            throw new IllegalArgumentException(
                    "a range in --seeds must hold from 1 to " + LONGEST_RANGE + " seeds, unlike " + text);
        }
        return LongStream.rangeClosed(first, last);
    }
}
