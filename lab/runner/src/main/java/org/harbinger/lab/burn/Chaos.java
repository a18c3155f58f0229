package org.harbinger.lab.burn;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.harbinger.lab.replay.Rig;
import org.harbinger.lab.replay.SimServer;
import org.harbinger.lab.replay.Station;
import org.harbinger.sim.Machine;
import org.harbinger.sim.NetworkConditions;
import org.harbinger.sim.SimClock;
import org.harbinger.sim.SimDisk;
import org.harbinger.sim.SimNetwork;

/**
 * Does a {@link FaultKind} to machines picked at random, gateways included.
 *
 * <p>The one limit is the fault model's: only one server loses data until the operator has seen the cluster repaired.
 * Meanwhile anything else may happen to the others, and a further loss of data becomes a loss of power.
 */
final class Chaos {
    /** A fault in force. */
    record Harm(String what, Runnable undo) {}

    private static final double GATEWAY_SHARE = 0.2;

    private final Rig rig;
    private final SimulatedOperator operator;
    private final RandomGenerator random;
    private final SimNetwork network;
    private final Map<String, List<SimDisk.Image>> oldDisks = new HashMap<>();

    Chaos(Rig rig, SimulatedOperator operator, RandomGenerator random) {
        this.rig = rig;
        this.operator = operator;
        this.random = random;
        this.network = rig.simulation().network();
        rig.stations().forEach(this::setDrift);
    }

    /** Keeps a copy of each server's disk, for {@link FaultKind#OLD_DISK} to put back. */
    void copyDisks() {
        rig.servers()
                .forEach(
                        server -> oldDisksOf(server).add(server.machine().disk().copy()));
    }

    Harm strike(FaultKind kind) {
        SimServer server = pick(rig.servers());
        Station station = random.nextDouble() < GATEWAY_SHARE ? pick(rig.gateways()) : server;
        Machine machine = station.machine();
        SimDisk disk = server.machine().disk();
        return switch (kind) {
            case CRASH -> harm(machine, station::crash, station::start);
            case POWER_LOSS -> harm(machine, () -> losePower(station), station::start);
            case PAUSE -> harm(machine, machine::pause, station::resume);
            case PAUSE_AT_SEND -> harm(machine, station::pauseAtNextSend, station::resume);
            case SUSPEND -> harm(machine, machine::suspend, station::resume);
            case SUSPEND_ALL -> suspendAll();
            case CUT_OFF -> harm(machine, () -> network.isolate(machine), () -> network.rejoin(machine));
            case PARTITION -> partition();
            case ONE_WAY_CUTS -> cutOneWay(station);
            case ROUGH_NETWORK -> roughen(machine);
            case CLOCK_JUMP -> jumpClock(machine);
            case BUSY_CPU -> harm(machine, () -> machine.lag(drawMillis(1, 300)), () -> machine.lag(Duration.ZERO));
            case SLOW_DISK ->
                harm(server.machine(), () -> disk.slow(drawMillis(10, 8_000)), () -> disk.slow(SimDisk.USUAL_SYNC));
            case SLOW_DISKS_ALL -> slowAllDisks();
            case FULL_DISK -> harm(server.machine(), () -> disk.setFull(true), () -> disk.setFull(false));
            case CRASH_ALL -> stopAll(Station::crash);
            case POWER_LOSS_ALL -> stopAll(Chaos::losePower);
            case WIPE -> loseData(server, disk::wipe);
            case OLD_DISK -> loseData(server, () -> putBackOldDisk(server));
            case DAMAGED_DISK -> loseData(server, disk::damage);
            case REPLACE -> replace(server);
            case DRAIN -> harm(server.machine(), () -> operator.drain(server), () -> operator.undrain(server));
        };
    }

    private Harm suspendAll() {
        List<Station> stations = random.nextBoolean() ? rig.stations() : List.copyOf(rig.servers());
        stations.forEach(station -> station.machine().suspend());
        return new Harm(stations.size() + " machines", () -> stations.forEach(Station::resume));
    }

    private Harm partition() {
        List<Station> side =
                rig.stations().stream().filter(_ -> random.nextBoolean()).toList();
        List<Machine[]> links = new ArrayList<>();
        for (Station from : rig.stations()) {
            for (Station to : rig.stations()) {
                if (side.contains(from) != side.contains(to)) {
                    links.add(new Machine[] {from.machine(), to.machine()});
                }
            }
        }
        return cut(side.stream().map(Station::machine).toList().toString(), links);
    }

