package org.harbinger.lab.stress;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.harbinger.field.scenario.Event;
import org.harbinger.field.scenario.Scenario;
import org.harbinger.field.world.World;
import org.harbinger.lab.baseline.Baselines;
import org.harbinger.lab.harness.Harness;
import org.harbinger.lab.load.ModelCache;
import org.harbinger.lab.replay.Replay;
import org.harbinger.lab.report.Report;
import org.harbinger.lab.report.ReportFiles;
import org.harbinger.lab.score.Gates;
import org.harbinger.lab.score.Limit;
import org.harbinger.lab.score.Score;
import org.jspecify.annotations.Nullable;

/**
 * A scenario's replay beside what its gates and targets are measured against: {@code poll}, and for a storm, a herd, an
 * outage or a lost server a twin run with no storm, in which bursts are small, no app has a key of its own and nothing fails.
 */
public final class Stress {
    /** A target as {@code report.json} has it. */
    private record Target(String event, String name, double value, double most, boolean met) {
        static Target of(Limit limit) {
            return new Target(limit.subject(), limit.figure(), limit.value(), limit.allowed(), limit.met());
        }
    }

    private final TappedReplay.Outcome run;
    private final TappedReplay.@Nullable Outcome twin;
    private final Report report;
    private final List<Score> polls;
    private final Score poll;
    private final List<Limit> targets;

    private Stress(World world, TappedReplay.Outcome run, TappedReplay.@Nullable Outcome twin, List<Score> polls) {
        this.run = run;
        this.twin = twin;
        this.polls = polls;
        report = run.report();
        poll = polls.getFirst();
        targets = Targets.of(world, run, twin, poll);
    }

    /** Runs the replay, its twin and the pollers side by side, so the heap must hold two cities if there is a twin. */
    public static Stress run(
            World world, ModelCache models, Replay.Setup setup, int pollers, Consumer<String> progress) {
        Scenario scenario = world.scenario();
        Baselines baselines = new Baselines(new Harness(world, setup.sampleShare()), models::models);
        List<CompletableFuture<Score>> polls = IntStream.range(0, pollers)
                .mapToObj(stagger -> inBackground(() -> scenario.kinds().stream()
                        .map(kind -> baselines.poll(kind, stagger).score())
                        .reduce(Score::plus)
                        .orElseThrow()))
                .toList();
        boolean twinned = !scenario.events(Event.Herd.class).isEmpty()
                || !scenario.events(Event.Storm.class).isEmpty()
                || scenario.events(Event.Fault.class).stream()
                        .anyMatch(fault -> Loss.isLoss(fault) || fault.isOutage());
        var twin = twinned
                ? inBackground(() ->
                        new TappedReplay(World.of(mild(scenario), world.traces()), models, setup).run(true, progress))
                : null;
        TappedReplay.Outcome run = new TappedReplay(world, models, setup).run(false, progress);
        return new Stress(
                world,
                run,
                twin == null ? null : twin.join(),
                polls.stream().map(CompletableFuture::join).toList());
    }

    /** The twin's scenario. It keeps the faults, which its machines are spared. */
    private static Scenario mild(Scenario scenario) {
        return scenario.withLines(line -> line.app().isEmpty())
                .withEvents(scenario.events().stream()
                        .filter(event -> !(event instanceof Event.Storm))
                        .map(event -> event instanceof Event.Herd herd ? herd.withQueries(Targets.TWIN_BURST) : event)
                        .toList());
    }

    private static <T> CompletableFuture<T> inBackground(Supplier<T> work) {
        return CompletableFuture.supplyAsync(
                work, task -> Thread.ofPlatform().daemon().start(task));
    }

    /** What {@link FiveSeeds} needs of this run. */
    public FiveSeeds.Seed standing() {
        return new FiveSeeds.Seed(
                report.scenario().seed(),
                report.contacts().perSensorHour(),
                report.contacts().perSensorHourByKind(),
                report.failures(),
                targets,
                report.score(),
                polls);
    }

    /** Whether no promise was broken, every gate passed and every target was met. */
    public boolean passed() {
        return report.failures().isEmpty()
                && Gates.of(report.score(), poll).allPass()
                && targets.stream().allMatch(Limit::met);
    }

    /** Writes the replay's files with every gate and the targets, {@code targets.txt}, and a plot if there is a twin. Returns the text. */
    public String write(Path folder) throws IOException {
        ReportFiles files = run.files()
                .besidePoll(poll)
                .put("targets", targets.stream().map(Target::of).toList())
                .put("targets_met", passed());
        StressText findings = new StressText();
        findings.contacts("Contacts", report.contacts().byMinute());
        if (twin != null) {
            findings.contacts("The twin's", twin.report().contacts().byMinute());
            twin.files().write(folder.resolve("twin"));
            plot(twin.report(), folder.resolve("contacts.svg"));
            count(files, findings, "herded", run.herded(), twin.herded());
            count(files, findings, "orphaned", run.orphaned(), twin.orphaned());
        }
        findings.slices(report.score(), poll);
        findings.verdict(targets, passed());
        String summary = files.write(folder);
        Files.writeString(folder.resolve("targets.txt"), findings.toString());
        return summary + "\n" + findings;
    }

    private void plot(Report twins, Path file) throws IOException {
        String title = report.scenario().name() + ", seed " + report.scenario().seed();
        Files.writeString(
                file,
                ContactsPlot.of(
                        title, report.contacts().byMinute(), twins.contacts().byMinute()));
    }

    private static void count(
            ReportFiles files, StressText findings, String name, Tap.@Nullable Count ours, Tap.@Nullable Count twins) {
        if (ours != null && twins != null) {
            files.put(name + ".run", ours).put(name + ".twin", twins);
            findings.count("The " + name + " sensors", ours);
            findings.count("The same in the twin", twins);
        }
    }
}
