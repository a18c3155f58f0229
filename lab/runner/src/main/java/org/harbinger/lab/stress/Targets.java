package org.harbinger.lab.stress;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.harbinger.api.Kind;
import org.harbinger.field.scenario.Event;
import org.harbinger.field.scenario.Scenario;
import org.harbinger.field.world.World;
import org.harbinger.lab.load.CityModels;
import org.harbinger.lab.report.QueryBook;
import org.harbinger.lab.report.Report;
import org.harbinger.lab.score.Gates;
import org.harbinger.lab.score.JumpBook;
import org.harbinger.lab.score.Limit;
import org.harbinger.lab.score.Score;
import org.harbinger.lab.score.Share;
import org.harbinger.lab.score.Slice;
import org.jspecify.annotations.Nullable;

/** The targets that a scenario's own events bring with them. A figure that could not be measured misses its target. */
final class Targets {
    static final int TWIN_BURST = 50;

    private static final long MINUTE_MILLIS = 60_000;
    /** A storm may cost this many contacts in a minute for each sensor that it covers. */
    private static final double STORM_CONTACTS_PER_SENSOR = 0.1;

    private static final int LEAST_ORPHANED = 50_000;

    private final World world;
    private final Report report;
    private final Score poll;
    private final List<Limit> targets = new ArrayList<>();

    private Targets(World world, Report report, Score poll) {
        this.world = world;
        this.report = report;
        this.poll = poll;
    }

    static List<Limit> of(World world, TappedReplay.Outcome run, TappedReplay.@Nullable Outcome twin, Score poll) {
        Targets all = new Targets(world, run.report(), poll);
        Scenario scenario = world.scenario();
        if (!scenario.events(Event.Jump.class).isEmpty()) {
            all.judgeJumps();
        }
        if (twin != null) {
            scenario.events(Event.Storm.class).stream()
                    .findFirst()
                    .ifPresent(storm -> all.judgeStorm(storm, twin.report()));
            if (run.herded() != null && twin.herded() != null) {
                all.judgeHerd(run.herded(), twin.herded());
            }
            if (run.orphaned() != null && twin.orphaned() != null) {
                all.judgeRecovery(run.orphaned(), twin.orphaned(), run.repairSeconds());
            }
            scenario.events(Event.Fault.class).stream()
                    .filter(Event.Fault::isOutage)
                    .findFirst()
                    .ifPresent(outage -> all.judgeOutage(outage, twin.report()));
        }
        return all.targets;
    }

    private void judgeStorm(Event.Storm storm, Report twin) {
        List<Integer> ours = report.contacts().byMinute();
        double worst = IntStream.range((int) (storm.atMillis() / MINUTE_MILLIS), ours.size())
                .mapToDouble(
                        minute -> ours.get(minute) - twin.contacts().byMinute().get(minute))
                .max()
                .orElse(Double.NaN);
        add("storm", "contacts above the twin's in any minute", worst, STORM_CONTACTS_PER_SENSOR * storm.sensors());
        addGatewayLoad("storm");
        Share unchecked = Share.NONE;
        for (var entry : report.score().kinds().entrySet()) {
            String kind = entry.getKey();
            Score.OfKind score = entry.getValue();
            if (storm.reachesMillis().isEmpty() || storm.reachesMillis().containsKey(kind)) {
                add(
                        "storm, from 1 minute, " + kind,
                        "true matches rejected",
                        measured(score.storm().rejected()),
                        0.01);
                // Bays turn over so fast in a rush hour that even the poller rejects several times 1%.
                add(
                        "storm, from 1 minute, " + kind,
                        "true matches rejected, beside the poller",
                        measured(score.storm().rejected()),
                        pollersRejected(kind));
                targets.add(Gates.calibration("storm, from 2 minutes, " + kind, score, Score.Period.STORM));
                targets.add(Gates.calibration("storm, as it leaves, " + kind, score, Score.Period.STORM_LEAVING));
                unchecked = unchecked.plus(score.storm().unchecked());
            }
        }
        add("storm, from 2 minutes", "storm sensors unchecked", measured(unchecked), 0.2);
        addSlices("storm", "slices failed from 5 minutes", Slice.Part.SETTLED_STORM);
    }

    private double pollersRejected(String kind) {
        Score.OfKind polled = poll.kinds().get(kind);
        return polled == null ? Double.NaN : measured(polled.storm().rejected());
    }

