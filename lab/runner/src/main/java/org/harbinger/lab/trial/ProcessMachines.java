package org.harbinger.lab.trial;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.harbinger.field.scenario.Event;
import org.harbinger.field.scenario.Event.Action;
import org.harbinger.field.scenario.Event.Fault;
import org.harbinger.field.world.World;
import org.harbinger.lab.load.Machines;

/** Faults on real processes, carried out in order on a thread of their own. */
final class ProcessMachines implements Machines, AutoCloseable {
    private static final long JUMP_MILLIS = 3_600_000;
    /** Long enough for a stopped process's writes to land. */
    private static final long SETTLE_MILLIS = 20;

    @FunctionalInterface
    private interface Step {
        void run() throws IOException, InterruptedException;
    }

    private final LocalCluster cluster;
    private final World world;
    private final Consumer<Throwable> onFailure;
    private final ExecutorService hands = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("faults").daemon().factory());

    ProcessMachines(LocalCluster cluster, World world, Consumer<Throwable> onFailure) {
        this.cluster = cluster;
        this.world = world;
        this.onFailure = onFailure;
    }

    /** Whether a scenario's servers must run on a {@link FaultyHost}. */
    static boolean needsFaultyHosts(List<Fault> faults) {
        return faults.stream()
                .anyMatch(fault -> fault.action() == Action.CUT_OFF || fault.action() == Action.CLOCK_JUMP);
    }

    @Override
    public List<String> servers() {
        return cluster.servers().stream().map(ServerProcess::name).toList();
    }

    /** Each server is stopped while it is copied, so that the copy is of one moment. */
    @Override
    public void copyDisks(Fault fault) {
        for (ServerProcess server : cluster.servers()) {
            perform(() -> {
                boolean wasPaused = server.child().isPaused();
                server.child().setPaused(true);
                Thread.sleep(SETTLE_MILLIS);
                Files.createDirectories(server.data());
                Folders.copy(server.data(), oldDisk(server, fault));
                server.child().setPaused(wasPaused);
            });
        }
    }

    @Override
    public void harmServer(Fault fault, String name) {
        ServerProcess server = cluster.servers().get(servers().indexOf(name));
        perform(() -> {
            switch (fault.action()) {
                case KILL -> server.kill();
                case PAUSE -> server.child().setPaused(true);
                case CUT_OFF -> server.child().tell(FaultyHost.CUT);
                case CLOCK_JUMP -> {
                    boolean ahead = (world.scenario().seed() + fault.atMillis() / 1000) % 2 == 0;
                    server.child().tell(FaultyHost.SHIFT + (ahead ? JUMP_MILLIS : -JUMP_MILLIS));
                }
                case WIPE, OLD_DISK -> {
                    server.kill();
                    Folders.delete(server.data());
                    if (fault.action() == Action.OLD_DISK) {
                        Files.move(oldDisk(server, fault), server.data());
                    }
                }
            }
        });
    }

    @Override
    public void healServer(Fault fault, String name) {
        ServerProcess server = cluster.servers().get(servers().indexOf(name));
        perform(() -> {
            switch (fault.action()) {
                case PAUSE -> server.child().setPaused(false);
                case CUT_OFF -> server.child().tell(FaultyHost.RECONNECT);
                case CLOCK_JUMP -> server.child().tell(FaultyHost.SHIFT + 0);
                case KILL, WIPE, OLD_DISK -> {
                    server.restart();
                    cluster.describe(world.city());
                }
            }
        });
    }

    @Override
    public void harmGateway(Action action, int gateway) {
        tellField(Event.spelling(action), gateway);
    }

    @Override
    public void healGateway(Action action, int gateway) {
        tellField(action == Action.KILL ? "restart" : "heal", gateway);
    }

    /** Waits for the steps under way. */
    @Override
    public void close() {
        hands.close();
    }

    private void tellField(String verb, int gateway) {
        perform(() -> cluster.field().command(verb + " " + world.city().gatewayId(gateway)));
    }

    private Path oldDisk(ServerProcess server, Fault fault) {
        return server.data()
                .resolveSibling(
                        server.name() + ".old-" + world.scenario().events().indexOf(fault));
    }

    private void perform(Step step) {
        hands.execute(() -> {
            try {
                step.run();
            } catch (IOException | InterruptedException | RuntimeException e) {
                onFailure.accept(e);
            }
        });
    }
}
