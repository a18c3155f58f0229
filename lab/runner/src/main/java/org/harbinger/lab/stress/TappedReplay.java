package org.harbinger.lab.stress;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.harbinger.api.Area;
import org.harbinger.field.scenario.Event;
import org.harbinger.field.scenario.Scenario;
import org.harbinger.field.world.City;
import org.harbinger.field.world.World;
import org.harbinger.lab.evidence.Geometry;
import org.harbinger.lab.load.ModelCache;
import org.harbinger.lab.load.Schedule;
import org.harbinger.lab.replay.Replay;
import org.harbinger.lab.report.Report;
import org.harbinger.lab.report.ReportFiles;
import org.harbinger.lab.traffic.Traffic;
import org.jspecify.annotations.Nullable;

/** One replay, in which the contacts are counted apart for the sensors that a herd asks about or a lost server led. */
final class TappedReplay {
    private static final long PROGRESS_MILLIS = 300_000;

    /** A count is null if the scenario has no such event. Only the first herd and the first loss are followed. */
    record Outcome(
            Report report,
            ReportFiles files,
            Tap.@Nullable Count herded,
            Tap.@Nullable Count orphaned,
            double repairSeconds) {}

    private final World world;
    private final Replay.Setup setup;
    private final Replay replay;
    private final List<Tap> taps = new ArrayList<>();
    private @Nullable Tap orphaned;

    TappedReplay(World world, ModelCache models, Replay.Setup setup) {
        this.world = world;
        this.setup = setup;
        replay = new Replay(world, models, setup);
    }

    /** A twin's machines are spared the scenario's faults. */
    Outcome run(boolean twin, Consumer<String> progress) {
        Scenario scenario = world.scenario();
        replay.setUp();
        replay.judge().onContact(contact -> taps.forEach(tap -> tap.add(contact)));
        Tap herded = scenario.events(Event.Herd.class).stream()
                .findFirst()
                .map(this::tapOf)
                .orElse(null);
        if (herded != null) {
            taps.add(herded);
        }
        Loss loss = new Loss(replay, world.city(), twin, tap -> {
            orphaned = tap;
            taps.add(tap);
        });
        scenario.events(Event.Fault.class).stream()
                .filter(Loss::isLoss)
                .findFirst()
                .ifPresent(loss::follow);
        Schedule schedule = new Schedule(replay.client(), replay.timeline());
        for (long millis = -setup.warmUp().toMillis();
                millis < scenario.durationMillis();
                millis += Math.max(PROGRESS_MILLIS, scenario.durationMillis() / 12)) {
            String line = (twin ? "The twin" : "The replay") + " is at minute " + millis / 60_000 + ".";
            schedule.at(millis).thenRun(() -> progress.accept(line));
        }
        Report report = replay.audit(replay.client().await(replay.play(loss)));
        return new Outcome(
                report,
                replay.describe(new ReportFiles(report)),
                herded == null ? null : herded.count(),
                orphaned == null ? null : orphaned.count(),
                loss.repairSeconds());
    }

    /** The sensors of the herd's kind that its queries can reach, while it lasts. */
    private Tap tapOf(Event.Herd herd) {
        City city = world.city();
        Area.Circle reach = Traffic.reachOf(world.scenario(), city, herd);
        return new Tap(
                city,
                sensor -> city.kindName(sensor).equals(herd.kind())
                        && Geometry.metersOutside(reach, city.lat(sensor), city.lon(sensor)) <= 0,
                replay.timeline().unixMillis(herd.atMillis()),
                herd.lastsMillis());
    }
}
