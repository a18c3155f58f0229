package org.harbinger.lab.burn;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.harbinger.cluster.Group;
import org.harbinger.cluster.StateMachine;
import org.harbinger.index.Founding;
import org.harbinger.index.IndexNode;
import org.harbinger.index.NodeConfig;
import org.harbinger.index.placement.GroupRole;
import org.harbinger.lab.replay.Replay;
import org.harbinger.lab.replay.Rig;
import org.harbinger.lab.replay.SimServer;
import org.harbinger.runtime.Host;
import org.harbinger.runtime.Role;
import org.harbinger.sim.Simulation;
import org.jspecify.annotations.Nullable;

/**
 * Replicas that have applied the same entries hold the same state, and a snapshot restores to the state that it was taken
 * of. State that a snapshot leaves out shows too, once a restored replica has applied what depends on it.
 *
 * <p>It looks between the simulation's tasks, and changes nothing in the cluster.
 */
final class ReplicaCheck {
    private static final int MOST_EXAMPLES = 2;

    /** A forced recovery begins a new history in a new term. */
    private record Position(long group, int term, long index) {}

    private record Copy(String server, Replicated state) {}

    private final Rig rig;
    private final Map<GroupRole, StateMachine> spares = spareMachines();
    private final List<String> differences = new ArrayList<>();
    private long comparisons;

    ReplicaCheck(Rig rig) {
        this.rig = rig;
    }

    void look() {
        Map<Position, Copy> firsts = new HashMap<>();
        for (SimServer server : rig.servers()) {
            SimServer.Life life = server.life();
            for (Group group : life == null ? List.<Group>of() : life.node().groups()) {
                if (group.isSound()) {
                    look(server.name(), group, firsts);
                }
            }
        }
    }

    private void look(String server, Group group, Map<Position, Copy> firsts) {
        GroupRole role = GroupRole.fromDescriptor(group.descriptor());
        Position position = new Position(group.id(), group.status().term(), group.appliedIndex());
        byte[] snapshot = snapshotOf(group.machine());
        Replicated state = Replicated.of(role, snapshot);
        Copy first = firsts.putIfAbsent(position, new Copy(server, state));
        if (first != null) {
            comparisons++;
            note(first.state().differenceFrom(state), position, first.server() + " and " + server);
        } else if (state.isOpen()) {
            note(state.differenceFrom(restored(role, snapshot)), position, server + " and its restored snapshot");
        }
    }

    private Replicated restored(GroupRole role, byte[] snapshot) {
        StateMachine spare = Objects.requireNonNull(spares.get(role));
        try {
            spare.restore(new ByteArrayInputStream(snapshot));
        } catch (IOException unreadable) {
            throw new UncheckedIOException(unreadable);
        }
        return Replicated.of(role, snapshotOf(spare));
    }

    private void note(@Nullable String difference, Position position, String between) {
        if (difference != null && differences.size() < MOST_EXAMPLES) {
            differences.add("replicas: at " + rig.simulation().nowMillis() + ", " + between + " differ at entry "
                    + position.index() + " of group " + position.group() + " in " + difference);
        }
    }

    /** The first few. */
    List<String> differences() {
        return differences;
    }

    /** How many pairs of replicas it has compared. */
    long comparisons() {
        return comparisons;
    }

    private static byte[] snapshotOf(StateMachine machine) {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        try {
            machine.snapshot().writeTo(out);
        } catch (IOException impossible) {
            throw new UncheckedIOException(impossible);
        }
        return out.toByteArray();
    }

    /** A machine of each role, from a lone server in a world of its own, whose time then stands still. */
    private static Map<GroupRole, StateMachine> spareMachines() {
        Simulation world = new Simulation(0);
        Host host = world.addMachine("spare", Role.SERVER, 1).boot();
        NodeConfig config = new NodeConfig("spare", "spare:7400", "", "", Map.of());
        IndexNode node = world.await(
                CompletableFuture.supplyAsync(
                        () -> IndexNode.start(host, config), host.loops().getFirst()),
                Duration.ofMinutes(1));
        world.await(node.createCluster(Founding.withDefaults(Replay.Setup.NO_TOKEN)), Duration.ofMinutes(1));
        Map<GroupRole, StateMachine> machines = new HashMap<>();
        for (Group group : node.groups()) {
            group.machine().leadershipChanged(false);
            machines.put(GroupRole.fromDescriptor(group.descriptor()), group.machine());
        }
        return machines;
    }
}
