package org.harbinger.lab.burn;

import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.harbinger.lab.evidence.Write;
import org.harbinger.lab.replay.Replay;
import org.harbinger.lab.report.Report;
import org.harbinger.runtime.Loop;
import org.harbinger.sim.Simulation;

/** What a simulated run is held to, beyond what the checker can see from outside. Make and close it on the run's thread. */
final class Oracles implements AutoCloseable {
    private static final Duration COMPARE_EVERY = Duration.ofSeconds(40);

    private final Replay replay;
    private final Simulation simulation;
    private final RandomGenerator random;
    private final LogWatch log;
    private final BucketCheck pace = new BucketCheck();
    private final ReplicaCheck replicas;
    private final ClockCheck clocks;
    private final Editor editor;

    /** {@code calm} says whether the cluster is over every fault. With {@code echoesLog}, the servers' logs still go to the standard error stream. */
    Oracles(Replay replay, RandomGenerator random, BooleanSupplier calm, boolean echoesLog) {
        this.replay = replay;
        this.random = random;
        simulation = replay.rig().simulation();
        log = LogWatch.open(echoesLog);
        replicas = new ReplicaCheck(replay.rig());
        editor = new Editor(replay, random);
        replay.judge().onContact(contact -> {
            pace.check(contact);
            editor.check(contact);
        });
        clocks = new ClockCheck(replay);
        Loop loop = replay.client().loop();
        var _ = loop.repeat(COMPARE_EVERY.toNanos(), replicas::look);
        var _ = loop.repeat(ClockCheck.PERIOD.toNanos(), () -> clocks.look(calm.getAsBoolean()));
    }

    /** Aims an edit at each end of a fault, and reads back after each episode. */
    void editAround(Plan plan) {
        if (plan.has(FaultKind.RESTORE)) {
            editor.spareRemovals();
        }
        for (Plan.Episode episode : plan.episodes()) {
            for (Plan.Strike strike : episode.strikes()) {
                if (strike.writes() == Plan.Writes.ANY) {
                    at(strike.fromMillis() - Plan.logUniform(random, 1, 1_000), editor::edit);
                    at(strike.toMillis() + Plan.logUniform(random, 1, 1_000), editor::edit);
                }
            }
            if (!episode.has(FaultKind.DISASTER)) {
                at(episode.toMillis() + Plan.RECOVERY_MILLIS, editor::readAllBack);
            }
        }
    }

    Editor editor() {
        return editor;
    }

    /** As {@link Replay#audit}, given the scenario's own writes. The editor must be idle. */
    Report audit(List<Write> writes) {
        replicas.look();
        return replay.audit(
                Stream.concat(writes.stream(), editor.writes().stream()).toList(), editor.fields());
    }

    /** Each begins with the name of what was broken, and a colon. */
    List<String> failures() {
        return Stream.of(
                        pace.overdrafts(),
                        editor.overdrafts(),
                        editor.lateWrites(),
                        replicas.differences(),
                        clocks.errors(),
                        log.surprises())
                .flatMap(List::stream)
                .toList();
    }

    long replicasCompared() {
        return replicas.comparisons();
    }

    @Override
    public void close() {
        log.close();
    }

    private void at(long scenarioMillis, Runnable task) {
        simulation.after(
                Duration.ofMillis(replay.timeline().unixMillis(scenarioMillis) - simulation.nowMillis()), task);
    }
}