    private Harm cutOneWay(Station station) {
        boolean deaf = random.nextBoolean();
        double share = random.nextBoolean() ? 1 : 0.5;
        List<Machine[]> links = new ArrayList<>();
        for (Station other : rig.stations()) {
            if (random.nextDouble() < share) {
                Machine[] outward = {station.machine(), other.machine()};
                links.add(deaf ? new Machine[] {outward[1], outward[0]} : outward);
            }
        }
        return cut(station.machine() + (deaf ? " cannot hear " : " cannot reach ") + links.size(), links);
    }

    private Harm cut(String what, List<Machine[]> links) {
        links.forEach(link -> network.cut(link[0], link[1]));
        return new Harm(what, () -> links.forEach(link -> network.mend(link[0], link[1])));
    }

    private Harm roughen(Machine machine) {
        NetworkConditions rough = new NetworkConditions(
                drawMillis(1, 200), drawMillis(1, 500), drawShare(), drawShare(), drawShare(), drawMillis(5, 20_000));
        if (random.nextBoolean()) {
            network.setConditions(rough);
            return new Harm("all " + rough, () -> network.setConditions(NetworkConditions.CALM));
        }
        network.setConditions(machine, rough);
        return new Harm(machine + " " + rough, () -> network.setConditions(machine, null));
    }

    private Harm jumpClock(Machine machine) {
        Duration jump = drawMillis(1_000, 30L * 86_400_000).multipliedBy(random.nextBoolean() ? 1 : -1);
        machine.clock().jump(jump);
        return new Harm(machine + " by " + jump, () -> machine.clock().jump(jump.negated()));
    }

    private Harm slowAllDisks() {
        List<SimDisk> disks =
                rig.servers().stream().map(server -> server.machine().disk()).toList();
        Duration maxSync = drawMillis(20, 2_000);
        disks.forEach(disk -> disk.slow(maxSync));
        return new Harm("all " + maxSync, () -> disks.forEach(disk -> disk.slow(SimDisk.USUAL_SYNC)));
    }

    private Harm stopAll(Consumer<Station> stop) {
        List<SimServer> servers = List.copyOf(rig.servers());
        servers.forEach(stop);
        return new Harm(
                "all", () -> servers.forEach(server -> rig.simulation().after(drawMillis(1, 5_000), server::start)));
    }

    private Harm loseData(SimServer server, Runnable loss) {
        losePower(server);
        if (!operator.hasSeenRepair()) {
            return new Harm(server.name() + " (only loses power)", server::start);
        }
        loss.run();
        operator.noteLossOfData();
        return new Harm(server.name(), server::start);
    }

    private void putBackOldDisk(SimServer server) {
        List<SimDisk.Image> copies = oldDisksOf(server);
        if (!copies.isEmpty()) {
            server.machine().disk().restore(pick(copies));
        }
    }

    private Harm replace(SimServer server) {
        if (!operator.hasSeenRepair()) {
            return loseData(server, () -> {});
        }
        rig.retire(server);
        operator.noteLossOf(server);
        return new Harm(server.name(), () -> {
            SimServer successor = rig.addServer();
            setDrift(successor);
            successor.start();
        });
    }

    private void setDrift(Station station) {
        int limit = SimClock.MAX_DRIFT_PPM;
        station.machine().clock().drift(Math.clamp(random.nextInt(-2 * limit, 2 * limit + 1), -limit, limit));
    }

    private List<SimDisk.Image> oldDisksOf(SimServer server) {
        return oldDisks.computeIfAbsent(server.name(), _ -> new ArrayList<>());
    }

    private Duration drawMillis(long least, long most) {
        return Duration.ofMillis(Plan.logUniform(random, least, most));
    }

    private double drawShare() {
        return random.nextBoolean() ? 0 : random.nextDouble(0.4);
    }

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    private static void losePower(Station station) {
        station.machine().losePower();
        station.crash();
    }

    private static Harm harm(Machine victim, Runnable begin, Runnable undo) {
        begin.run();
        return new Harm(victim.name(), undo);
    }
}
