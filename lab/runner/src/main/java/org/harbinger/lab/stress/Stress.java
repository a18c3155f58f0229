package org.harbinger.lab.stress;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.harbinger.field.scenario.Event;
import org.harbinger.field.scenario.Scenario;
import org.harbinger.field.world.World;
import org.harbinger.lab.baseline.Baselines;
import org.harbinger.lab.harness.Harness;
import org.harbinger.lab.harness.Result;
import org.harbinger.lab.load.ModelCache;
import org.harbinger.lab.replay.Replay;
import org.harbinger.lab.report.Report;
import org.harbinger.lab.report.ReportFiles;
import org.harbinger.lab.score.Gates;
import org.harbinger.lab.score.Score;
import org.harbinger.lab.score.Slice;
import org.jspecify.annotations.Nullable;

/**
 * A scenario's replay beside what its targets are measured against: {@code poll}, and for a herd or a lost server a
 * twin run in which bursts are small and nothing fails.
 */
public final class Stress {
    private static final int TWIN_BURST = 50;
    /** A poller has no state that outlasts a few rounds. */
    private static final long POLL_WARM_UP_MILLIS = 600_000;

    private static final long MINUTE_MILLIS = 60_000;
    /** A storm may cost this many contacts in its first minute for each sensor that it covers. */
    private static final double STORM_CONTACTS_PER_SENSOR = 0.2;

    private final Ordeal.Outcome run;
    private final Ordeal.@Nullable Outcome twin;
    private final Report report;
    private final Score poll;
    private final Gates gates;
    private final List<Target> targets = new ArrayList<>();

    private Stress(Ordeal.Outcome run, Ordeal.@Nullable Outcome twin, Score poll) {
        this.run = run;
        this.twin = twin;
        this.poll = poll;
        report = run.report();
        gates = Gates.of(report.score(), poll);
        report.scenario().events(Event.Storm.class).stream().findFirst().ifPresent(this::judgeStorm);
        if (twin != null && run.herded() != null && twin.herded() != null) {
            judgeHerd(run.herded(), twin.herded());
        }
        if (twin != null && run.orphaned() != null && twin.orphaned() != null) {
            judgeRecovery(run.orphaned(), twin.orphaned());
        }
    }

    /** Runs the replay, its twin and the poller side by side, so the heap must hold two cities if there is a twin. */
    public static Stress run(World world, ModelCache models, Replay.Setup setup, Consumer<String> progress) {
        Scenario scenario = world.scenario();
        Baselines baselines =
                new Baselines(new Harness(world, setup.sampleShare(), POLL_WARM_UP_MILLIS), models::models);
        var poll = inBackground(() -> scenario.kinds().stream()
                .map(baselines::poll)
                .reduce(Result::plus)
                .orElseThrow());
        Scenario mild = scenario.withEvents(scenario.events().stream()
                .map(event -> event instanceof Event.Herd herd ? herd.withQueries(TWIN_BURST) : event)
                .toList());
        boolean twinned = !scenario.events(Event.Herd.class).isEmpty()
                || scenario.events(Event.Fault.class).stream().anyMatch(Loss::isLoss);
        var twin = twinned
                ? inBackground(() -> new Ordeal(World.of(mild, world.traces()), models, setup).run(true, progress))
                : null;
        Ordeal.Outcome run = new Ordeal(world, models, setup).run(false, progress);
        return new Stress(run, twin == null ? null : twin.join(), poll.join().score());
    }

    private static <T> CompletableFuture<T> inBackground(Supplier<T> work) {
        return CompletableFuture.supplyAsync(
                work, task -> Thread.ofPlatform().daemon().start(task));
    }

    /** Calm is the cheapest whole minute before the front. A front within a minute is charged both that it touches. */
    private void judgeStorm(Event.Storm storm) {
        List<Integer> byMinute = report.contacts().byMinute();
        int first = (int) (storm.atMillis() / MINUTE_MILLIS);
        int last = (int) Math.ceilDiv(storm.atMillis(), MINUTE_MILLIS);
        double aboveCalm = Double.NaN;
        if (first > 0 && last < byMinute.size()) {
            int calm = Collections.min(byMinute.subList(0, first));
            aboveCalm = byMinute.subList(first, last + 1).stream()
                    .mapToInt(count -> count - calm)
                    .sum();
        }
        add("storm", "contacts above calm in the first minute", aboveCalm, STORM_CONTACTS_PER_SENSOR * storm.sensors());
        add("storm", "busiest gateway's load over 5 s", report.contacts().peakGatewayLoad(), 0.8);
        report.score()
                .kinds()
                .forEach((kind, score) ->
                        add("storm", kind + " calibration from 2 minutes", score.stormCalibrationError(), 0.03));
        addSlices("storm", "slices failed from 5 minutes", Slice.Part.SETTLED_STORM);
    }

    private void judgeHerd(Tap.Count herded, Tap.Count small) {
        add("herd", "contacts over those of bursts of " + TWIN_BURST, ratio(herded, small), 1.2);
        add(
                "herd",
                "answered sensors read again within 5 s",
                (double) report.contacts().rereadWithin5s(),
                0);
        addSlices("herd", "slices failed in the last burst", Slice.Part.LAST_BURST);
    }

    private void judgeRecovery(Tap.Count orphaned, Tap.Count spared) {
        long wholeAgainMillis = report.faults().stream()
                .mapToLong(fault -> fault.wholeAgainMs())
                .max()
                .orElse(0);
        add("recovery", "contacts over the fault-free ones", ratio(orphaned, spared), 1.1);
        add("recovery", "seconds until answers are whole", (double) wholeAgainMillis / 1e3, 2);
        add("recovery", "seconds until there are three copies", run.repairSeconds(), 120);
    }

    private static double ratio(Tap.Count ours, Tap.Count twins) {
        return ours.sensors() == twins.sensors() ? (double) ours.contacts() / (double) twins.contacts() : Double.NaN;
    }

    private void addSlices(String event, String name, Slice.Part part) {
        boolean judged = Gates.isJudged(part, report.score());
        add(event, name, judged ? Gates.slices(part, report.score(), poll).size() : Double.NaN, 0);
    }

    private void add(String event, String name, double value, double most) {
        targets.add(new Target(event, name, value, most));
    }

    /** Whether no promise was broken, every gate passed and every target was met. */
    public boolean passed() {
        return report.failures().isEmpty()
                && gates.allPass()
                && targets.stream().allMatch(Target::met);
    }

    /** Writes the replay's files with all five gates and the targets, and {@code targets.txt}. Returns the text. */
    public String write(Path folder) throws IOException {
        ReportFiles files = run.files()
                .put("gates", gates.passes())
                .put("gate_failures", gates.failures())
                .put("targets", targets)
                .put("targets_met", passed());
        Findings findings = new Findings();
        findings.contacts(report.contacts().byMinute());
        if (twin != null) {
            twin.files().write(folder.resolve("twin"));
            count(files, findings, "herded", run.herded(), twin.herded());
            count(files, findings, "orphaned", run.orphaned(), twin.orphaned());
        }
        findings.slices(report.score(), poll);
        findings.verdict(gates, targets, passed());
        String summary = files.write(folder);
        Files.writeString(folder.resolve("targets.txt"), findings.toString());
        return summary + "\n" + findings;
    }

    private static void count(
            ReportFiles files, Findings findings, String name, Tap.@Nullable Count ours, Tap.@Nullable Count twins) {
        if (ours != null && twins != null) {
            files.put(name + ".run", ours).put(name + ".twin", twins);
            findings.count("The " + name + " sensors", ours);
            findings.count("The same in the twin", twins);
        }
    }
}
