package org.harbinger.lab.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.harbinger.api.Refusal;
import org.harbinger.field.world.World;
import org.harbinger.lab.baseline.Baselines;
import org.harbinger.lab.report.ReportFiles;
import org.harbinger.lab.stress.FiveSeeds;
import org.harbinger.lab.stress.Stress;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "judge",
        description =
                "Replays a scenario on five seeds drawn from the commit's hash, each beside five pollers, and judges every gate, the hourly rule and the scenario's targets. Exits 1 unless all hold.",
        footer = "  harbinger judge scenarios/harborline-day.yaml --traces traces --out out/day")
@SuppressWarnings("NullAway.Init") // Set by picocli.
final class JudgeCommand implements Callable<Integer> {
    private static final String STANDING = "standing.json";

    @Spec
    CommandSpec spec;

    @Mixin
    ReplayOptions options;

    @Option(
            names = "--commit",
            paramLabel = "HASH",
            description = "The commit to draw the seeds from. By default, the one checked out here.")
    @Nullable
    String commit;

    @Option(names = "--seeds", paramLabel = "N", split = ",", description = "These seeds instead, for tuning.")
    @Nullable
    List<Long> chosenSeeds;

    @Option(names = "--at-once", paramLabel = "N", description = "How many seeds run side by side.")
    int atOnce = 1;

    @Option(
            names = "--part",
            paramLabel = "0-4",
            description = "Runs only this one of the seeds, to spread them over machines.")
    @Nullable
    Integer part;

    // Judges seeds that ran on several machines; the gain was not measured. Off, since it runs none itself. Turn it on
    // after every --part has ended. No journal entry covers it.
    @Option(names = "--gather", description = "Runs nothing, and judges the seeds' folders that are in --out.")
    boolean gather;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Refusal.require(options.worldOptions.seed == null, "--seed", "is for one run; give --seeds or --commit");
        Refusal.require(atOnce >= 1, "--at-once", "must be 1 or more");
        List<Long> seeds = chosenSeeds != null
                ? chosenSeeds.stream().distinct().toList()
                : FiveSeeds.drawnFrom(commit == null ? checkedOut() : commit);
        PrintWriter console = spec.commandLine().getOut();
        if (part != null) {
            Refusal.require(part >= 0 && part < seeds.size(), "--part", "must be from 0 to " + (seeds.size() - 1));
            console.print(run(seeds.get(part)));
            console.flush();
            return ExitCode.OK;
        }
        if (!gather) {
            try (ExecutorService pool = Executors.newFixedThreadPool(atOnce)) {
                seeds.stream()
                        .map(seed -> CompletableFuture.runAsync(() -> run(seed), pool))
                        .toList()
                        .forEach(CompletableFuture::join);
            }
        }
        FiveSeeds verdict = new FiveSeeds(seeds.stream().map(this::standingOf).toList());
        console.print(verdict.write(options.worldOptions.scenario().name(), options.out));
        console.flush();
        return verdict.passed() ? ExitCode.OK : ExitCode.SOFTWARE;
    }

    private String run(long seed) {
        World world = options.worldOptions.world(seed);
        Stress stress = Stress.run(
                world,
                options.models(world),
                options.setup(),
                Baselines.STAGGERS,
                line -> spec.commandLine().getErr().println("Seed " + seed + ": " + line));
        try {
            String summary = stress.write(folderOf(seed));
            ReportFiles.JSON.writeValue(folderOf(seed).resolve(STANDING), stress.standing());
            return summary;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private FiveSeeds.Seed standingOf(long seed) {
        Path file = folderOf(seed).resolve(STANDING);
        Refusal.require(Files.exists(file), "--gather", "needs " + file);
        return ReportFiles.JSON.readValue(file, FiveSeeds.Seed.class);
    }

    private Path folderOf(long seed) {
        return options.out.resolve("seed-" + seed);
    }

    private static String checkedOut() throws IOException, InterruptedException {
        Process git = new ProcessBuilder("git", "rev-parse", "HEAD").start();
        String hash = new String(git.getInputStream().readAllBytes(), StandardCharsets.UTF_8).strip();
        Refusal.require(git.waitFor() == 0, "--commit", "is needed outside a git checkout");
        return hash;
    }
}
