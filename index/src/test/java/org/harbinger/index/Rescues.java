package org.harbinger.index;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.harbinger.api.Gateway;
import org.harbinger.api.Kind;
import org.harbinger.api.Sensor;
import org.harbinger.index.admin.Admin;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.directory.BackedUp;
import org.harbinger.index.directory.Registry;
import org.harbinger.index.directory.Registry.Registered;
import org.harbinger.index.metadata.BackupMark;
import org.harbinger.index.metadata.GenerationMark;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.rescue.Rescue;
import org.harbinger.index.rescue.Rescued;
import org.harbinger.index.rescue.StoppedServer;
import org.harbinger.runtime.Role;
import org.harbinger.sim.Machine;
import org.harbinger.sim.Simulation;

/** What {@code harbinger rescue} does, and the restore of its file, in a simulation. */
public final class Rescues {
    /** What the backup holds. */
    public record File(
            Topology metadata,
            Map<String, ByteString> kindModels,
            List<Registered> rows,
            boolean lacksSensors,
            long seqFloor,
            List<String> report) {
        public List<Sensor> sensors() {
            return rows.stream().map(Registered::sensor).toList();
        }
    }

    private Rescues() {}

    /** The whole runbook: rescues these servers, and restores the file into a new cluster of three, to which the gateways move. */
    public static TestCluster replace(TestCluster old, List<String> survivors) {
        File file = rescue(old, survivors);
        TestCluster next = old.successor(3);
        next.takeGateways();
        next.await(restore(next.node(), file));
        return next;
    }

    /** Stops these servers, and rescues their folders. They stay stopped. */
    public static File rescue(TestCluster cluster, List<String> servers) {
        return await(cluster.sim, start(cluster, servers, Rescue.Aim.REPLACE_CLUSTER));
    }

    public static CompletableFuture<File> start(TestCluster cluster, List<String> servers, Rescue.Aim aim) {
        return start(
                cluster.sim,
                servers.stream().map(cluster::machine).toList(),
                name -> cluster.marks.containsKey(name) ? List.of(cluster.markOf(name)) : List.of(),
                aim);
    }

    /** The machines are stopped, and cannot start until it has ended. */
    public static CompletableFuture<File> start(
            Simulation sim, List<Machine> machines, Function<String, List<GenerationMark>> marks, Rescue.Aim aim) {
        List<Machine> used = new ArrayList<>(machines);
        return Futures.attempt(() -> {
                    try {
                        List<StoppedServer> stopped = new ArrayList<>();
                        for (Machine machine : machines) {
                            machine.crash();
                            StoppedServer server = StoppedServer.of(
                                    machine.name(), machine.boot().disk());
                            stopped.add(server.withMarks(marks.apply(server.name())));
                        }
                        return Rescue.run(stopped, aim, name -> {
                            used.add(sim.addMachine("copy of " + name, Role.SERVER, 2));
                            return used.getLast().boot();
                        });
                    } catch (IOException failure) {
                        throw new UncheckedIOException(failure);
                    }
                })
                .thenCompose(Rescues::backUp)
                .whenCompleteAsync(
                        (_, _) -> used.forEach(Machine::crash),
                        sim.observer().loops().getFirst());
    }

    public static File await(Simulation sim, CompletableFuture<File> rescue) {
        return sim.await(rescue, Duration.ofMinutes(5));
    }

    private static CompletableFuture<File> backUp(Rescued rescued) {
        Registry registry = rescued.node().registry();
        Map<String, ByteString> models = new TreeMap<>();
        List<Registered> rows = new ArrayList<>();
        return Futures.inTurn(
                        rescued.metadata().kinds(),
                        kind -> registry.kindModel(kind.name()).thenAccept(model -> models.put(kind.name(), model)))
                .thenCompose(_ -> list(registry, null, rows))
                .thenApply(_ -> new File(
                        rescued.metadata(),
                        models,
                        rows,
                        rescued.lacksSensors(),
                        rescued.seqFloor(),
                        rescued.report()));
    }

    private static CompletableFuture<Void> list(Registry registry, String cursor, List<Registered> into) {
        return registry.list(cursor, 70, true).thenCompose(page -> {
            into.addAll(page.sensors());
            return page.next() == null ? Futures.done() : list(registry, page.next(), into);
        });
    }

    /** The steps of {@code restore --old-cluster-stopped}, but for the keys. Gives the lines about what is still missing. */
    public static CompletableFuture<List<String>> restore(IndexNode node, File file) {
        return restore(node, file, true);
    }

    /** The same, or with the gateways left paused. */
    public static CompletableFuture<List<String>> restore(IndexNode node, File file, boolean oldClusterStopped) {
        Admin admin = node.admin();
        List<Gateway> gateways = List.copyOf(file.metadata.gateways());
        long highestSeq = file.rows.stream()
                .mapToLong(one -> one.reading() == null ? 0 : one.reading().seq())
                .reduce(file.seqFloor, Math::max);
        long highestVersion =
                file.rows.stream().mapToLong(Registered::version).max().orElse(1);
        return admin.markRestore(true)
                .thenCompose(_ -> Futures.inTurn(file.metadata.kinds(), kind -> restoreKind(node, kind, file)))
                .thenCompose(_ -> admin.restoreGateways(gateways, false))
                .thenCompose(_ -> oldClusterStopped
                        ? admin.beginTakeOver(highestSeq, highestVersion, file.metadata.statedGeneration())
                                .thenCompose(_ -> admin.restoreGateways(gateways, true))
                                .thenAccept(silent -> assertThat(silent).isEmpty())
                        : admin.beginRestore(highestSeq, highestVersion, false))
                .thenCompose(_ -> admin.restoreSensors(
                        file.rows.stream().map(BackedUp::of).toList()))
                .thenAccept(result -> assertThat(result.refused()).isEmpty())
                .thenCompose(_ -> file.lacksSensors ? admin.noteMissingSensors() : Futures.done())
                .thenCompose(_ -> admin.endRestore(BackupMark.NONE));
    }

    private static CompletableFuture<?> restoreKind(IndexNode node, Kind kind, File file) {
        ByteString model = file.kindModels.get(kind.name());
        return (kind.equals(node.topology().kind(kind.name()))
                        ? Futures.done()
                        : node.admin().putKind(kind))
                .thenCompose(
                        _ -> model.isEmpty() ? Futures.done() : node.registry().putKindModel(kind.name(), model));
    }
}
