package org.harbinger.lab.burn;

import java.time.Duration;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.harbinger.lab.evidence.FaultLog;
import org.harbinger.lab.replay.Replay;
import org.harbinger.sim.Simulation;

/** Carries out a {@link Plan}: starts and ends each fault, and has the operator look after the calms. */
final class Episodes {
    /** How long before and after an episode copies are made and the operator looks. */
    private static final long MARGIN_MILLIS = 5_000;

    private final Replay replay;
    private final Plan plan;
    private final Consumer<String> log;
    private final Simulation simulation;
    private final Fleet fleet;
    private final SimulatedOperator operator;
    private final HangUps hangUps;
    private final Chaos chaos;

    /** Make it before the replay is set up. */
    Episodes(Replay replay, Plan plan, RandomGenerator random, Consumer<String> log) {
        this.replay = replay;
        this.plan = plan;
        this.log = log;
        this.simulation = replay.rig().simulation();
        this.fleet = new Fleet(replay.rig(), plan, random);
        this.operator = new SimulatedOperator(replay, fleet, plan, random, log);
        this.hangUps = new HangUps(replay, random);
        this.chaos = new Chaos(replay.rig(), fleet, operator, hangUps, random);
    }

    SimulatedOperator operator() {
        return operator;
    }

    void setUp() {
        replay.setUp(plan.has(FaultKind.LONE_FOUNDER) ? fleet.foundAlone(replay.client()) : () -> {});
    }

    /** Call it after {@link #setUp}. */
    void schedule() {
        log.accept("the cluster is " + fleet);
        if (plan.has(FaultKind.HANG_UPS)) {
            hangUps.onWrites();
        }
        fleet.noteCreation();
        plan.episodes().forEach(this::schedule);
        Merges.schedule(replay, plan, this::at, log);
        MixedReleases.schedule(replay, plan, operator::hasSeenHealth, this::at, log);
    }

    private void schedule(Plan.Episode episode) {
        at(episode.fromMillis(), () -> {
            operator.episodeBegins();
            chaos.episodeBegins().ifPresent(log);
            long recoveredMillis = replay.timeline().unixMillis(episode.toMillis() + Plan.RECOVERY_MILLIS);
            replay.judge().fault(new FaultLog.Entry("episode", "any", simulation.nowMillis(), recoveredMillis));
        });
        for (Plan.Strike strike : episode.strikes()) {
            at(strike.fromMillis(), () -> {
                Chaos.Harm harm = chaos.strike(strike.kind());
                log.accept(strike.kind() + " begins: " + harm.what());
                at(strike.toMillis(), () -> {
                    log.accept(strike.kind() + " ends: " + harm.what());
                    harm.undo().run();
                });
            });
        }
        if (plan.has(FaultKind.OLD_DISK) || plan.has(FaultKind.OLD_DISK_BESIDE_PAUSE)) {
            at(episode.fromMillis() - MARGIN_MILLIS, chaos::copyDisks);
        }
        if (episode.has(FaultKind.DISASTER)) {
            at(episode.fromMillis() - MARGIN_MILLIS, operator::backUpForDisaster);
        }
        at(episode.toMillis() + MARGIN_MILLIS, operator::episodeEnds);
    }

    private void at(long scenarioMillis, Runnable task) {
        simulation.after(until(scenarioMillis), task);
    }

    Duration until(long scenarioMillis) {
        return Duration.ofMillis(replay.timeline().unixMillis(scenarioMillis) - simulation.nowMillis());
    }
}
