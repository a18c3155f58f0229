package org.harbinger.lab.replay;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.harbinger.field.scenario.Event.Action;
import org.harbinger.field.scenario.Event.Fault;
import org.harbinger.lab.load.Machines;
import org.harbinger.sim.SimDisk;

/** A scenario's faults, done to simulated machines. */
public final class SimMachines implements Machines {
    private record Copy(Fault fault, String server) {}

    private final Rig rig;
    private final Duration clockJump;
    private final Map<Copy, SimDisk.Image> copies = new HashMap<>();

    public SimMachines(Rig rig) {
        this.rig = rig;
        this.clockJump = Duration.ofHours(rig.simulation().newRandom().nextBoolean() ? 1 : -1);
    }

    @Override
    public List<String> servers() {
        return rig.servers().stream().map(SimServer::name).toList();
    }

    @Override
    public void copyDisks(Fault fault) {
        rig.servers()
                .forEach(server -> copies.put(
                        new Copy(fault, server.name()), server.machine().disk().copy()));
    }

    @Override
    public void harmServer(Fault fault, String name) {
        SimServer server = named(name);
        harm(fault.action(), server);
        if (fault.action() == Action.OLD_DISK) {
            server.machine().disk().restore(Objects.requireNonNull(copies.get(new Copy(fault, name))));
        }
    }

    @Override
    public void healServer(Fault fault, String name) {
        heal(fault.action(), named(name));
        copies.keySet().removeIf(copy -> copy.fault().equals(fault));
    }

    @Override
    public void harmGateway(Action action, int gateway) {
        harm(action, rig.gateways().get(gateway));
    }

    @Override
    public void healGateway(Action action, int gateway) {
        heal(action, rig.gateways().get(gateway));
    }

    private void harm(Action action, Station station) {
        switch (action) {
            case KILL, OLD_DISK -> station.crash();
            case PAUSE -> station.machine().pause();
            case CUT_OFF -> rig.simulation().network().isolate(station.machine());
            case CLOCK_JUMP -> station.machine().clock().jump(clockJump);
            case WIPE -> {
                station.crash();
                station.machine().disk().wipe();
            }
        }
    }

    private void heal(Action action, Station station) {
        switch (action) {
            case KILL, OLD_DISK, WIPE -> station.start();
            case PAUSE -> station.resume();
            case CUT_OFF -> rig.simulation().network().rejoin(station.machine());
            case CLOCK_JUMP -> station.machine().clock().jump(clockJump.negated());
        }
    }

    private SimServer named(String name) {
        return rig.servers().stream()
                .filter(server -> server.name().equals(name))
                .findFirst()
                .orElseThrow();
    }
}
