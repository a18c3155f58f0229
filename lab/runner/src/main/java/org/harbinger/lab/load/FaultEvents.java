package org.harbinger.lab.load;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.harbinger.field.scenario.Event;
import org.harbinger.field.scenario.Event.Action;
import org.harbinger.field.scenario.Event.Fault;
import org.harbinger.field.world.World;
import org.harbinger.index.admin.ClusterStatus.GroupStatus;
import org.harbinger.lab.evidence.FaultLog;
import org.harbinger.lab.evidence.Witness;

/** Begins and ends a scenario's faults on time. One that would outlast the run ends with it, unless it is for good. */
final class FaultEvents {

    private static final long OLD_DISK_MILLIS = 15 * 60_000;
    /** The busiest or fullest server is looked up this long ahead, since a status can take two seconds. */
    private static final long LOOK_AHEAD_MILLIS = 3000;

    private final World world;
    private final Schedule schedule;
    private final Machines machines;
    private final Witness witness;
    private final Victims victims;
    private final TreeSet<String> harmed = new TreeSet<>();
    private List<GroupStatus> groups = List.of();

    FaultEvents(World world, Schedule schedule, Machines machines, Witness witness) {
        this.world = world;
        this.schedule = schedule;
        this.machines = machines;
        this.witness = witness;
        victims = new Victims(world);
    }

    /** Completes when the last fault has ended. */
    CompletableFuture<Void> start() {
        List<CompletableFuture<?>> steps = new ArrayList<>();
        for (Fault fault : world.scenario().events(Fault.class)) {
            if (fault.atMillis() >= world.scenario().durationMillis()) {
                break;
            }
            if (fault.action() == Action.OLD_DISK && fault.target() != Event.Target.ANY_GATEWAY) {
                steps.add(schedule.at(fault.atMillis() - OLD_DISK_MILLIS).thenRun(() -> machines.copyDisks(fault)));
            }
            if (fault.target() == Event.Target.BUSIEST_INDEX || fault.target() == Event.Target.FULLEST_INDEX) {
                // Without a fresh status the last one serves.
                schedule.at(fault.atMillis() - LOOK_AHEAD_MILLIS)
                        .thenCompose(_ -> schedule.cluster().status())
                        .thenAccept(status -> schedule.cluster().loop().execute(() -> groups = status.groups()));
            }
            steps.add(schedule.at(fault.atMillis()).thenCompose(_ -> begin(fault)));
        }
        return CompletableFuture.allOf(steps.toArray(CompletableFuture[]::new));
    }

    private CompletableFuture<Void> begin(Fault fault) {
        Runnable heal = fault.target() == Event.Target.ANY_GATEWAY ? harmGateway(fault) : harmServers(fault);
        return fault.lastsMillis().isEmpty()
                ? CompletableFuture.allOf()
                : schedule.at(endMillis(fault)).thenRun(heal);
    }

    private Runnable harmGateway(Fault fault) {
        int gateway = victims.gateway();
        // A gateway has no disk, so a disk fault restarts it, and no wall clock, so a jump leaves it as it is.
        Action action =
                fault.action() == Action.WIPE || fault.action() == Action.OLD_DISK ? Action.KILL : fault.action();
        log(fault, world.city().gatewayId(gateway), endMillis(fault));
        if (action == Action.CLOCK_JUMP) {
            return () -> {};
        }
        machines.harmGateway(action, gateway);
        return () -> machines.healGateway(action, gateway);
    }

    private Runnable harmServers(Fault fault) {
        List<String> sound = machines.servers().stream()
                .filter(server -> !harmed.contains(server))
                .toList();
        List<String> targets = sound.isEmpty() || fault.target() == Event.Target.ALL_INDEX
                ? sound
                : List.of(victims.server(fault.target(), sound, groups));
        // The cluster must get over the loss of a server for good as quickly as over a restart.
        long endMillis = fault.lastsMillis().isEmpty() ? fault.atMillis() : endMillis(fault);
        log(
                fault,
                fault.target() == Event.Target.ALL_INDEX || targets.isEmpty()
                        ? FaultLog.ALL_SERVERS
                        : targets.getFirst(),
                endMillis);
        harmed.addAll(targets);
        targets.forEach(server -> machines.harmServer(fault, server));
        return () -> targets.forEach(server -> {
            harmed.remove(server);
            machines.healServer(fault, server);
        });
    }

    private long endMillis(Fault fault) {
        long durationMillis = world.scenario().durationMillis();
        return Math.min(durationMillis, fault.atMillis() + fault.lastsMillis().orElse(durationMillis));
    }

    private void log(Fault fault, String target, long endMillis) {
        witness.fault(new FaultLog.Entry(
                Event.spelling(fault.action()),
                target,
                schedule.cluster().clock().wallMillis(),
                schedule.timeline().unixMillis(endMillis + FaultLog.RECOVERY_MILLIS)));
    }
}
