package org.harbinger.cluster;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.harbinger.sim.Machine;
import org.harbinger.sim.NetworkConditions;
import org.harbinger.sim.SimDisk;
import org.harbinger.sim.Simulation;

/**
 * Strikes a cluster at random. Any number of servers may be down or cut off at once, but only one at a time has a
 * wiped, old or damaged disk.
 */
final class Faults {
    private enum Kind {
        CRASH,
        POWER_LOSS,
        BLACKOUT,
        PAUSE,
        PAUSE_AT_SEND,
        SUSPEND,
        ISOLATE,
        ONE_WAY_CUT,
        BAD_NETWORK,
        SLOW_DISK,
        FULL_DISK,
        FAILING_SYNCS,
        BUSY_CPU,
        STALLED_LOOP,
        WIPE,
        OLD_DISK,
        DAMAGE,
        READ_ERROR
    }

    private final RegisterCluster cluster;
    private final Simulation simulation;
    private final RandomGenerator random;
    private final List<Kind> kinds = new ArrayList<>();
    private final Map<String, List<SimDisk.Image>> images = new TreeMap<>();
    private String badDisk;

    /** The seed also picks the mix, since some bugs show only when most kinds of fault are absent. */
    Faults(RegisterCluster cluster) {
        this.cluster = cluster;
        this.simulation = cluster.simulation;
        this.random = simulation.newRandom();
        while (kinds.isEmpty()) {
            Stream.of(Kind.values()).filter(_ -> random.nextBoolean()).forEach(kinds::add);
        }
        cluster.names.forEach(name -> images.put(
                name, new ArrayList<>(List.of(cluster.machine(name).disk().copy()))));
    }

    /** The longest that a fault lasts. */
    static Duration longest() {
        return Duration.ofSeconds(16);
    }

    void strike() {
        String name = anyServer();
        Machine machine = cluster.machine(name);
        images.get(name).add(machine.disk().copy());
        if (badDisk != null && isRepaired(badDisk)) {
            badDisk = null;
        }
        switch (kinds.get(random.nextInt(kinds.size()))) {
            case CRASH -> takeDown(name, machine::crash);
            case POWER_LOSS -> takeDown(name, machine::losePower);
            case BLACKOUT -> cluster.names.forEach(each -> takeDown(each, cluster.machine(each)::losePower));
            case PAUSE -> during(machine::pause, machine::resume);
            case PAUSE_AT_SEND -> during(machine::pauseAtNextSend, machine::resume);
            case SUSPEND -> during(machine::suspend, machine::resume);
            case ISOLATE ->
                during(
                        () -> simulation.network().isolate(machine),
                        () -> simulation.network().rejoin(machine));
            case ONE_WAY_CUT -> {
                Machine other = cluster.machine(anyServer());
                during(
                        () -> simulation.network().cut(machine, other),
                        () -> simulation.network().mend(machine, other));
            }
            case BAD_NETWORK ->
                during(
                        () -> simulation.network().setConditions(machine, badConditions()),
                        () -> simulation.network().setConditions(machine, null));
            case SLOW_DISK ->
                during(
                        () -> machine.disk().slow(Duration.ofMillis(random.nextInt(10, 1_000))),
                        () -> machine.disk().slow(SimDisk.USUAL_SYNC));
            case FULL_DISK ->
                during(() -> machine.disk().setFull(true), () -> machine.disk().setFull(false));
            case FAILING_SYNCS ->
                during(
                        () -> machine.disk().setFailingSyncs(true),
                        () -> machine.disk().setFailingSyncs(false));
            case BUSY_CPU -> during(() -> machine.lag(Duration.ofMillis(20)), () -> machine.lag(Duration.ZERO));
            case STALLED_LOOP ->
                machine.stallLastLoop(
                        Duration.ofMillis(random.nextLong(longest().toMillis())));
            case WIPE -> spoil(name, machine.disk()::wipe);
            case OLD_DISK -> spoil(name, () -> machine.disk().restore(anyImage(name)));
            case DAMAGE -> spoil(name, machine.disk()::damage);
            case READ_ERROR -> spoil(name, () -> machine.disk().makeUnreadable(""));
        }
    }

    private void spoil(String name, Runnable harm) {
        if (badDisk == null && cluster.machine(name).isUp()) {
            badDisk = name;
            takeDown(name, cluster.machine(name)::crash);
            harm.run();
        }
    }

    /** Repaired means that every group's leader has seen the server hold, durably, all that it should. */
    private boolean isRepaired(String name) {
        return cluster.machine(name).isUp()
                && cluster.witnesses.keySet().stream()
                        .allMatch(group -> cluster.leader(group)
                                .map(leader -> cluster.replica(leader, group).status())
                                .filter(status -> status.lagging().isEmpty()
                                        && status.learners().isEmpty())
                                .filter(status -> !status.voters().contains(name) || cluster.isSound(name, group))
                                .filter(_ -> cluster.isSound(name, group)
                                        || !cluster.witnesses.get(group).contains(name))
                                .isPresent());
    }

    private void takeDown(String name, Runnable how) {
        if (cluster.machine(name).isUp()) {
            during(how, () -> cluster.boot(name));
        }
    }

    private void during(Runnable begin, Runnable end) {
        begin.run();
        simulation.after(Duration.ofMillis(random.nextLong(longest().toMillis() >> random.nextInt(10))), end);
    }

    private NetworkConditions badConditions() {
        return new NetworkConditions(
                Duration.ofMillis(random.nextInt(20)),
                Duration.ofMillis(1 + random.nextInt(50)),
                random.nextDouble(0.4),
                random.nextDouble(0.3),
                random.nextDouble(0.3),
                Duration.ofMillis(1 + random.nextInt(8_000)));
    }

    private SimDisk.Image anyImage(String name) {
        return images.get(name).get(random.nextInt(images.get(name).size()));
    }

    private String anyServer() {
        return cluster.names.get(random.nextInt(cluster.names.size()));
    }
}