    private static double measured(Share share) {
        return share.whole() > 0 ? share.fraction() : Double.NaN;
    }

    private void judgeHerd(Tap.Count herded, Tap.Count small) {
        add("herd", "contacts over those of bursts of " + TWIN_BURST, ratio(herded, small), 1.1);
        add(
                "herd",
                "answered sensors read again within 5 s",
                (double) report.contacts().rereadWithin5s(),
                0);
        addSlices("herd", "slices failed in the last burst", Slice.Part.LAST_BURST);
    }

    private void judgeRecovery(Tap.Count orphaned, Tap.Count spared, double repairSeconds) {
        long wholeAgainMillis = report.faults().stream()
                .mapToLong(QueryBook.FaultEffect::wholeAgainMs)
                .max()
                .orElse(0);
        if (world.scenario().events(Event.Fault.class).stream()
                .anyMatch(fault -> fault.target() == Event.Target.FULLEST_INDEX)) {
            add(
                    "recovery",
                    "sensors short of 50,000 that the server led",
                    Math.max(0, LEAST_ORPHANED - orphaned.sensors()),
                    0);
        }
        add("recovery", "contacts over the fault-free ones", ratio(orphaned, spared), 1.1);
        // Rebuilding anything would contact sensors that the twin leaves alone.
        add(
                "recovery",
                "sensors contacted over the fault-free ones",
                (double) orphaned.contacted() / spared.contacted(),
                1.1);
        add("recovery", "seconds until answers are whole", (double) wholeAgainMillis / 1e3, 2);
        add("recovery", "seconds until every group has all its copies", repairSeconds, 120);
    }

    private void judgeOutage(Event.Fault outage, Report twin) {
        List<Integer> ours = report.contacts().byMinute();
        double worst = IntStream.range((int) (outage.endMillis() / MINUTE_MILLIS), ours.size())
                .mapToDouble(minute -> (double) ours.get(minute)
                        / Math.max(1, twin.contacts().byMinute().get(minute)))
                .max()
                .orElse(Double.NaN);
        add("outage", "contacts over the twin's in any later minute", worst, 3);
        addGatewayLoad("outage");
        addCalibration("outage, first minute back", Score.Period.FIRST_MINUTE_AFTER_OUTAGE);
        addCalibration("outage, first 10 minutes back", Score.Period.TEN_MINUTES_AFTER_OUTAGE);
    }

    private void judgeJumps() {
        List<JumpBook.Verdict> jumps = report.score().jumps();
        List<JumpBook.Verdict> seen =
                jumps.stream().filter(JumpBook.Verdict::seen).toList();
        add("jumps", "share that no answer showed", (double) (jumps.size() - seen.size()) / jumps.size(), 0.05);
        for (Kind kind : CityModels.kindsOf(world)) {
            seen.stream()
                    .filter(jump -> jump.kind().equals(kind.name()))
                    .mapToDouble(JumpBook.Verdict::longestWrongS)
                    .max()
                    .ifPresent(seconds -> add(
                            "jumps",
                            kind.name() + " seconds claimed wrongly",
                            seconds,
                            kind.maxAgeSecondsAt(Kind.FASTEST_POLL_SECONDS) + 60));
        }
    }

    private static double ratio(Tap.Count ours, Tap.Count twins) {
        return ours.sensors() == twins.sensors() ? (double) ours.contacts() / (double) twins.contacts() : Double.NaN;
    }

    private void addGatewayLoad(String event) {
        add(
                event,
                "most offered to a gateway in 5 s, over its capacity",
                report.contacts().peakGatewayLoad(),
                0.8);
    }

    private void addCalibration(String event, Score.Period period) {
        report.score()
                .kinds()
                .forEach((kind, score) -> targets.add(Gates.calibration(event + ", " + kind, score, period)));
    }

    private void addSlices(String event, String name, Slice.Part part) {
        List<Limit> slices = Gates.slices(part, report.score(), poll);
        boolean judged = !slices.isEmpty() && slices.stream().allMatch(Limit::judged);
        add(event, name, judged ? (double) slices.stream().filter(Limit::isOver).count() : Double.NaN, 0);
    }

    private void add(String event, String name, double value, double most) {
        targets.add(new Limit(event, name, value, most));
    }
}
