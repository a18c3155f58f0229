package org.harbinger.lab.burn;

import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.harbinger.api.ClusterVersion;
import org.harbinger.api.VersionRange;
import org.harbinger.lab.replay.Replay;
import org.harbinger.lab.replay.SimClient;
import org.harbinger.lab.replay.SimServer;

/**
 * A rolling upgrade amid a seed's faults, to a release that is this one but for speaking the next cluster version too. It
 * adds no restarts, and uses those that the faults bring.
 *
 * <p>At first each server starts with either release, so it also goes back. Once the operator has decided, each starts with the
 * new one, and the operator tries to finalize at the edges of faults. A run breaks off if a server cannot open its folder,
 * if the version rises before that decision, or if the servers of a healthy cluster disagree on it.
 */
final class MixedReleases {
    private static final long FIRST_SEED = 20_000_000;
    private static final int MOST_LEAD_MILLIS = 100;
    private static final VersionRange OLD = ClusterVersion.SPOKEN;
    private static final VersionRange NEW = new VersionRange(OLD.newest(), OLD.newest() + 1);

    private final Replay replay;
    private final RandomGenerator random;
    private final boolean mayCreateAnew;
    private final Consumer<String> log;
    private boolean decided;

    private MixedReleases(Replay replay, Plan plan, long seed, Consumer<String> log) {
        this.replay = replay;
        this.random = new SplittableRandom(seed);
        this.mayCreateAnew = plan.has(FaultKind.DISASTER);
        this.log = log;
    }

    /**
     * Mixes releases in every third of the newest seeds. Call it once the cluster has been created.
     *
     * @param at runs a task at a time of the scenario
     */
    static void schedule(
            Replay replay, Plan plan, BooleanSupplier healthy, BiConsumer<Long, Runnable> at, Consumer<String> log) {
        long seed = replay.world().scenario().seed();
        if (seed < FIRST_SEED || seed % 3 != 0) {
            return;
        }
        MixedReleases mix = new MixedReleases(replay, plan, seed, log);
        replay.rig().chooseReleasesBy(mix::choose);
        at.accept(mix.random.nextLong(Workload.DURATION_MILLIS / 2), () -> mix.decided = true);
        for (Plan.Episode episode : plan.episodes()) {
            // Before the episode's first try, since a new version reaches a server only with its next frame.
            at.accept(episode.fromMillis() - MOST_LEAD_MILLIS - 1, () -> mix.check(healthy.getAsBoolean()));
            for (Plan.Strike strike : episode.strikes()) {
                at.accept(strike.fromMillis() - Plan.logUniform(mix.random, 1, MOST_LEAD_MILLIS), mix::tryToFinalize);
                at.accept(strike.toMillis() + Plan.logUniform(mix.random, 1, 10_000), mix::tryToFinalize);
            }
        }
    }

    /** A new cluster has its founder's newest version, from which nobody could go back. */
    private VersionRange choose(SimServer server) {
        boolean mayFound = mayCreateAnew && server.machine().disk().usedBytes() == 0;
        VersionRange release = decided || (!mayFound && random.nextBoolean()) ? NEW : OLD;
        log.accept(server.name() + " starts, and speaks " + release);
        return release;
    }

    private void check(boolean healthy) {
        List<Integer> versions = replay.rig().servers().stream()
                .map(SimServer::life)
                .filter(Objects::nonNull)
                .map(life -> life.node().versions().inUse())
                .distinct()
                .toList();
        if ((healthy && versions.size() > 1) || (!decided && versions.contains(NEW.newest()))) {
            throw new IllegalStateException("the servers use cluster versions " + versions);
        }
    }

    private void tryToFinalize() {
        List<SimServer> servers = replay.rig().servers();
        if (decided && !servers.isEmpty()) {
            servers.get(random.nextInt(servers.size()))
                    .call(
                            SimClient.OPERATOR_TIMEOUT,
                            (life, _) -> life.node().upgrade().finalizeUpgrade())
                    .thenAccept(outcome -> {
                        if (outcome.previousVersion() != outcome.version()) {
                            log.accept("the upgrade is finalized: " + outcome);
                        }
                    });
        }
    }
}
