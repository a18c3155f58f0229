package org.harbinger.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.harbinger.cluster.ClusterException.Reason;
import org.harbinger.cluster.node.Cluster;
import org.harbinger.runtime.Host;
import org.harbinger.runtime.Role;
import org.harbinger.sim.Machine;
import org.harbinger.sim.Simulation;

/** Simulated servers that host {@link Register} groups, with a table in place of the metadata. */
final class RegisterCluster {
    static final Duration PATIENCE = Duration.ofSeconds(30);

    final Simulation simulation;
    final List<String> names = new ArrayList<>();
    /** What the metadata would say: each group's confirmed servers, and those that it is moving to. */
    final Map<Long, List<String>> witnesses = new TreeMap<>();

    /** Hears of a group each time that any replica of it has applied a command. */
    LongConsumer onApplied = _ -> {};

    private final Map<String, Machine> machines = new TreeMap<>();
    private final Map<String, Cluster> running = new TreeMap<>();
    private final Map<Long, Map<Long, Long>> histories = new HashMap<>();
    private final Map<String, Host> hosts = new TreeMap<>();
    private final int tailBytes;

    RegisterCluster(long seed, int servers, int tailBytes) {
        this.simulation = new Simulation(seed);
        this.tailBytes = tailBytes;
        for (int i = 0; i < servers; i++) {
            String name = String.valueOf((char) ('a' + i));
            names.add(name);
            machines.put(name, simulation.addMachine(name, Role.SERVER, 1 + i % 2));
        }
        names.forEach(this::boot);
    }

    RegisterCluster(int servers) {
        this(1, servers, 4_096);
    }

    void boot(String name) {
        try {
            hosts.put(name, machine(name).boot());
            Cluster cluster = Cluster.open(
                    host(name),
                    new ClusterConfig("test", name, name + ":1", tailBytes, 2 * tailBytes, 64 << 20),
                    names);
            names.forEach(other -> cluster.rpc().learnAddresses(Map.of(other, other + ":1")));
            cluster.start(
                    group -> new Register(group.id(), this::checkSameHistory),
                    group -> CompletableFuture.completedFuture(witnesses.get(group)));
            running.put(name, cluster);
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    /** No two replicas ever apply different commands, or the same ones in another order. */
    private void checkSameHistory(long group, long index, long history) {
        Long earlier = histories.computeIfAbsent(group, _ -> new HashMap<>()).putIfAbsent(index, history);
        if (earlier != null && earlier != history) {
            throw new AssertionError("replicas of group " + group + " differ at index " + index);
        }
        onApplied.accept(group);
    }

    Host host(String name) {
        return hosts.get(name);
    }

    Machine machine(String name) {
        return machines.get(name);
    }

    void crash(String... servers) {
        Stream.of(servers).forEach(name -> machine(name).crash());
    }

    /** Cuts or mends the link between two servers, both ways. */
    void link(String one, String other, boolean up) {
        BiConsumer<Machine, Machine> change = up ? simulation.network()::mend : simulation.network()::cut;
        change.accept(machine(one), machine(other));
        change.accept(machine(other), machine(one));
    }

    Rpc rpc(String name) {
        return running.get(name).rpc();
    }

    Replicas on(String name) {
        return running.get(name).replicas();
    }

    /** Null if the server is down or has none. */
    Group replica(String name, long group) {
        return machine(name).isUp() ? on(name).local(group) : null;
    }

    Register register(String name, long group) {
        return (Register) replica(name, group).machine();
    }

    boolean isSound(String name, long group) {
        Group replica = replica(name, group);
        return replica != null && replica.isSound();
    }

    /** The running server that leads in the highest term. */
    Optional<String> leader(long group) {
        return names.stream()
                .filter(name ->
                        replica(name, group) != null && replica(name, group).isLeading())
                .filter(name -> !machine(name).isPaused())
                .max(Comparator.comparingInt(
                        name -> replica(name, group).status().term()));
    }

    void create(long group, String... servers) {
        witnesses.put(group, List.of(servers));
        await(on(servers[0]).create(group, ByteString.EMPTY, List.of(servers), PATIENCE));
        awaitSound(group, servers);
    }

    void place(String via, long group, String... servers) {
        witnesses.put(
                group,
                Stream.concat(witnesses.get(group).stream(), Stream.of(servers)).toList());
        await(on(via).place(group, names, List.of(servers), PATIENCE));
        witnesses.put(group, List.of(servers));
        awaitSound(group, servers);
    }

    void write(String via, long group, long value) {
        await(on(via).submit(group, names, Register.write(value, 100), PATIENCE));
    }

    /** A confirmed read, as soon as the server can make one. */
    long read(String name, long group) {
        runUntil(() -> isSound(name, group) && replica(name, group).status().waiting() == null);
        simulation.runFor(Duration.ofMillis(300));
        await(replica(name, group).confirmRead());
        return register(name, group).value;
    }

    /** Lets a good while pass, and checks that the group has no leader at any time. */
    void assertStuck(long group) {
        boolean led = simulation.runUntil(() -> leader(group).isPresent(), Duration.ofSeconds(20));
        assertThat(led).as(this::toString).isFalse();
    }

    /** Why a call fails. */
    Reason failureOf(CompletableFuture<?> call) {
        return await(call.handle((_, failure) ->
                failure == null ? null : ClusterException.of(failure).reason()));
    }

    void awaitSound(long group, String... servers) {
        runUntil(() -> Stream.of(servers).allMatch(name -> isSound(name, group)));
    }

    void runUntil(BooleanSupplier done) {
        assertThat(simulation.runUntil(done, PATIENCE)).as(this::toString).isTrue();
    }

    <T> T await(CompletableFuture<T> result) {
        return simulation.await(result, PATIENCE.multipliedBy(2));
    }

    @Override
    public String toString() {
        StringBuilder text = new StringBuilder(simulation + " " + witnesses);
        for (String name : names) {
            if (machine(name).isUp()) {
                on(name).groups().forEach(group -> text.append("\n" + name + " " + group.status()));
            }
        }
        return text.toString();
    }
}
