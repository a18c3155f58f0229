package org.harbinger.lab.stress;

import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.harbinger.cluster.Replicas;
import org.harbinger.core.geo.Cells;
import org.harbinger.field.scenario.Event;
import org.harbinger.field.scenario.Event.Action;
import org.harbinger.field.scenario.Event.Fault;
import org.harbinger.field.world.City;
import org.harbinger.index.admin.ClusterStatus;
import org.harbinger.index.admin.ClusterStatus.GroupStatus;
import org.harbinger.index.metadata.Topology;
import org.harbinger.lab.load.Machines;
import org.harbinger.lab.load.Schedule;
import org.harbinger.lab.replay.Replay;
import org.harbinger.lab.replay.SimMachines;

/**
 * Stands between a scenario's faults and the machines, and follows the loss of a server for good: which sensors it
 * led, and when every group has all its copies without it.
 *
 * <p>In a twin run it spares the machines. A replay repeats exactly up to the first fault, so the twin picks the same
 * server and the same sensors.
 */
final class Loss implements Machines {
    static final long COUNTED_MILLIS = 600_000;

    private static final long LOOK_AHEAD_MILLIS = 5000;
    private static final long LOOK_MILLIS = 1000;

    private final Replay replay;
    private final City city;
    private final Schedule schedule;
    private final Machines machines;
    private final boolean spares;
    private final Consumer<Tap> taps;
    private List<GroupStatus> groups = List.of();
    private Topology topology = Topology.EMPTY;
    private String lost = "";
    private double repairSeconds = Double.NaN;

    /** {@code taps} is given the count of the lost server's sensors, as it is lost. */
    Loss(Replay replay, City city, boolean spares, Consumer<Tap> taps) {
        this.replay = replay;
        this.city = city;
        this.spares = spares;
        this.taps = taps;
        schedule = new Schedule(replay.client(), replay.timeline());
        machines = new SimMachines(replay.rig());
    }

    static boolean isLoss(Fault fault) {
        return fault.action() == Action.KILL
                && fault.lastsMillis().isEmpty()
                && fault.target() != Event.Target.ANY_GATEWAY;
    }

    /** Asks for the cluster's status each second, from just before the fault until it is repaired. */
    void follow(Fault fault) {
        look(fault, fault.atMillis() - LOOK_AHEAD_MILLIS);
    }

    private void look(Fault fault, long atMillis) {
        schedule.at(atMillis).thenRun(() -> {
            boolean repairing = !lost.isEmpty();
            if (!repairing) {
                replay.client()
                        .call(node -> CompletableFuture.completedFuture(node.topology()))
                        .thenAccept(metadata -> topology = metadata);
            }
            replay.client().status().thenAccept(status -> note(fault, status, repairing));
            if (!(repairing && spares) && Double.isNaN(repairSeconds) && atMillis < fault.atMillis() + COUNTED_MILLIS) {
                look(fault, atMillis + LOOK_MILLIS);
            }
        });
    }

    private void note(Fault fault, ClusterStatus status, boolean repairing) {
        groups = status.groups();
        int copies = Math.clamp(status.servers().size() - 1, Replicas.SMALLEST_SIZE, Replicas.LARGEST_SIZE);
        boolean repaired = groups.stream()
                .allMatch(group -> group.copies() >= copies && !group.members().contains(lost));
        if (repairing && repaired && !groups.isEmpty() && Double.isNaN(repairSeconds)) {
            repairSeconds = (double) schedule.nowNanos() / 1e9 - (double) fault.atMillis() / 1e3;
        }
    }

    /** From the loss until every group had all its copies again; NaN if they never did. */
    double repairSeconds() {
        return repairSeconds;
    }

    @Override
    public void harmServer(Fault fault, String server) {
        if (isLoss(fault) && lost.isEmpty()) {
            lost = server;
            Set<Long> led = groups.stream()
                    .filter(group -> group.leader().equals(server))
                    .map(GroupStatus::id)
                    .collect(Collectors.toUnmodifiableSet());
            long fromMillis = replay.timeline().unixMillis(fault.atMillis());
            taps.accept(new Tap(city, sensor -> led.contains(shardOf(sensor)), fromMillis, COUNTED_MILLIS));
        }
        unlessSpared(() -> machines.harmServer(fault, server));
    }

    private long shardOf(int sensor) {
        return topology.shardAt(city.kindName(sensor), Cells.of(city.lat(sensor), city.lon(sensor)))
                .group();
    }

    @Override
    public List<String> servers() {
        return machines.servers();
    }

    @Override
    public void copyDisks(Fault fault) {
        machines.copyDisks(fault);
    }

    @Override
    public void healServer(Fault fault, String server) {
        unlessSpared(() -> machines.healServer(fault, server));
    }

    @Override
    public void harmGateway(Action action, int gateway) {
        unlessSpared(() -> machines.harmGateway(action, gateway));
    }

    @Override
    public void healGateway(Action action, int gateway) {
        unlessSpared(() -> machines.healGateway(action, gateway));
    }

    private void unlessSpared(Runnable step) {
        if (!spares) {
            step.run();
        }
    }
}
